package client

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Save has the cluster keep the preview for a day, and returns its id. Anyone with the rights can then read it with
// Client.View, and commit it with the Plan of Client.SavedPreview. Saving pins no history, and each user's last 100 are kept.
// The error is ErrLimit for a plan with many thousands of spans.
func (p *Preview) Save(ctx context.Context) (id string, err error) {
	if p.Refusal != nil {
		return "", p.Refusal
	} else if p.meant.list != nil {
		return "", errorf(ErrLimit, "a preview of so many keys cannot be saved")
	}
	plan := p.Confirmed()
	plan.Token, plan.Audit, plan.Leave = "", nil, p.Plan.Leave // so that a change to the settings shows
	start, err := plan.start()
	if err != nil {
		return "", failure(ctx, err)
	}
	resp, err := p.client.ask(ctx, &pb.Request{Op: &pb.Request_SavePreview{SavePreview: &pb.SavePreview{Plan: start, Question: p.meant.question(p.At)}}})
	p.id = resp.GetSavedPreview().GetId()
	return p.id, err
}

// SavedPreview is what Preview.Save has stored.
type SavedPreview struct {
	ID string
	// Plan commits it. It has an Audit, so Client.Preview shows it again as of At.
	Plan RewindPlan
	At   Timestamp
	// User saved it.
	User    string
	Expires Timestamp
}

// SavedPreview returns the preview that has an id, or ErrNotFound.
func (c *Client) SavedPreview(ctx context.Context, id string) (SavedPreview, error) {
	saved, err := c.plans().savedPreview(ctx, id)
	if err != nil {
		return SavedPreview{}, err
	} else if saved.Plan.Fix != nil {
		return SavedPreview{}, errorf(ErrInvalid, "preview %s is of a fix, and not of a rewind; apply it as a fix", id)
	}
	start, at := saved.Plan, Timestamp(saved.Question.At)
	plan := RewindPlan{
		Spans: spansOf(start.Spans), To: Timestamp(start.To), Filter: filterOf(start.Filter), Leave: spansOf(start.Leave), IgnoreAlwaysLeave: start.IgnoreAlwaysLeave,
		NotCounters: spansOf(start.NotCounters), Dependents: Dependents(start.Dependents), MaxDiscards: start.MaxDiscards, Undo: start.Undoes,
		AcceptOldHistory: start.AcceptOldHistory, Reason: start.Reason, Audit: &Audit{Preview: id, At: at},
	}
	if plan.Filter.List != nil {
		plan.Filter.List.narrowing = start.Narrowing
	}
	return SavedPreview{ID: id, Plan: plan, At: at, User: saved.User, Expires: Timestamp(saved.Expires)}, nil
}

func (c planner) savedPreview(ctx context.Context, id string) (*pb.SavedPreview, error) {
	if err := keys.CheckPreviewID(id); err != nil {
		return nil, failure(ctx, err)
	}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPreview{GetPreview: &pb.GetPreview{Id: id}}})
	return resp.GetSavedPreview(), err
}

// Audit ties a plan to the saved preview that it carries out. The rewind's record then has a Drift. It is refused if another
// rewind has changed its keys since the preview, and it is not started if the plan or the keys that the settings leave have changed.
type Audit struct {
	Preview string
	At      Timestamp
	// MaxChanged, if set, refuses the rewind if at its commit Drift.Total would be more.
	// Without it, one that has no filter is bounded as Preview.Confirmed says.
	MaxChanged *uint64
}

func (a *Audit) message() *pb.Audit {
	if a == nil {
		return nil
	}
	return &pb.Audit{Preview: a.Preview, At: int64(a.At), MaxChanged: a.MaxChanged}
}

func auditOf(a *pb.Audit) *Audit {
	if a == nil {
		return nil
	}
	return &Audit{a.Preview, Timestamp(a.At), a.MaxChanged}
}

// at returns the timestamp to preview a plan at.
func (a *Audit) at() Timestamp {
	if a == nil {
		return AsOfNow
	}
	return a.At
}

// Drift counts the transactions that a rewind has treated otherwise than its saved preview did.
type Drift struct {
	// Stay counts those that the preview took back and that stayed, and Go the reverse.
	Stay, Go uint64
	// Later counts those that committed after the preview, and were taken back. For a rewind without a filter, it counts writes.
	Later uint64
	// First has the first hundred of Stay and Go, in commit order.
	First []ChangedSide
}

// Total is what Audit.MaxChanged bounds.
func (d Drift) Total() uint64 { return d.Stay + d.Go + d.Later }

// ChangedSide is one of the transactions of a Drift.
type ChangedSide struct {
	ID    TransactionID
	Stays bool
}

func driftOf(d *pb.Drift) Drift {
	return Drift{d.GetStay(), d.GetGo(), d.GetLater(), each(d.GetFirst(), func(c *pb.ChangedSide) ChangedSide {
		return ChangedSide{transactionID(c.At, c.Transaction), c.Stays}
	})}
}
