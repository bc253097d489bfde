package httpapi

import (
	"cmp"
	"reflect"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// A fix's record is among the rewinds', so it is listed, awaited, cancelled and undone by their operations.

func init() {
	register(operation{pattern: "POST /v1/fix_previews", id: "previewFix", summary: "Work out what a fix would change", plans: true, timeout: rewindTimeout}, (*call).previewFix)
	register(operation{
		pattern: "POST /v1/fixes", id: "fix", summary: "Revert or compute fields, or commit a draft, and wait until that has ended",
		changes: true, keyed: true, timeout: rewindTimeout,
	}, (*call).fix)
	register(operation{pattern: "POST /v1/fix_previews/changes", id: "previewFixChanges", summary: "Of a fix's preview, list the keys to be written and the conflicts"},
		(*call).previewFixChanges)
	register(operation{pattern: "GET /v1/fixes/{id}/changes", id: "fixChanges", summary: "Of a fix that has ended, list the keys written and the conflicts"},
		(*call).fixChanges)
}

// FixPlan says what to fix. It has one of revert, set, draft, stored_draft and apply.
type FixPlan struct {
	Spans []SpanChoice `json:"spans,omitzero"`
	To    Time         `json:"to,omitzero" doc:"The filter chooses only writes after this time. With tags, the default is just before their first write."`
	Writers
	Until             Time                    `json:"until,omitzero" doc:"Only the writes made at or before this time."`
	OnlyTransaction   *client.TransactionID   `json:"only_transaction,omitzero" doc:"Only this transaction. It takes the place of to and until."`
	Transactions      []client.TransactionID  `json:"transactions,omitzero" doc:"Only the transactions with these ids. The plan then needs no to."`
	TransactionList   *client.TransactionList `json:"transaction_list,omitzero" doc:"What a preview puts in its plan in place of transactions. It lasts for an hour."`
	Leave             []SpanChoice            `json:"leave,omitzero" doc:"Keys that the fix never changes."`
	IgnoreAlwaysLeave bool                    `json:"ignore_always_leave,omitzero" doc:"Also fix the keys that the settings always leave."`
	NoCounters        bool                    `json:"no_counters,omitzero" doc:"No key is a counter, other than those that are left. It is needed only until the cluster has declared its counters."`

	Revert     bool     `json:"revert,omitzero" doc:"Take out of the present values what the chosen transactions changed. It needs a filter."`
	Fields     []string `json:"fields,omitzero" doc:"With revert: only these top-level fields, and the additive ones."`
	Additive   []string `json:"additive,omitzero" doc:"With revert: subtract the chosen changes from these amounts, whatever has changed them since. The name value also means a bare number."`
	Dependents string   `json:"dependents,omitzero" enum:"keep,cut" doc:"With revert: keep all of a transaction that has a conflict, or decide each key by itself. The default is cut with fields, and otherwise keep."`

	Set   []string `json:"set,omitzero" doc:"Assignments such as tax=int(value.net / 5), over key, value and old. With a filter, they are only for the keys of the chosen writes."`
	Where *string  `json:"where,omitzero" doc:"With set: only the rows for which this is true."`
	Old   Time     `json:"old,omitzero" doc:"With set: the time as of which the variable old has each row."`

	Draft       []DraftTransaction `json:"draft,omitzero" doc:"Transactions that a program has computed. They take no spans, time or filter."`
	StoredDraft *client.DraftID    `json:"stored_draft,omitzero" doc:"What a preview puts in its plan in place of draft."`

	AsOf   client.Timestamp `json:"as_of,omitzero" doc:"The snapshot. No later write is chosen, and no row that matches only later. The default is now."`
	Apply  *string          `json:"apply,omitzero" doc:"The id of a preview, whose plan this is. It goes only with reason."`
	Reason string           `json:"reason,omitzero" doc:"Why, for the fix's record."`
}

// DraftTransaction commits only if no key that it read, puts or deletes has been written since read_at, other than by the
// draft. It must take the writes of those before it into account.
type DraftTransaction struct {
	ReadAt    client.Timestamp `json:"read_at" doc:"The timestamp that it read at."`
	Reads     []Bytes          `json:"reads,omitzero" doc:"The keys that it read, absent ones too."`
	ReadSpans []SpanChoice     `json:"read_spans,omitzero" doc:"The spans that it scanned."`
	Writes    []Write          `json:"writes" doc:"Puts, deletes and adds."`
	Nonce     string           `json:"nonce,omitzero" doc:"Any text. Transactions that agree in every member count as one, which commits once, so give each draft a random nonce."`
}

func (t *DraftTransaction) appendTo(draft *client.Draft) error {
	spans, badSpan := convertAll("read_spans", t.ReadSpans, (*SpanChoice).span)
	writes, badWrite := convertAll("writes", t.Writes, (*Write).write)
	if err := cmp.Or(badSpan, badWrite); err != nil {
		return err
	}
	return draft.Append(client.DraftTxn{ReadAt: t.ReadAt, Reads: result.Each(t.Reads, func(key Bytes) []byte { return key }), ReadSpans: spans, Writes: writes, Nonce: t.Nonce})
}

func (in *FixPlan) check() error {
	empty := func(list []string) bool { return list != nil && len(list) == 0 }
	switch {
	case in.Apply != nil && !reflect.DeepEqual(*in, FixPlan{Apply: in.Apply, Reason: in.Reason}):
		return invalid("apply goes only with reason")
	case !in.Revert && (in.Fields != nil || in.Additive != nil || in.Dependents != ""):
		return invalid("fields, additive and dependents go with revert")
	case in.Set == nil && (in.Where != nil || in.Old != ""):
		return invalid("where and old go with set")
	case empty(in.Fields), in.Where != nil && *in.Where == "":
		return invalid("fields or where is empty, and would choose everything; leave the member out to mean that")
	case in.Dependents != "" && in.Dependents != "keep" && in.Dependents != "cut":
		return invalid("dependents must be keep or cut")
	}
	return nil
}

func (c *call) fixPlan(in *FixPlan) (plan client.FixPlan, err error) {
	if err := in.check(); err != nil {
		return plan, err
	} else if in.Apply != nil {
		saved, err := c.DB.Fixes().Saved(c.ctx, *in.Apply)
		saved.Plan.Reason = cmp.Or(in.Reason, saved.Plan.Reason)
		return saved.Plan, err
	}
	choice, err := c.plan(&RewindPlan{
		Spans: in.Spans, To: in.To, Writers: in.Writers, Until: in.Until, OnlyTransaction: in.OnlyTransaction, Leave: in.Leave,
		ChosenTransactions: ChosenTransactions{Transactions: in.Transactions, TransactionList: in.TransactionList},
	})
	if err != nil {
		return plan, err
	}
	plan = client.FixPlan{Spans: choice.Spans, To: choice.To, Filter: choice.Filter, Leave: choice.Leave, IgnoreAlwaysLeave: in.IgnoreAlwaysLeave, At: in.AsOf, Reason: in.Reason}
	if plan.NoCounters = in.NoCounters; in.Revert {
		plan.Revert = &client.Revert{Fields: in.Fields, Additive: in.Additive, Cut: in.Dependents == "cut" || in.Dependents == "" && in.Fields != nil}
	}
	if in.StoredDraft != nil {
		plan.Stored = *in.StoredDraft
	}
	if in.Draft != nil {
		if plan.Draft, err = c.draftOf(in.Draft); err != nil {
			return plan, err
		}
	}
	if in.Set != nil {
		plan.Set = &client.Set{Assignments: in.Set, Where: *cmp.Or(in.Where, new(""))}
		plan.Set.Old, err = c.fixedInstant("old", in.Old)
	}
	return plan, err
}

func (in *FixPlan) moves() bool { return in.To.moves() || in.Until.moves() || in.Old.moves() }

// FixPreviewResult is what a fix would do.
type FixPreviewResult struct {
	result.FixPreview
	Confirmed *FixPlan `json:"plan" doc:"What to post to /v1/fixes to go ahead. Its times are fixed, so it chooses just what this preview did."`
}

func (c *call) previewFix(in *FixPlan) (*FixPreviewResult, error) {
	plan, err := c.fixPlan(in)
	if err != nil {
		return nil, err
	}
	preview, err := c.DB.Fixes().Preview(c.ctx, plan)
	if err != nil {
		return nil, err
	}
	defer preview.Close()
	id, _ := view.SaveFix(c.ctx, preview) // the plan in the answer serves without it
	if in.Apply == nil {
		in.confirm(preview.Plan)
	}
	return &FixPreviewResult{result.FixPreviewOf(preview, id), in}, nil
}

// confirm fixes the times of a plan, and names its draft.
func (in *FixPlan) confirm(plan client.FixPlan) {
	if in.AsOf = plan.At; in.OnlyTransaction == nil {
		in.To = Time(plan.To.String())
	}
	if in.Until != "" {
		in.Until = Time(plan.Filter.Until.String())
	}
	if in.Old != "" {
		in.Old = Time(plan.Set.Old.String())
	}
	in.Transactions, in.TransactionList = nil, plan.Filter.List
	if in.Draft != nil {
		in.Draft, in.StoredDraft = nil, &plan.Stored
		in.Spans = result.Each(plan.Spans, func(s client.Span) SpanChoice {
			if s.IsAll() {
				return SpanChoice{All: true}
			}
			return SpanChoice{Start: append(Bytes(nil), s.Start...), End: append(Bytes(nil), s.End...)} // an empty bound would be refused
		})
	}
}

// FixRequest starts a fix.
type FixRequest struct {
	FixPlan
	NoWait bool `json:"no_wait,omitzero" doc:"Answer as soon as the fix has been recorded. It is over once the phase of its record is done."`
}

func (c *call) fix(in *FixRequest) (*result.Rewind, error) {
	token, err := c.jobToken(in.moves(), "to, until and old")
	if err != nil {
		return nil, err
	}
	plan, err := c.fixPlan(&in.FixPlan)
	if err != nil {
		return nil, unstarted(token, err)
	}
	plan.Token = token
	job, err := c.DB.Fixes().Start(c.ctx, plan)
	return c.started(job, err, in.NoWait)
}

// FixListParams select among a fix's changes.
type FixListParams struct {
	ConflictsOnly bool `json:"conflicts_only,omitzero" doc:"List only the keys in which the fix leaves something."`
	Paging
}

// FixPreviewListRequest asks for the changes of a fix's preview.
type FixPreviewListRequest struct {
	Plan FixPlan `json:"plan" doc:"The plan in the preview's answer."`
	FixListParams
}

func (c *call) previewFixChanges(in *FixPreviewListRequest) (*Page[result.FixChange], error) {
	if in.Plan.Apply == nil && (in.Plan.AsOf <= 0 || in.Plan.moves()) {
		return nil, invalid("give the plan from the answer of POST /v1/fix_previews")
	}
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	plan, err := c.fixPlan(&in.Plan)
	if err != nil {
		return nil, err
	}
	return p.fixChanges(c.DB.Fixes().PlanChanges(p.ctx, plan, in.options(p)))
}

type fixChangesParams struct {
	RewindID
	FixListParams
}

func (c *call) fixChanges(in *fixChangesParams) (*Page[result.FixChange], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	return p.fixChanges(c.DB.Fixes().Changes(p.ctx, in.ID, in.options(p)))
}

func (in *FixListParams) options(p *pager) client.FixChangeOptions {
	return client.FixChangeOptions{ConflictsOnly: in.ConflictsOnly, Start: p.Key, Limit: p.wanted()}
}

func (p *pager) fixChanges(changes *client.Listing[client.FixChange]) (*Page[result.FixChange], error) {
	return fill[result.FixChange](p, changes.All(), result.AppendFixChange, func(next client.FixChange) { p.Key = next.Key })
}
