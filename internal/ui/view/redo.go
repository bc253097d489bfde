package view

import (
	"context"

	"github.com/ebbkv/ebb/client"
)

// OutcomeOf returns the outcome of a plan that has an account. For an undo, it reads the records to see which way that goes.
func OutcomeOf(ctx context.Context, db *client.Client, plan client.RewindPlan, account client.Account, done bool) (o Outcome, err error) {
	o = Outcome{Plan: plan, Account: account, Done: done}
	o.Redone, err = redone(ctx, db, plan)
	return o, err
}

// redone returns the rewind that a plan puts back in force, by undoing its undo, or nil if it does no such thing.
func redone(ctx context.Context, db *client.Client, plan client.RewindPlan) (*client.Rewind, error) {
	var first client.Rewind
	undos := 0
	for id := plan.Undo; id != 0; id, undos = first.Undoes, undos+1 {
		var err error
		if first, err = db.GetRewind(ctx, id); err != nil {
			return nil, err
		}
	}
	if undos == 0 || undos%2 == 1 {
		return nil, nil
	}
	return &first, nil
}
