package view

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/text"
)

// FixScope names a fix's keys, of which the plan has the first of count spans. A draft's spans only outline its keys, so it names their prefixes.
func FixScope(plan client.FixPlan, count int) string {
	if !plan.Stored.Given() {
		return Spans(plan.Spans, count)
	}
	var names []string
	for _, s := range plan.Spans {
		names = append(names, text.Value(keys.FirstSegment(s.Start)))
	}
	if names = slices.Compact(names); count > len(plan.Spans) {
		return "keys in " + some(names, len(names)) + " and after"
	}
	return "keys in " + some(names[:min(len(names), shownNames)], len(names))
}

// FixClauses says what a fix does, in clauses that follow the name of its keys. show shows a time.
func FixClauses(plan client.FixPlan, show func(client.Timestamp) string) (clauses []string) {
	say := func(format string, args ...any) { clauses = append(clauses, fmt.Sprintf(format, args...)) }
	chosen := Chosen(plan.Filter, show) + " after " + show(plan.To)
	switch r, s := plan.Revert, plan.Set; {
	case r != nil:
		if len(r.Fields) == 0 {
			say("reverting %s", chosen)
		} else {
			say("reverting only %s of %s", fieldNames(r.Fields), chosen)
		}
		if len(r.Additive) > 0 {
			say("subtracting their changes to %s", fieldNames(r.Additive))
		}
		if r.Cut {
			say("key by key")
		}
	case s != nil:
		for _, assignment := range s.Assignments {
			say("setting %s", assignment)
		}
		if s.Where != "" {
			say("where %s", s.Where)
		}
		if !plan.Filter.Empty() {
			say("only in the keys of %s", chosen)
		}
		if s.Old != 0 {
			say("with old as of %s", show(s.Old))
		}
	case plan.Restore != nil:
		say("restoring them as of %s from %s", show(plan.Restore.At), cmp.Or(plan.Restore.URL, "a backup"))
		if until := plan.Restore.Until; until != 0 {
			say("keeping those written after %s", show(until))
		} else {
			say("overwriting whatever has been written since")
		}
	default:
		say("by a draft whose first read was at %s", show(plan.To))
	}
	return clauses
}

func fieldNames(fields []string) string {
	names := make([]string, len(fields))
	for i, field := range fields {
		names[i] = fmt.Sprintf("%q", field)
	}
	return strings.Join(names, " and ")
}

// FixOutcome is what a fix does, or would do.
type FixOutcome struct {
	Plan    client.FixPlan
	Account client.FixAccount
	// Done puts the sentences in the past.
	Done bool
}

// OutcomeOfFix returns what a fix's record says.
func OutcomeOfFix(r client.Rewind) FixOutcome {
	return FixOutcome{Plan: r.Fix.Plan, Account: r.Fix.Account, Done: true}
}

// unit returns what the account counts, and what the fix does to one.
func (o FixOutcome) unit() (noun, verb string) {
	tense := Outcome{Done: o.Done}.tense
	switch r := o.Plan.Revert; {
	case o.Plan.Set != nil:
		return "row", tense("changes", "changed")
	case o.Plan.Restore != nil:
		return "key", tense("restores", "restored")
	case r == nil:
		return "drafted transaction", tense("commits", "committed")
	case r.Cut:
		return "chosen write", tense("reverts", "reverted")
	}
	return "chosen transaction", tense("reverts", "reverted")
}

// Extent says how much the fix changes, as the object of a sentence.
func (o FixOutcome) Extent() string {
	noun, _ := o.unit()
	return text.Count(o.Account.Fixed, noun)
}

// Lines says what is fixed, and what stays and why.
func (o FixOutcome) Lines() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	a, tense := o.Account, Outcome{Done: o.Done}.tense
	noun, verb := o.unit()
	if a.Writes() > 0 {
		say("It %s %s, with %s.", verb, o.Extent(), writesOf(a))
	} else {
		say("It %s nothing.", tense("changes", "changed"))
	}
	if a.Unchanged > 0 && o.Plan.Restore != nil {
		say("%s %s as in the backup already.", text.Count(a.Unchanged, "key"), tense(pluralOf(a.Unchanged, "is", "are"), pluralOf(a.Unchanged, "was", "were")))
	} else if a.Unchanged > 0 {
		say("%s %s those values already.", text.Count(a.Unchanged, "row"), tense(pluralOf(a.Unchanged, "has", "have"), "had"))
	}
	if a.Kept > 0 {
		say("It %s %s:", tense("LEAVES", "LEFT"), text.Count(a.Kept, noun))
	}
	for _, r := range a.Reasons {
		say("  %s: %s", text.Number(r.Count), FixReason(r.Reason, o.Plan))
	}
	return lines
}

func pluralOf(n uint64, one, many string) string {
	if n == 1 {
		return one
	}
	return many
}

func writesOf(a client.FixAccount) string {
	var kinds []string
	for _, c := range []Count{{"put", a.Puts}, {"delete", a.Deletes}, {"add", a.Adds}} {
		if c.N > 0 {
			kinds = append(kinds, text.Count(c.N, c.Name))
		}
	}
	return strings.Join(kinds, ", ")
}

// Count returns how much stays for any of some reasons.
func (o FixOutcome) Count(reasons ...client.FixReason) (n uint64) {
	for _, r := range o.Account.Reasons {
		if slices.Contains(reasons, r.Reason) {
			n += r.Count
		}
	}
	return n
}

var fixReasons = map[client.FixReason]string{
	client.Overwritten:     "a later write changed the same field, or the whole value",
	client.EarlierFix:      "a fix has written the key since, and may have made this change already",
	client.NotJSON:         "the value is not a JSON object with distinct fields",
	client.NotNumber:       "an amount is no number, or would overflow",
	client.NoResult:        "an expression has no result",
	client.WithTransaction: "its transaction stays because of another key",
	client.OnlyAdds:        "the transaction only added, and nothing would show that it had been reverted",
	client.Outside:         "the transaction also wrote outside these keys, or to one that is erased",
	client.PartlyRewound:   "a rewind has taken back part of the transaction",
	client.TooLarge:        "the value, or the transaction with those that share its keys, would be too large",
	client.ErasedKey:       "the key is erased",
	client.LeftKey:         "the key is one that is left",
	client.NotWritten:      "the fix ended first, or the keys changed each time that it had read them",
	client.NoFields:        "the write created, deleted or replaced the whole value, so the field has no earlier value to go back to",
}

// FixReason words why a fix leaves something.
func FixReason(reason client.FixReason, plan client.FixPlan) string {
	switch drafted := plan.Stored.Given(); {
	case drafted && reason == client.Overwritten:
		return "a key has been written since the draft read it"
	case plan.Restore != nil && reason == client.Overwritten:
		return "it has been written or deleted since the damage"
	case plan.Revert != nil && plan.Revert.Cut && reason == client.OnlyAdds:
		return "it is an add, which is never reverted apart from its transaction"
	case drafted && reason == client.EarlierFix:
		return "an earlier fix has committed it already"
	}
	return cmp.Or(fixReasons[reason], reason.String())
}

// FixConflict words one conflict. show shows a time.
func FixConflict(c client.FixConflict, plan client.FixPlan, show func(client.Timestamp) string) string {
	words := FixReason(c.Reason, plan)
	switch {
	case c.Detail != "" && c.Reason == client.Overwritten && plan.Revert != nil:
		words = fmt.Sprintf("a later write changed %q", c.Detail)
	case c.Detail != "" && c.Reason == client.NoResult:
		words = c.Detail
	case c.Detail != "":
		words += ": " + c.Detail
	}
	if c.By.At != 0 {
		words += fmt.Sprintf(" (%s, at %s)", Writer(c.By.Tag, c.By.User), show(c.By.At))
	}
	return words
}

// FieldChanges shows how two JSON objects differ, field by field, with values cut to a length. It returns "" for any other values.
func FieldChanges(before, after client.Version, longest int) string {
	var old, now document.Object
	if old.Parse(before.Value) != nil || now.Parse(after.Value) != nil {
		return ""
	} else if bytes.Equal(before.Value, after.Value) {
		return "(the same value, which marks the key as fixed)"
	}
	show := func(value []byte) string {
		if value == nil {
			return "(absent)"
		} else if len(value) > longest {
			return strings.ToValidUTF8(string(value[:longest]), "") + "…"
		}
		return string(value)
	}
	var parts []string
	count := 0
	for d := range document.Differences(&old, &now) {
		if count++; count <= shownNames {
			parts = append(parts, fmt.Sprintf("%s: %s -> %s", text.Short(d.Name, longest), show(d.Before), show(d.After)))
		}
	}
	if count == 0 {
		return ""
	}
	return some(parts, count)
}

// FixAlternative is another fix that is worth a preview.
type FixAlternative struct {
	// Why is a sentence without its full stop.
	Why string
	// Plan may be one for a person to complete: its Set then has no Assignments, and it may have no Spans.
	Plan client.FixPlan
}

// FixAlternatives returns the fixes that would delete less than a revert's preview, or revert more of what it leaves, going by its first conflicts.
func FixAlternatives(ctx context.Context, p *client.FixPreview) (all []FixAlternative) {
	const searched = 200
	if p.Plan.Revert == nil {
		return nil
	}
	if p.Account.Deletes > 0 {
		all = append(all, keepCreated(p.Plan.Choice(), p.Account.Deletes))
	}
	if p.Account.Kept == 0 {
		return all
	}
	offer := func(why string, change func(*client.FixPlan)) {
		plan := p.Plan
		plan.Revert = new(*plan.Revert)
		change(&plan)
		all = append(all, FixAlternative{why, plan})
	}
	conflicts, _ := p.Changes(ctx, client.FixChangeOptions{ConflictsOnly: true, Limit: searched}).Collect() // without them there is less advice
	if amounts := amountsAmong(conflicts, p.Plan.Revert.Additive); len(amounts) > 0 {
		offer(fmt.Sprintf("If every later writer of %s only added to what it read, as with a balance, subtract the chosen changes", fieldNames(amounts)),
			func(plan *client.FixPlan) { plan.Revert.Additive = slices.Concat(plan.Revert.Additive, amounts) })
	}
	o := FixOutcome{Account: p.Account}
	if o.Count(client.Outside) > 0 && !slices.ContainsFunc(p.Plan.Spans, client.Span.IsAll) {
		offer("Include the other keys that those transactions wrote", func(plan *client.FixPlan) { plan.Spans = []client.Span{client.All()} })
	}
	tied := o.Count(client.Overwritten, client.NotJSON, client.NotNumber) > 0 && slices.ContainsFunc(conflicts, func(c client.FixChange) bool { return c.Conflict.Reason == client.WithTransaction })
	if !p.Plan.Revert.Cut && (tied || o.Count(client.TooLarge, client.Outside) > 0) {
		offer("If the rows of one transaction have nothing to do with each other, as in a batch, decide each key by itself",
			func(plan *client.FixPlan) { plan.Revert.Cut = true })
	}
	return all
}

// amountsAmong returns the fields in conflict that hold amounts, and are not yet called additive.
func amountsAmong(conflicts []client.FixChange, additive []string) (names []string) {
	var fields document.Object
	var amount apd.Decimal
	for _, c := range conflicts {
		name, value := "value", c.Before.Value
		if fields.Parse(value) == nil {
			name, value = c.Conflict.Detail, fields.Get([]byte(c.Conflict.Detail))
		}
		if c.Conflict.Reason == client.Overwritten && document.Amount(&amount, value) && !slices.Contains(additive, name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names[:min(len(names), shownNames)]
}
