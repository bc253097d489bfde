package client

import (
	"context"
	"errors"
	"iter"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// TransactionOptions selects a stretch of a rewind's transactions.
type TransactionOptions struct {
	// Skip leaves out the first so many. Limit is the most to return, if it is not 0.
	Skip, Limit int
	// TakenBack lists instead the transactions after the rewind's To of which it takes anything back: those that are
	// Undone, Discarded or Cut. An undo, and a rewind of a long list of keys, have no such list.
	TakenBack bool
}

// Transactions lists the transactions that the rewind would keep, discard or cut, in commit order.
func (p *Preview) Transactions(ctx context.Context, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return p.client.plans().transactions(ctx, opts, func() (*pb.PreviewRewind, *pb.Account, error) { return p.meant.question(p.At), nil, nil })
}

// PlanTransactions is Preview.Transactions for a preview that has been closed, given its Plan and its At.
// An at of 0 means AsOfNow.
func (c *Client) PlanTransactions(ctx context.Context, plan RewindPlan, at Timestamp, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return c.plans().transactions(ctx, opts, func() (*pb.PreviewRewind, *pb.Account, error) {
		meant, at, err := c.plans().reopen(ctx, plan, at)
		if err != nil {
			return nil, nil, err
		}
		return meant.question(at), nil, c.plans().checkWindow(ctx, meant, at)
	})
}

// RewindTransactions lists the transactions that a committed rewind kept, discarded or cut, in commit
// order. It needs the same history as RewindChanges.
func (c *Client) RewindTransactions(ctx context.Context, id uint64, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return c.plans().transactions(ctx, opts, func() (*pb.PreviewRewind, *pb.Account, error) {
		r, err := c.plans().whole(ctx, id)
		if err == nil && r.PartialLeave && r.Undoes == 0 { // they are listed with their writes there
			err = errorf(ErrDenied, "the user has rights over only some of the keys that rewind %d left", id)
		}
		if err != nil {
			return nil, nil, err
		}
		if r.Rule == nil && r.OnlyTag != "" {
			return nil, nil, errorf(ErrInvalid, "rewind %d went key by key, before Ebb recorded which transactions that cut; list its conflicts instead", id)
		}
		// The rule held at the commit, so a plan made as of just before it is the one that was carried out.
		return r.question(Timestamp(r.At - 1)), r.Account, c.plans().checkWindow(ctx, r, Timestamp(r.At-1))
	})
}

// transactions is given the question to ask and, for a rewind that has committed, its account.
func (c planner) transactions(ctx context.Context, opts TransactionOptions, which func() (*pb.PreviewRewind, *pb.Account, error)) iter.Seq2[Transaction, error] {
	return func(yield func(Transaction, error) bool) {
		question, recorded, err := which()
		if opts.Skip < 0 || opts.Limit < 0 {
			err = errorf(ErrInvalid, "a number of transactions to skip or list is negative")
		}
		if err == nil && opts.TakenBack {
			c.takenBack(ctx, question, recorded, opts, yield)
			return
		}
		for skip, left, more := uint64(opts.Skip), uint64(opts.Limit), err == nil && question.Rule.Selective(); more; {
			question = question.CloneVT()
			question.Listing = &pb.PreviewRewind_Transactions{Transactions: &pb.TransactionsQuery{Skip: skip, Limit: left}}
			var page *pb.PreviewResult
			page, err = c.askPreview(ctx, question)
			if err = checkReplanned(recorded, page.GetAccount(), err); err != nil {
				break
			}
			for _, t := range page.GetTransactions() {
				if !yield(transactionOf(t), nil) || left == 1 {
					return
				}
				skip, left = skip+1, max(left, 1)-1
			}
			more = page.GetMore()
		}
		if err != nil {
			yield(Transaction{}, err)
		}
	}
}

// checkReplanned passes on the error of a page, or refuses one that is not of the plan which a committed rewind carried out.
// Collection and purges only take away the reasons to keep, discard or cut a transaction, so they show as lower counts.
func checkReplanned(recorded, made *pb.Account, err error) error {
	switch {
	case recorded == nil:
	case errors.Is(err, ErrRefused), made.GetUnchecked() > 0 && made.Cut != recorded.Cut:
		return errorf(ErrTooOld, "the history that showed what became of the rewind's transactions in other keys is gone, so they cannot be listed")
	case made != nil && (made.Kept < recorded.Kept || made.Discarded < recorded.Discarded || made.Cut < recorded.Cut && recorded.Unchecked == 0):
		return errorf(ErrTooOld, "writes that decided what became of the rewind's transactions are gone, as after an erasure, so they cannot be listed: "+
			"list its changes and conflicts instead")
	}
	return err
}
