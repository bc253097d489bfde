package client

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// TransactionOptions selects a stretch of a rewind's transactions.
type TransactionOptions struct {
	// Skip leaves out the first so many. Limit is the most to return, if it is not 0.
	Skip, Limit int
}

// Transactions lists the transactions that the rewind would keep, discard or cut, in commit order.
func (p *Preview) Transactions(ctx context.Context, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return p.client.transactions(ctx, opts, func() (*pb.PreviewRewind, error) { return p.meant.question(p.At), nil })
}

// PlanTransactions is Preview.Transactions for a preview that has been closed, given its Plan and its At.
// An at of 0 means AsOfNow.
func (c *Client) PlanTransactions(ctx context.Context, plan RewindPlan, at Timestamp, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return c.transactions(ctx, opts, func() (*pb.PreviewRewind, error) {
		meant, at, err := c.reopen(ctx, plan, at)
		if err != nil {
			return nil, err
		}
		return meant.question(at), c.checkWindow(ctx, meant, at)
	})
}

// RewindTransactions lists the transactions that a committed rewind kept, discarded or cut, in commit
// order. It needs the same history as RewindChanges.
func (c *Client) RewindTransactions(ctx context.Context, id uint64, opts TransactionOptions) iter.Seq2[Transaction, error] {
	var leftWhole bool // it left some keys, and cut nothing
	listing := c.transactions(ctx, opts, func() (*pb.PreviewRewind, error) {
		r, err := c.whole(ctx, id)
		if err != nil {
			return nil, err
		}
		leftWhole = len(r.Leave) > 0 && r.Account != nil && r.Account.Cut == 0
		if r.Rule == nil && r.OnlyTag != "" {
			return nil, errorf(ErrInvalid, "rewind %d went key by key, before Ebb recorded which transactions that cut; list its conflicts instead", id)
		}
		// The rule held at the commit, so a plan made as of just before it is the one that was carried out.
		return r.question(Timestamp(r.At - 1)), c.checkWindow(ctx, r, Timestamp(r.At-1))
	})
	return func(yield func(Transaction, error) bool) {
		for t, err := range listing {
			if leftWhole && t.Fate == Cut { // the plan can no longer see that it was whole
				yield(Transaction{}, errorf(ErrTooOld, "the keys that rewind %d left have lost their history, so its transactions cannot be listed", id))
				return
			}
			if !yield(t, err) {
				return
			}
		}
	}
}

func (c *Client) transactions(ctx context.Context, opts TransactionOptions, which func() (*pb.PreviewRewind, error)) iter.Seq2[Transaction, error] {
	return func(yield func(Transaction, error) bool) {
		question, err := which()
		if opts.Skip < 0 || opts.Limit < 0 {
			err = errorf(ErrInvalid, "a number of transactions to skip or list is negative")
		}
		for skip, left, more := uint64(opts.Skip), uint64(opts.Limit), err == nil && question.Rule.Selective(); more; {
			question = question.CloneVT()
			question.Listing = &pb.PreviewRewind_Transactions{Transactions: &pb.TransactionsQuery{Skip: skip, Limit: left}}
			var page *pb.PreviewResult
			page, err = c.askPreview(ctx, question)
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
