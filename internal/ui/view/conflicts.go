package view

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// farAhead is how many keys of a listing are passed over before it is begun again at the key wanted.
const farAhead = 500

// Settling returns the plan that takes back the damage which a rewind has left in some spans.
//
// It chooses the same writes again, with those that build on them. A rewind of the keys to the first one's
// time would also lose good writes from before each key's damage.
func Settling(r client.Rewind, spans []client.Span) client.RewindPlan {
	if r.Undoes != 0 { // its damage is the rewind that it undid, and its time is just before that
		return client.RewindPlan{Spans: spans, To: r.To}
	}
	plan := SameWrites(r, PlanOf(r))
	plan.Spans, plan.Dependents = spans, client.UndoDependents
	return plan
}

// Conflict is a key in which a rewind leaves a chosen write, and what can still be done about it.
type Conflict struct {
	client.Change
	// Holds is what the key holds now, or for a preview what it will hold.
	Holds client.Version
	// Repaired is what taking back the rest would give it, with the transactions that build on that.
	// It is nil if that cannot be told, and if the key is Settled.
	Repaired *client.Version
	// Settled says that a later rewind has taken back the rest.
	Settled bool
}

// Conflicts completes a listing of the conflicts of a rewind that has committed.
func Conflicts(ctx context.Context, db *client.Client, r client.Rewind, listed iter.Seq2[client.Change, error]) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		now, err := db.Now(ctx)
		if err != nil {
			yield(Conflict{}, err)
			return
		}
		rest := remainder{ctx: ctx, db: db, plan: Settling(r, r.Spans), at: max(now, r.At), unknown: r.Partial}
		defer rest.close()
		for c, err := range listed {
			conflict := Conflict{Change: c}
			if err == nil {
				err = rest.complete(&conflict, r.Undoes != 0)
			}
			if !yield(conflict, err) || err != nil {
				return
			}
		}
	}
}

// PlanConflicts is Conflicts for a preview, given its Plan and its At.
func PlanConflicts(ctx context.Context, db *client.Client, plan client.RewindPlan, at client.Timestamp, listed iter.Seq2[client.Change, error]) iter.Seq2[Conflict, error] {
	return func(yield func(Conflict, error) bool) {
		rest := remainder{ctx: ctx, db: db, plan: plan, at: at}
		rest.plan.Dependents, rest.plan.MaxDiscards = client.UndoDependents, nil
		defer rest.close()
		for c, err := range listed {
			conflict := Conflict{Change: c, Holds: c.Before, Repaired: &c.Undamaged}
			if c.Rewound {
				conflict.Holds = c.After
			}
			if err == nil && plan.Undo == 0 {
				var change *client.Change
				if change, err = rest.of(c.Key); change != nil {
					conflict.Repaired = &change.After
				} else {
					conflict.Repaired = nil
				}
			}
			if !yield(conflict, err) || err != nil {
				return
			}
		}
	}
}

// remainder looks keys up, in rising order, among the changes of the plan that takes back what a rewind leaves. No
// earlier value of a key can stand in for that: good adds lie above it, and bad ones that are taken back beneath.
type remainder struct {
	ctx  context.Context
	db   *client.Client
	plan client.RewindPlan
	at   client.Timestamp
	// unknown is set if the plan cannot be made.
	unknown bool

	next func() (client.Change, error, bool)
	stop func()
	// head is the last change read, and ended says that there is no other.
	head  client.Change
	ended bool
}

func (r *remainder) close() {
	if r.stop != nil {
		r.stop()
	}
}

// of returns what the plan does to a key, or nil.
func (r *remainder) of(key []byte) (*client.Change, error) {
	for passed := 0; !r.unknown && !r.ended && bytes.Compare(r.head.Key, key) < 0; passed++ {
		if r.next == nil || passed == farAhead {
			r.close()
			r.next, r.stop = iter.Pull2(r.db.PlanChanges(r.ctx, r.plan, r.at, client.ChangeOptions{Start: key}).All())
		}
		head, err, more := r.next()
		if r.unknown = errors.Is(err, client.ErrLimit); err != nil && !r.unknown {
			return nil, err
		}
		r.head, r.ended = head, !more
	}
	if !bytes.Equal(r.head.Key, key) {
		return nil, nil
	}
	return new(r.head), nil
}

// complete says how a committed rewind's conflict stands. That of an undo is settled by going back to before the undone rewind.
func (r *remainder) complete(c *Conflict, undo bool) error {
	if !undo {
		if change, err := r.of(c.Key); err != nil {
			return err
		} else if change != nil {
			c.Holds, c.Repaired = change.Before, &change.After
			return nil
		}
	}
	held, _, err := r.db.GetMany(r.ctx, [][]byte{c.Key}, r.at)
	if err != nil {
		return err
	}
	if c.Holds, c.Settled = held[0], !r.unknown; undo {
		if c.Settled = Same(c.Holds, c.Undamaged) && IsRewindTag(c.Holds.Tag); !c.Settled {
			c.Repaired = &c.Undamaged
		}
	}
	return nil
}

// TakenBack reports whether a transaction that a plan has kept is known to have been taken back since.
func TakenBack(ctx context.Context, db *client.Client, plan client.RewindPlan, t client.Transaction) bool {
	i := slices.IndexFunc(t.Writes, func(w client.TransactionWrite) bool {
		return w.Span == nil && !Meet(plan.Leave, []client.Span{client.Key(w.Key)})
	})
	if i < 0 {
		return false
	}
	// A rewind of one of its writes lists that key, as a change or as a conflict, for as long as the write is in force.
	probe := client.RewindPlan{Spans: []client.Span{client.Key(t.Writes[i].Key)}, Dependents: client.CutTransactions}.Only(t.ID)
	changes, err := db.PlanChanges(ctx, probe, 0, client.ChangeOptions{Limit: 1}).Collect()
	return err == nil && len(changes) == 0
}

// Same reports whether two versions hold the same.
func Same(a, b client.Version) bool { return a.Exists == b.Exists && bytes.Equal(a.Value, b.Value) }

// IsRewindTag reports whether a tag is that of a rewind's versions.
func IsRewindTag(tag string) bool { return strings.HasPrefix(tag, pb.RewindTagPrefix) }
