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
	return p.client.PlanTransactions(ctx, p.Plan, p.At, opts)
}

// PlanTransactions is Preview.Transactions for a preview that has been closed, given its Plan and its At.
func (c *Client) PlanTransactions(ctx context.Context, plan RewindPlan, at Timestamp, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return c.transactions(ctx, opts, func() (*pb.PreviewRewind, error) { return nil, errorf(ErrInvalid, "transactions cannot be listed yet") })
}

// RewindTransactions lists the transactions that a committed rewind kept, discarded or cut, in commit
// order. It needs the same history as RewindChanges.
func (c *Client) RewindTransactions(ctx context.Context, id uint64, opts TransactionOptions) iter.Seq2[Transaction, error] {
	return c.transactions(ctx, opts, func() (*pb.PreviewRewind, error) { return nil, errorf(ErrInvalid, "transactions cannot be listed yet") })
}

func (c *Client) transactions(ctx context.Context, opts TransactionOptions, which func() (*pb.PreviewRewind, error)) iter.Seq2[Transaction, error] {
	return func(yield func(Transaction, error) bool) {
		_, err := which()
		yield(transactionOf(nil), err)
	}
}
