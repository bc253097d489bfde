package result

import (
	"slices"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Filter says which writes a rewind or a freeze chooses.
type Filter struct {
	OnlyTags           []string         `json:"only_tags"`
	TagPrefixes        []string         `json:"tag_prefixes"`
	Untagged           bool             `json:"untagged"`
	OnlyUsers          []string         `json:"only_users"`
	Until              client.Timestamp `json:"until" doc:"It is 0 if there is no such bound."`
	OnlyTransaction    string           `json:"only_transaction,omitzero"`
	ListedTransactions int              `json:"listed_transactions,omitzero" doc:"How many transactions it lists by their ids."`
}

// FilterOf converts a filter.
func FilterOf(f client.Filter) Filter {
	list := func(names []string) []string { return append([]string{}, names...) }
	filter := Filter{OnlyTags: list(f.Tags), TagPrefixes: list(f.TagPrefixes), Untagged: f.Untagged, OnlyUsers: list(f.Users), Until: f.Until}
	if filter.ListedTransactions = f.List.Len(); f.Transaction.Given() {
		filter.OnlyTransaction = f.Transaction.String()
	}
	return filter
}

// Plan says which transactions a rewind is for.
type Plan struct {
	Filter
	OnlyTag     string  `json:"only_tag" doc:"The filter's tag, if it tests nothing else."`
	Leave       []Span  `json:"leave"`
	AlwaysLeft  []Span  `json:"always_left" doc:"The part of leave that comes from the cluster's settings."`
	NotCounters []Span  `json:"not_counters" doc:"The keys that are said to be no counters."`
	Dependents  string  `json:"dependents" enum:"keep,undo,cut"`
	MaxDiscards *uint64 `json:"max_discards,omitzero"`
}

func planOf(plan client.RewindPlan, onlyTag string, leave, alwaysLeft []client.Span) Plan {
	return Plan{
		Filter: FilterOf(plan.Filter), OnlyTag: onlyTag, Leave: Each(leave, SpanOf), AlwaysLeft: Each(alwaysLeft, SpanOf), NotCounters: Each(plan.NotCounters, SpanOf),
		Dependents: plan.Dependents.String(), MaxDiscards: plan.MaxDiscards,
	}
}

// Account says what became of a rewind's transactions.
type Account struct {
	TransactionsUndone    uint64        `json:"transactions_undone" doc:"The chosen transactions that are taken back whole."`
	TransactionsKept      uint64        `json:"transactions_kept" doc:"Those that stay, because a later one builds on them."`
	TransactionsCut       uint64        `json:"transactions_cut" doc:"Those that are taken back in part."`
	TransactionsDiscarded uint64        `json:"transactions_discarded" doc:"Others that are taken back, because they build on one that is."`
	TransactionsOutside   uint64        `json:"transactions_outside" doc:"Those to be taken back that also wrote outside the spans."`
	TransactionsUnchecked uint64        `json:"transactions_unchecked" doc:"Those of them that may be whole: the history that would show it is gone."`
	Holding               []PrefixCount `json:"holding" doc:"The prefixes through which most transactions are kept or discarded."`
	Outside               []PrefixCount `json:"outside"`
	Negative              uint64        `json:"negative" doc:"The keys that are left below zero."`
	NegativeKeys          []Key         `json:"negative_keys"`
	AddsOnly              uint64        `json:"adds_only" doc:"The keys that are left in existence only through adds."`
	AddsOnlyKeys          []Key         `json:"adds_only_keys"`
	NotLookedFor          string        `json:"not_looked_for,omitzero" doc:"Says that good writes which relied on the damage were not looked for, and how to list them."`
}

func accountOf(a client.Account) Account {
	var unseen string
	if (view.Outcome{Account: a}).NotLookedFor() != "" {
		unseen = "good writes that relied on what it changes; --doubtful lists those that checked a condition"
	}
	return Account{
		NotLookedFor:       unseen,
		TransactionsUndone: a.Undone, TransactionsKept: a.Kept, TransactionsCut: a.Cut,
		TransactionsDiscarded: a.Discarded, TransactionsOutside: a.Outside, TransactionsUnchecked: a.Unchecked,
		Holding: Each(a.Holding, prefixCountOf), Outside: Each(a.OutsidePrefixes, prefixCountOf),
		Negative: a.Negative, NegativeKeys: Each(a.NegativeKeys, KeyOf),
		AddsOnly: a.AddsOnly, AddsOnlyKeys: Each(a.AddsOnlyKeys, KeyOf),
	}
}

// PrefixCount is a number of transactions or keys under a prefix.
type PrefixCount struct {
	Prefix       *string `json:"prefix,omitzero"`
	PrefixBase64 []byte  `json:"prefix_base64,omitzero"`
	Count        uint64  `json:"count"`
}

func prefixCountOf(c client.PrefixCount) PrefixCount {
	text, binary := Twins(c.Prefix)
	return PrefixCount{text, binary, c.Count}
}

// Warning is a reason to think twice before a rewind.
type Warning struct {
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// WarningOf converts a warning.
func WarningOf(w client.Warning) Warning { return Warning{w.Kind.String(), w.Message} }

// Preview is what a rewind would do.
type Preview struct {
	DryRun bool             `json:"dry_run"`
	ID     string           `json:"preview,omitzero" doc:"The id for after_rewind and apply. A preview has none if it is refused, has nothing to do or could not be saved."`
	To     client.Timestamp `json:"to"`
	AsOf   client.Timestamp `json:"as_of" doc:"The time as of which the preview was made."`
	Plan
	Account
	RewindSummary
	Refusal            string          `json:"refusal,omitzero" doc:"Why the rewind would be refused, if it would."`
	Warnings           []Warning       `json:"warnings"`
	Earlier            uint64          `json:"earlier" doc:"The chosen writes that came at or before the time to go back to, and so would stay."`
	Unmatched          []Span          `json:"unmatched" doc:"The spans that hold nothing."`
	CountersUndeclared bool            `json:"counters_undeclared" doc:"It would be refused until the cluster declares its counters, or not_counters covers all that it changes."`
	LoweredNumbers     []LoweredNumber `json:"lowered_numbers" doc:"The left numbers for which it would be refused, the first 1,000. Add was - now to each, even if that is 0: a deleted counter has kept its number."`
}

// LoweredNumber is one that a rewind leaves, and that the damage has deleted or lowered.
type LoweredNumber struct {
	Key
	Was string `json:"was" doc:"What it held, in decimal."`
	Now string `json:"now" doc:"What it holds, or 0 if that is no number."`
}

func loweredNumberOf(s client.LoweredNumber) LoweredNumber {
	return LoweredNumber{KeyOf(s.Key), strconv.FormatInt(s.Was, 10), strconv.FormatInt(s.Now, 10)}
}

// PreviewOf converts a preview that has been saved under an id, which may be empty.
func PreviewOf(p *client.Preview, id string) Preview {
	preview := Preview{
		DryRun: true, ID: id, To: p.To, AsOf: p.At, Plan: planOf(p.Plan, p.OnlyTag, slices.Concat(p.Plan.Leave, p.AlwaysLeft), p.AlwaysLeft), Account: accountOf(p.Account), RewindSummary: RewindSummaryOf(p.Summary),
		Warnings: Each(p.Warnings, WarningOf), Earlier: p.Earlier, Unmatched: Each(p.Unmatched, SpanOf),
		CountersUndeclared: p.CountersUndeclared, LoweredNumbers: Each(p.LoweredNumbers, loweredNumberOf),
	}
	if p.Refusal != nil {
		preview.Refusal = p.Refusal.Error()
	}
	return preview
}

// Rewind is the record of a rewind.
type Rewind struct {
	ID           uint64           `json:"id"`
	Phase        string           `json:"phase"`
	At           client.Timestamp `json:"at,omitzero" doc:"The commit timestamp. It is present once the rewind is visible to every read."`
	To           client.Timestamp `json:"to"`
	Requested    client.Timestamp `json:"requested"`
	User         string           `json:"user"`
	Reason       string           `json:"reason"`
	Undoes       uint64           `json:"undoes,omitzero" doc:"The rewind that this one undoes."`
	Spans        []Span           `json:"spans" doc:"A list of rewinds has only the first few spans of each."`
	SpanCount    int              `json:"span_count"`
	ListedKeys   uint64           `json:"listed_keys,omitzero" doc:"If present, the rewind covers only so many of the keys in its spans."`
	Ranges       int              `json:"ranges"`
	Partial      bool             `json:"partial" doc:"It also covers keys that the caller may not see."`
	PartialLeave bool             `json:"partial_leave" doc:"It also leaves keys that the caller may not see."`
	Plan
	Account
	WaitingForRange uint64    `json:"waiting_for_range,omitzero"`
	Detail          string    `json:"detail,omitzero" doc:"What holds the rewind up, or why it failed."`
	Attempts        uint64    `json:"attempts"`
	Setbacks        []Setback `json:"setbacks"`
	Where           string    `json:"where,omitzero" doc:"The expression that chose its transactions."`
	Missed          []Warning `json:"missed,omitzero" doc:"Warnings of matches of that expression which came too late for the rewind."`
	Preview         string    `json:"preview,omitzero" doc:"The id of the preview that it applies."`
	Changed         *Drift    `json:"changed_sides,omitzero" doc:"How it differs from that preview, once it has committed."`
	Fix             *Fix      `json:"fix,omitzero" doc:"It is present if this is a fix. That has no one commit, and is over once its phase is done."`
}

// Drift counts the transactions that a rewind has treated otherwise than its preview did.
type Drift struct {
	Stayed    uint64        `json:"stayed" doc:"Those that the preview took back, and that stayed."`
	TakenBack uint64        `json:"taken_back" doc:"Those that the preview left, and that were taken back."`
	Later     uint64        `json:"later" doc:"Those that came after the preview, and were taken back. Without a filter, it counts writes."`
	First     []ChangedSide `json:"first" doc:"The first hundred of stayed and taken_back."`
}

// ChangedSide is one of those transactions.
type ChangedSide struct {
	ID     client.TransactionID `json:"id"`
	Stayed bool                 `json:"stayed"`
}

// Setback is something that ended an attempt at a rewind, or held it up.
type Setback struct {
	At      client.Timestamp `json:"at"`
	Attempt uint64           `json:"attempt"`
	Phase   string           `json:"phase"`
	Why     string           `json:"why"`
}

// RewindOf converts a rewind's record.
func RewindOf(r client.Rewind) Rewind {
	plan := view.PlanOf(r)
	plan.MaxDiscards = r.MaxDiscards
	rewind := Rewind{
		ID: r.ID, Phase: r.Phase.String(), To: r.To, Requested: r.Requested, User: r.User, Reason: r.Reason, Undoes: r.Undoes,
		Spans: Each(r.Spans, SpanOf), SpanCount: r.SpanCount, ListedKeys: r.ListedKeys, Ranges: r.Ranges, Partial: r.Partial, PartialLeave: r.PartialLeave,
		Plan: planOf(plan, r.OnlyTag, plan.Leave, r.AlwaysLeft), Account: accountOf(r.Account), WaitingForRange: r.WaitingForRange, Detail: r.Detail, Attempts: r.Attempt,
		Setbacks: Each(r.Setbacks, func(s client.Setback) Setback { return Setback{s.At, s.Attempt, s.Phase.String(), s.Why} }),
	}
	if rewind.Where = r.Where; len(r.Warnings) > 0 {
		rewind.Missed = Each(r.Warnings, WarningOf)
	}
	if rewind.Fix = fixOf(r); r.Committed() {
		rewind.At = r.At
	}
	if r.Audit != nil {
		rewind.Preview = r.Audit.Preview
	}
	if d := r.Drift; r.Audit != nil && r.Committed() && !r.Partial && r.Fix == nil {
		rewind.Changed = &Drift{d.Stay, d.Go, d.Later, Each(d.First, func(c client.ChangedSide) ChangedSide { return ChangedSide{c.ID, c.Stays} })}
	}
	return rewind
}

// RewindReport is a rewind's record, with whatever else a command has found out about it.
type RewindReport struct {
	Rewind
	*RewindSummary
	Warnings []Warning `json:"warnings,omitzero"`
	// Undo is the command that undoes the rewind.
	Undo string `json:"undo,omitzero"`
}
