package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Break is a write that broke a row, or else a transaction whose amounts did not cancel in a group.
type Break struct {
	At Timestamp
	// Transaction is not given for a rewind, or a batch of unrelated writes.
	Transaction TransactionID
	Tag, User   string
	// Key is the row's. Reason says why it could not be judged, and is empty if it just failed. For a sum it says why this may be a mend.
	Key    []byte
	Reason string
	// Group is in JSON, and Amount is what the transaction added to its sum, as an exact decimal.
	Group, Amount string

	commit pb.CommitKey
}

// Cursor returns the BreakOptions.After with which a listing goes on after b.
func (b Break) Cursor() []byte {
	cursor, _ := (&pb.Break{At: b.commit.At, Client: b.commit.Client, Sequence: b.commit.Sequence, Key: b.Key, Group: b.Group}).MarshalVT() // it cannot fail
	return cursor
}

// BreakOptions selects some of a check's breaks.
type BreakOptions struct {
	// Tag, if set, leaves only that tag's. Untagged leaves only those without one.
	Tag      string
	Untagged bool
	// From and Until, if set, leave only those after the one and up to the other. After takes the place of From.
	From, Until Timestamp
	After       []byte
	// Limit is the most to list, if it is not 0.
	Limit int
}

func (o BreakOptions) request(name string) (*pb.ListBreaks, error) {
	q := &pb.ListBreaks{Name: name, Until: o.Until.wire(), After: &pb.Break{At: o.From.wire() + 1}, Limit: uint32(min(o.Limit, keys.MaxBreaksInPage))}
	if o.Tag != "" || o.Untagged {
		q.Tag = &o.Tag
	}
	if o.After != nil {
		q.After = new(pb.Break)
	}
	switch {
	case o.Tag != "" && o.Untagged:
		return nil, errorf(ErrInvalid, "list the breaks of one tag, or those without a tag, and not both")
	case o.Limit < 0 || o.From.wire() < 0 || q.Until < 0:
		return nil, errorf(ErrInvalid, "a limit or a time is negative")
	case o.After != nil && q.After.UnmarshalVT(o.After) != nil:
		return nil, errorf(ErrInvalid, "the cursor is not that of a break")
	}
	return q, nil
}

// Breaks lists a check's breaks since it was last cleared, oldest first. For sums it also lists the mends.
//
// They are worked out again from the history, so it leaves out those that wrote erased keys, and it fails with ErrTooOld once the first has left the window.
func (cs Checks) Breaks(ctx context.Context, name string, opts BreakOptions) iter.Seq2[Break, error] {
	return func(yield func(Break, error) bool) {
		q, err := opts.request(name)
		if err == nil && q.Until == 0 { // so that the listing ends, even while breaks keep coming
			var c Check
			c, err = cs.Get(ctx, name)
			q.Until = int64(c.Checked)
		}
		for listed := 0; err == nil && q.After != nil; {
			var resp *pb.Response
			resp, err = cs.c.ask(ctx, &pb.Request{Op: &pb.Request_ListBreaks{ListBreaks: q}})
			for _, b := range resp.GetBreaks().GetBreaks() {
				found := Break{Timestamp(b.At), transactionID(b.At, b.Transaction), b.Tag, b.User, b.Key, b.Reason, b.Group, b.Amount, b.Commit()}
				if listed++; !yield(found, nil) || listed == opts.Limit {
					return
				}
			}
			q = q.CloneVT()
			q.After = resp.GetBreaks().GetNext()
		}
		if err != nil {
			yield(Break{}, err)
		}
	}
}

// Narrow returns a plan that chooses, of the transactions that the given one does, only those whose breaks of a check nobody has mended.
// It puts their ids in Filter.List, so the repair takes back none that the check judges later. If none is left, the error is ErrNotFound.
// It is ErrConflict if later writes have built on a break, so that taking it back may not help, or if that would delete or break rows under a Require.
func (cs Checks) Narrow(ctx context.Context, name string, plan RewindPlan) (RewindPlan, error) {
	if plan.Undo != 0 || plan.Filter.ByID() {
		return RewindPlan{}, errorf(ErrInvalid, "a check's breaks cannot be chosen in an undo, or among named transactions")
	}
	c, err := cs.Get(ctx, name)
	if err != nil {
		return RewindPlan{}, err
	}
	damage, err := cs.damageOf(ctx, c, plan)
	if err != nil {
		return RewindPlan{}, err
	}
	ids := map[TransactionID]bool{}
	for _, b := range damage {
		id, err := b.id()
		if ids[id] = true; err != nil {
			return RewindPlan{}, err
		}
	}
	var others []string
	if c.Require != "" {
		others, err = cs.otherRows(ctx, c, plan.Filter, damage, ids)
	}
	if err == nil {
		plan.Filter.List, err = NewTransactionList(slices.Collect(maps.Keys(ids)))
	}
	if err == nil && len(others) > 0 {
		err = cs.refuseNewBreaks(ctx, c, plan, others)
	}
	if err != nil { // the given plan would take back too much
		plan = RewindPlan{}
	}
	return plan, err
}

// damageOf returns the breaks that a plan chooses, and that are still damage.
func (cs Checks) damageOf(ctx context.Context, c Check, plan RewindPlan) ([]Break, error) {
	var breaks []Break
	commits := 0
	for b, err := range cs.Breaks(ctx, c.Name, BreakOptions{From: plan.To, Until: min(cmp.Or(plan.Filter.Until, c.Checked), c.Checked), Tag: plan.Filter.onlyTag()}) {
		if err != nil {
			return nil, err
		} else if !plan.Filter.Matches(b.Tag, b.User, b.At) {
			continue
		} else if len(breaks) == 0 || breaks[len(breaks)-1].commit != b.commit {
			commits++
		}
		if breaks = append(breaks, b); commits > MaxListedTransactions {
			return nil, errorf(ErrLimit, "over %d transactions have broken the check %q; choose them by their tag", MaxListedTransactions, c.Name)
		}
	}
	if len(breaks) == 0 {
		return nil, errorf(ErrNotFound, "none of those writes has broken the check %q since it was last cleared", c.Name)
	}
	damage, err := cs.damageIn(ctx, c, breaks)
	if err == nil && len(damage) == 0 {
		err = errorf(ErrNotFound, "all that those writes broke has been mended since")
	}
	return damage, err
}

// id returns what a repair must choose to take the break back.
func (b Break) id() (TransactionID, error) {
	switch {
	case pb.RewindOfTag(b.Tag) != 0:
		return TransactionID{}, errorf(ErrInvalid, "rewind %d broke the check, and only its undo can take that back; choose the other writers by their tags", pb.RewindOfTag(b.Tag))
	case b.Transaction.Given():
		return b.Transaction, nil
	case len(b.Key) == 0:
		return TransactionID{}, errorf(ErrInvalid, "a batch of unrelated writes with the tag %q moved a sum, and the check cannot tell which of them did; choose them by their tag and keys", b.Tag)
	}
	return transactionID(b.commit.At, chain.Alone(chain.TxnOf(b.commit.At, b.commit.Client, b.commit.Sequence), b.Key)), nil
}
