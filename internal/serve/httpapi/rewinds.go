package httpapi

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// rewindTimeout is how long a request waits for a rewind to commit, unless it asks for another time.
const rewindTimeout = time.Minute

func init() {
	register(operation{pattern: "POST /v1/previews", id: "preview", summary: "Work out what a rewind or an undo would change"}, (*call).preview)
	register(operation{
		pattern: "POST /v1/rewinds", id: "rewind", summary: "Rewind some keys, or undo a rewind, and wait until that has committed",
		changes: true, keyed: true, timeout: rewindTimeout,
	}, (*call).rewind)
	register(operation{pattern: "GET /v1/rewinds", id: "rewinds", summary: "List rewinds, newest first"}, (*call).rewinds)
	register(operation{pattern: "GET /v1/rewinds/{id}", id: "getRewind", summary: "Get a rewind's record", timeout: rewindTimeout}, (*call).getRewind)
	register(operation{pattern: "GET /v1/rewinds/{id}/summary", id: "rewindSummary", summary: "Count what a rewind changed"}, (*call).rewindSummary)
	register(change("POST /v1/rewinds/{id}/cancel", "cancelRewind", "Stop a rewind that has not committed"), (*call).cancelRewind)
}

// RewindPlan says what to rewind. Without a filter, every key in the spans goes back to what it held.
// With one, the chosen transactions are taken back and the others stay.
type RewindPlan struct {
	Spans []SpanChoice `json:"spans,omitzero"`
	To    Time         `json:"to,omitzero" doc:"The time to go back to. With tags, the default is just before their first write."`
	Writers
	Until           Time                  `json:"until,omitzero" doc:"Only the writes made at or before this time."`
	OnlyTransaction *client.TransactionID `json:"only_transaction,omitzero" doc:"Only this transaction. It takes the place of to and until."`
	ChosenTransactions
	Leave             []SpanChoice `json:"leave,omitzero" doc:"Keys that the rewind never changes, such as an outbox."`
	IgnoreAlwaysLeave bool         `json:"ignore_always_leave,omitzero" doc:"Also rewind the keys that the settings always leave. Counters are left all the same."`
	NotCounters       []SpanChoice `json:"not_counters,omitzero" doc:"For a cluster that has not declared its counters: keys that are none. They must include all that the rewind changes."`
	Dependents        string       `json:"dependents,omitzero" enum:"keep,undo,cut" doc:"What to do with a chosen transaction that a later one builds on. The default is keep."`
	MaxDiscards       *uint64      `json:"max_discards,omitzero" doc:"Refuse the rewind if it would discard more transactions than this."`
	Seen              *Seen        `json:"seen,omitzero"`
	Undo              uint64       `json:"undo,omitzero" doc:"The id of a rewind to undo. It goes only with dependents, accept_old_history and reason."`
	AcceptOldHistory  bool         `json:"accept_old_history,omitzero" doc:"Repair or undo writes of releases before 0.3.0, which may revive erased keys or cut transactions."`
	Reason            string       `json:"reason,omitzero" doc:"Why, for the rewind's record."`
	SavedPlan
}

// Seen refuses a rewind without a filter if its spans have been written much since a preview.
type Seen struct {
	At         client.Timestamp `json:"at"`
	MostUnseen uint64           `json:"most_unseen"`
}

var dependents = map[string]client.Dependents{"": client.KeepDependents, "keep": client.KeepDependents, "undo": client.UndoDependents, "cut": client.CutTransactions}

func (c *call) plan(in *RewindPlan) (client.RewindPlan, error) {
	if in.SavedPlan != (SavedPlan{}) {
		return c.savedPlan(in)
	}
	plan := client.RewindPlan{Filter: in.filter(), MaxDiscards: in.MaxDiscards, Seen: (*client.Seen)(in.Seen), Undo: in.Undo, Reason: in.Reason}
	plan.AcceptOldHistory = in.AcceptOldHistory
	var known bool
	if plan.Dependents, known = dependents[in.Dependents]; !known {
		return plan, invalid("dependents must be keep, undo or cut")
	}
	var errs [6]error
	plan.Spans, errs[0] = convertAll("spans", in.Spans, (*SpanChoice).span)
	plan.Leave, errs[1] = convertAll("leave", in.Leave, (*SpanChoice).span)
	plan.To, errs[2] = c.fixedInstant("to", in.To)
	plan.Filter.Until, errs[3] = c.fixedInstant("until", in.Until)
	plan.NotCounters, errs[4] = convertAll("not_counters", in.NotCounters, (*SpanChoice).span)
	plan.Filter.List, errs[5] = in.list()
	plan.IgnoreAlwaysLeave = in.IgnoreAlwaysLeave
	if id := in.OnlyTransaction; id != nil {
		if !id.Given() || in.To != "" || in.Until != "" {
			return plan, invalid("only_transaction needs the id of a transaction, and goes without to and until")
		}
		plan = plan.Only(*id)
	}
	return plan, cmp.Or(errs[:]...)
}

// PreviewResult is what a rewind would do.
type PreviewResult struct {
	result.Preview
	Confirmed *RewindPlan `json:"plan" doc:"What to post to /v1/rewinds to go ahead. Its times are fixed, and it is refused if it would discard much more than this preview shows."`
}

func (c *call) preview(in *RewindPlan) (*PreviewResult, error) {
	chosen := in.ChosenTransactions
	if in.Apply == nil {
		in.Where = nil
	}
	plan, err := c.plan(in)
	if err == nil {
		plan, err = c.narrow(plan, chosen)
	}
	if err != nil {
		return nil, err
	}
	preview, err := c.DB.Preview(c.ctx, plan)
	if err != nil {
		return nil, err
	}
	defer preview.Close()
	id, _ := view.Save(c.ctx, preview) // the plan in the answer serves without it
	if in.Apply != nil {
		return &PreviewResult{result.PreviewOf(preview, id), in}, nil
	}
	plan = preview.Confirmed()
	for _, span := range plan.Leave[len(preview.Plan.Leave):] {
		in.Leave = append(in.Leave, SpanChoice{Start: span.Start, End: append(Bytes(nil), span.End...)}) // an empty end would be refused
	}
	in.ChosenTransactions = ChosenTransactions{TransactionList: plan.Filter.List}
	if in.MaxDiscards, in.Seen = plan.MaxDiscards, (*Seen)(plan.Seen); in.Undo == 0 && in.OnlyTransaction == nil {
		in.To = Time(plan.To.String())
	}
	if in.Until != "" {
		in.Until = Time(plan.Filter.Until.String())
	}
	return &PreviewResult{result.PreviewOf(preview, id), in}, nil
}

// RewindRequest starts a rewind.
type RewindRequest struct {
	RewindPlan
	NoWait bool `json:"no_wait,omitzero" doc:"Answer as soon as the rewind has been recorded. It has committed once its record has the member at."`
}

func (c *call) rewind(in *RewindRequest) (*result.Rewind, error) {
	token, err := c.jobToken(in.To.moves() || in.Until.moves(), "to and until")
	if err != nil {
		return nil, err
	}
	plan, err := c.plan(&in.RewindPlan)
	if err != nil {
		return nil, unstarted(token, err)
	}
	plan.Token = token
	job, err := c.DB.StartRewind(c.ctx, plan)
	return c.started(job, err, in.NoWait)
}

// jobToken returns the token that the request's idempotency key stands for, or "". moves says that one of the named times is an age.
func (c *call) jobToken(moves bool, times string) (string, error) {
	key, err := c.idempotencyKey()
	if err != nil || key == "" {
		return "", err
	} else if moves {
		return "", invalid("with an idempotency key, %s must name the same moments each time; give timestamps, or the plan from a preview", times)
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(key))), nil // a token is shorter than a key may be
}

// unstarted is given the error of a plan. Its preview may have expired, or its date fallen into doubt, since another copy started a job.
func unstarted(token string, err error) error {
	if token == "" || problemOf(err, false).Code == codeInvalid {
		return err
	}
	p := problemf(problemOf(err, false).Code, "%v; if this idempotency key has been used before, look for its rewind in GET /v1/rewinds", err)
	p.Outcome = unknown
	return p
}

// started answers a request that has tried to start a job.
func (c *call) started(job client.Rewind, err error, noWait bool) (*result.Rewind, error) {
	if err != nil {
		return nil, err
	} else if noWait && !job.Ended() {
		return new(result.RewindOf(job)), nil
	}
	return c.await(job)
}

// await waits for a rewind to commit. Whatever else happens, the error carries the rewind's record.
func (c *call) await(job client.Rewind) (*result.Rewind, error) {
	last, err := c.DB.WaitRewind(c.ctx, job.ID, func(seen client.Rewind) { job = seen })
	if err == nil {
		return new(result.RewindOf(last)), nil
	}
	p := problemOf(err, true)
	if errors.Is(err, client.ErrRewindFailed) || errors.Is(err, client.ErrRewindCancelled) {
		job = last
	} else {
		p.Outcome = unknown
	}
	p.Rewind = new(result.RewindOf(job))
	return nil, p
}

// RewindID is the id in a path.
type RewindID struct {
	ID uint64 `json:"-" path:"id"`
}

type getRewindParams struct {
	RewindID
	Wait bool `json:"wait,omitzero" doc:"First wait until the rewind has committed."`
}

func (c *call) getRewind(in *getRewindParams) (*result.Rewind, error) {
	job, err := c.DB.GetRewind(c.ctx, in.ID)
	if err == nil && in.Wait {
		return c.await(job)
	}
	return new(result.RewindOf(job)), err
}

func (c *call) cancelRewind(in *RewindID) (result.Rewind, error) {
	job, err := c.DB.CancelRewind(c.ctx, in.ID)
	return result.RewindOf(job), err
}

func (c *call) rewindSummary(in *RewindID) (result.RewindSummary, error) {
	summary, err := c.DB.RewindSummary(c.ctx, in.ID)
	return result.RewindSummaryOf(summary), err
}

func (c *call) rewinds(in *Paging) (*Page[result.Rewind], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	rest := func(yield func(client.Rewind, error) bool) {
		for job, err := range c.DB.Rewinds(c.ctx) {
			if (err != nil || !p.resumed || job.ID <= p.Next) && !yield(job, err) {
				return
			}
		}
	}
	return fill[result.Rewind](p, rest, appendAs(result.RewindOf), func(next client.Rewind) { p.Next = next.ID })
}
