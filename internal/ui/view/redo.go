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
	first, undos, err := origin(ctx, db, plan)
	if err != nil || undos == 0 || undos%2 == 1 {
		return nil, err
	}
	return &first, nil
}

// origin follows an undo back to the repair that is no undo itself, and counts the undos from there, with the plan's own.
func origin(ctx context.Context, db *client.Client, plan client.RewindPlan) (first client.Rewind, undos int, err error) {
	for id := plan.Undo; id != 0 && err == nil; id, undos = first.Undoes, undos+1 {
		first, err = db.GetRewind(ctx, id)
	}
	return first, undos, err
}
