package view

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/text"
)

// PlanOf returns the plan that a rewind's record shows. Of listed keys it has only the spans around them, which must not be rewound in their place.
func PlanOf(r client.Rewind) client.RewindPlan {
	if r.Undoes != 0 {
		return client.RewindPlan{Undo: r.Undoes, Dependents: r.Dependents}
	}
	return client.RewindPlan{Spans: r.Spans, To: r.To, Filter: r.Filter, Leave: r.Leave, IgnoreAlwaysLeave: r.IgnoreAlwaysLeave, NotCounters: r.NotCounters, Dependents: r.Dependents}
}

// SeenWhole reports whether a rewind's record hides none of its plan, so that another can be made from it.
func SeenWhole(r client.Rewind) bool { return !r.Partial && !r.PartialLeave }

// Scope names the keys of a rewind's record.
func Scope(r client.Rewind) string {
	if r.Fix != nil && !r.Partial {
		return FixScope(client.FixPlan{Spans: r.Spans, Stored: r.Fix.Plan.Stored}, r.SpanCount)
	}
	if r.ListedKeys > 0 && !r.Partial {
		return text.Count(r.ListedKeys, "listed key") + " within " + Spans(r.Spans, r.SpanCount)
	}
	if r.Partial {
		return Spans(r.Spans, r.SpanCount) + ", and keys that you may not see"
	}
	return Spans(r.Spans, r.SpanCount)
}

// Chosen names the writes that a filter chooses. show shows a time.
func Chosen(f client.Filter, show func(client.Timestamp) string) string {
	if f.Empty() {
		return "every write"
	}
	if f.Transaction.Given() {
		return "the transaction " + f.Transaction.String() + ", of " + show(f.Until)
	}
	var tags, tests []string
	if len(f.Tags) > 0 {
		tags = append(tags, "tagged "+either(f.Tags))
	}
	if len(f.TagPrefixes) > 0 {
		tags = append(tags, "whose tag starts with "+either(f.TagPrefixes))
	}
	if f.Untagged {
		tags = append(tags, "without a tag")
	}
	if len(tags) > 0 {
		tests = append(tests, strings.Join(tags, " or "))
	}
	if len(f.Users) > 0 {
		tests = append(tests, "by "+either(f.Users))
	}
	if f.List != nil {
		tests = append(tests, "of "+text.Count(f.List.Len(), "listed transaction"))
	}
	if f.Until != 0 {
		tests = append(tests, "up to "+show(f.Until))
	}
	return "the writes " + strings.Join(tests, ", ")
}

func either(names []string) string {
	shown := make([]string, len(names))
	for i, name := range names {
		shown[i] = text.Value(name)
	}
	return strings.Join(shown, " or ")
}

// Dependents says what a choice does.
func Dependents(d client.Dependents) string {
	switch d {
	case client.UndoDependents:
		return "taking back the transactions that build on them too"
	case client.CutTransactions:
		return "key by key, even if that cuts transactions"
	default:
		return "keeping each transaction that a later one builds on"
	}
}

// Outcome is what a rewind does to transactions, or would do.
type Outcome struct {
	Plan    client.RewindPlan
	Account client.Account
	// Redone is set for an undo that puts an earlier rewind back in force.
	Redone *client.Rewind
	// Done puts the sentences in the past.
	Done bool
}

// Counted reports whether the rewind has an account. One without a filter has none.
func (o Outcome) Counted() bool { return o.Account.Undone+o.Listed() > 0 }

// Listed returns how many transactions the rewind lists.
func (o Outcome) Listed() uint64 { return o.Account.Kept + o.Account.Discarded + o.Account.Cut }

// Rediscards reports whether good transactions may go again. Redone lists them.
func (o Outcome) Rediscards() bool {
	return o.Redone != nil && o.Redone.Account.Discarded > 0 && o.Account.Undone+o.Account.Cut > 0
}

func (o Outcome) tense(present, past string) string {
	if o.Done {
		return past
	}
	return present
}

// Result says how many of the transactions that were asked for are switched.
func (o Outcome) Result() string {
	a, verb, what := o.Account, o.tense("takes back", "took back"), "chosen transaction"
	if o.Redone != nil {
		verb, what = o.tense("takes back again", "took back again"), "transaction"
	} else if o.Plan.Undo != 0 {
		verb, what = o.tense("puts back", "put back"), "transaction"
	}
	if all := a.Undone + a.Kept + a.Cut; all > a.Undone {
		return fmt.Sprintf("It %s %s of %s.", verb, text.Number(a.Undone), text.Count(all, what))
	}
	if a.Undone == 1 {
		return fmt.Sprintf("It %s the one %s.", verb, what)
	}
	return fmt.Sprintf("It %s all %s.", verb, text.Count(a.Undone, what))
}

// Exceptions has a sentence for each kind of transaction that needs a person afterwards.
func (o Outcome) Exceptions() (sentences []string) {
	a := o.Account
	say := func(format string, args ...any) { sentences = append(sentences, fmt.Sprintf(format, args...)) }
	where := ""
	if len(a.Holding) > 0 {
		where = " in " + Prefixes(a.Holding)
	}
	switch {
	case a.Kept > 0 && o.Plan.Undo != 0:
		if len(a.Holding) > 0 {
			where = " The keys that hold them are in " + Prefixes(a.Holding) + "."
		}
		say("It %s %s as that rewind did: each has been written over, rewound or restored since, or is tied to one that has.%s", o.tense("leaves", "left"), text.Count(a.Kept, "transaction"), where)
	case a.Kept > 0:
		say("It %s %s in force, because of later writes%s.", o.tense("leaves", "left"), text.Count(a.Kept, "chosen transaction"), where)
	}
	if a.Discarded > 0 {
		say("It also %s %s, which built on the chosen ones%s.", o.tense("discards", "discarded"), text.Count(a.Discarded, "other transaction"), where)
	}
	if o.Rediscards() {
		say("It %s rewind %d, which discarded %s along with the chosen ones.", o.tense("repeats", "repeated"), o.Redone.ID, text.Count(o.Redone.Account.Discarded, "other transaction"))
	}
	if sure := a.Cut - min(a.Cut, a.Unchecked); sure > 0 {
		say("It %s %s, so that only part of each is in force.", o.tense("cuts", "cut"), text.Count(sure, "transaction"))
	}
	if a.Cut > 0 && a.Unchecked > 0 {
		say("It may %s %s with writes elsewhere, where the history that would tell is gone.", o.tense("cut", "have cut"), text.Count(a.Unchecked, "transaction"))
	}
	return sentences
}

// NotLookedFor says that the rewind does not search for the damage that has spread through reads, or is empty if it switches nothing.
// That search reads every write since the rewind's time, in all keys, so it is made only on request.
func (o Outcome) NotLookedFor() string {
	if a := o.Account; a.Undone+a.Cut+a.Discarded == 0 {
		return ""
	}
	return fmt.Sprintf("Good writes that relied on what it %s %s, and were not looked for.", o.tense("changes", "changed"), o.tense("stay", "stayed"))
}

// Doubts has a sentence for each kind of key that the adds which stay leave in a doubtful state.
func (o Outcome) Doubts() (sentences []string) {
	say := func(n uint64, state string, keys [][]byte) {
		if n == 0 {
			return
		}
		var names []string
		for _, key := range keys[:min(len(keys), shownNames)] {
			names = append(names, text.Short(key, 60))
		}
		sentences = append(sentences, fmt.Sprintf("It %s %s %s: %s.", o.tense("leaves", "left"), text.Count(n, "key"), state, some(names, int(n))))
	}
	say(o.Account.Negative, "below zero", o.Account.NegativeKeys)
	say(o.Account.AddsOnly, "in existence only through adds", o.Account.AddsOnlyKeys)
	return sentences
}

// Prefixes names the first few prefixes, each with its count.
func Prefixes(counts []client.PrefixCount) string {
	var names []string
	for _, c := range counts[:min(len(counts), shownNames)] {
		names = append(names, fmt.Sprintf("%s (%s)", text.Value(c.Prefix), text.Number(c.Count)))
	}
	return some(names, len(counts))
}

// Alternative is another plan that is worth a preview.
type Alternative struct {
	// Why is a sentence without its full stop.
	Why  string
	Plan client.RewindPlan
}

// Alternatives returns the plans that would answer what the account and the preview have found,
// the most pressing first. They must be weighed before they are shown. Once the rewind has committed there is no preview, and each repairs what is left.
func (o Outcome) Alternatives(p *client.Preview) (all []Alternative) {
	if p != nil && p.NeedsConsent() {
		accepted := o.Plan
		accepted.AcceptOldHistory, accepted.MaxDiscards = true, nil
		return []Alternative{{"If no span of keys was deleted in that time, or you have checked the keys, accept that risk", accepted}}
	}
	if o.Plan.Undo != 0 || p != nil && (p.CountersUndeclared || p.NumbersLowered) { // only a person can answer those
		return nil
	}
	offer := func(why string, change func(*client.RewindPlan)) {
		plan := o.Plan
		plan.MaxDiscards = nil
		change(&plan)
		all = append(all, Alternative{why, plan})
	}
	if p != nil && p.Earlier > 0 {
		offer("Go back to before the first of the chosen writes", func(plan *client.RewindPlan) { plan.To = p.FirstEarlier - 1 })
	}
	if p != nil && len(p.Unpinned) > 0 && o.Account.Outside == o.Account.Unchecked {
		offer("If all else that those transactions wrote may stay, leave every key that is not pinned, which takes the history right over them", func(plan *client.RewindPlan) { plan.Leave = slices.Concat(plan.Leave, p.Unpinned) })
		return all
	}
	if outside := outsideSpans(o.Account); len(outside) > 0 && !o.Done {
		offer("Include the other keys that those transactions wrote", func(plan *client.RewindPlan) { plan.Spans = slices.Concat(plan.Spans, outside) })
		return all
	}
	if p != nil && p.Refusal != nil && o.Plan.Dependents == client.UndoDependents && o.Plan.Filter.Until == p.To+1 && !o.Plan.Filter.ByID() {
		return all // the refusal says how to name one transaction, or all
	}
	if p != nil && p.AwaitsUpgrade {
		return all
	}
	// Any other refusal but for its discards says that history is too scant to keep transactions whole.
	if limit := o.Plan.MaxDiscards; p != nil && p.Refusal != nil && o.Account.Outside == 0 && (limit == nil || o.Account.Discarded <= *limit) {
		offer("Decide each key by itself, which may cut transactions", func(plan *client.RewindPlan) { plan.Dependents = client.CutTransactions })
		return all
	}
	switch spans := o.worthLeaving(p); {
	case len(spans) == 0 || Covers(slices.Concat(o.Plan.Leave, spans), o.Plan.Spans): // nothing would be left to rewind
	case p == nil:
		offer("See whether an outbox holds them, which can be left", func(*client.RewindPlan) {})
	default:
		why := fmt.Sprintf("If %s is an outbox or the like, and neither data to repair nor an index of it, leave it as it is", strings.Join(prefixNames(spans), " or "))
		offer(why, func(plan *client.RewindPlan) { plan.Leave = slices.Concat(plan.Leave, spans) })
	}
	if o.Account.Kept > 0 {
		offer(discardOffer, func(plan *client.RewindPlan) {
			// A window of one timestamp would be taken for the name of one transaction.
			if plan.Dependents = client.UndoDependents; p != nil && p.Earlier == 0 && plan.Filter.Until == plan.To+1 && !plan.Filter.ByID() {
				plan.To--
			}
		})
	}
	return all
}

// worthLeaving returns, if over a third of the transactions are tied up, the prefixes that do most of it. One that ties up
// only a few is most likely the damaged data itself, and so is one in which values are changed.
func (o Outcome) worthLeaving(p *client.Preview) []client.Span {
	var counts []client.PrefixCount
	if a := o.Account; a.Kept > max(a.Undone/2, 1) || a.Discarded > a.Undone && !o.Done {
		counts = slices.DeleteFunc(slices.Clone(a.Holding), func(c client.PrefixCount) bool { return 2*c.Count <= a.Holding[0].Count })
	}
	if p != nil {
		counts = slices.DeleteFunc(counts, func(c client.PrefixCount) bool { return mayList(p.Data, c.Prefix) })
	}
	return prefixSpans(counts)
}

// mayList reports whether a summary's list has a prefix, or one under or above it, or is full before it gets that far.
func mayList(list []client.PrefixCount, prefix []byte) bool {
	return len(list) == rows.MaxPrefixes && bytes.Compare(list[len(list)-1].Prefix, prefix) < 0 ||
		slices.ContainsFunc(list, func(c client.PrefixCount) bool {
			return bytes.HasPrefix(c.Prefix, prefix) || bytes.HasPrefix(prefix, c.Prefix)
		})
}

func prefixSpans(counts []client.PrefixCount) (spans []client.Span) {
	for _, c := range counts {
		if len(c.Prefix) > 0 && !slices.ContainsFunc(spans, func(s client.Span) bool { return s.Contains(c.Prefix) }) {
			spans = append(spans, client.Prefix(c.Prefix))
		}
	}
	return spans
}

// outsideSpans returns where a rewind's transactions wrote outside its spans, as far as that is known.
func outsideSpans(a client.Account) []client.Span {
	prefixes := slices.DeleteFunc(prefixSpans(a.OutsidePrefixes), func(s client.Span) bool { return Covers(a.OutsideSpans, []client.Span{s}) })
	return append(prefixes, a.OutsideSpans...)
}

func prefixNames(spans []client.Span) (names []string) {
	for _, s := range spans {
		names = append(names, text.Value(s.Start))
	}
	return names
}

// Cautions returns the warnings of a preview that its Outcome and its Refusal do not give.
func Cautions(p *client.Preview) []client.Warning {
	return slices.DeleteFunc(slices.Clone(p.Warnings), func(w client.Warning) bool { return w.Kind == client.DoubtfulKeys })
}

// WorthFreezing returns the filter of a freeze, if the chosen writers are still at work.
func WorthFreezing(p *client.Preview) (client.Filter, bool) {
	f := p.Plan.Filter
	return f, !f.Empty() && f.Until == 0 && slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.StillWriting })
}

// FreezeState says whether every range has heard what was last done to a freeze.
func FreezeState(f client.Freeze) string {
	switch {
	case f.Releasing:
		return "releasing"
	case f.At == 0:
		return "adding"
	}
	return "frozen"
}

// Extent says how much a preview's rewind changes, or returns "" if there is nothing to do. A write counts even if
// no key changes with it: whether it is in force decides what a later repair revives.
func Extent(p *client.Preview) string {
	switch n := p.Account.Undone + p.Account.Cut + p.Account.Discarded; {
	case p.Total.Keys() > 0 && p.Estimated:
		return "about " + text.Count(p.Total.Keys(), "key")
	case p.Total.Keys() > 0:
		return text.Count(p.Total.Keys(), "key")
	case n > 0:
		return text.Count(n, "transaction")
	case p.Total.Discarded+p.BroughtBack > 0:
		return text.Count(p.Total.Discarded+p.BroughtBack, "write")
	case p.SwitchesSpanDelete:
		return "the deletion of a span"
	}
	return ""
}
