package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/lookups"
)

// Beside the keys that are judged, the local cluster builds one index after another, and compares lookups with scans through every fault.
const (
	deskSteps = 100
	deskPause = 15 * time.Millisecond
)

// startLookingUp makes one turn after another. Its result waits for the last, so the cluster should have healed.
func (r *runner) startLookingUp(ctx context.Context) (finish func() error) {
	return r.repeat(ctx, "turns of lookups", func(number int) error {
		ctx, cancel := context.WithTimeout(ctx, r.round+2*r.patience)
		defer cancel()
		name := fmt.Sprintf("desk-%d-%x", number, rand.Uint32())
		if err := r.lookUp(ctx, &lookups.Desk{Name: name, Prefix: name + "/", Rand: rand.New(rand.NewPCG(r.seed, uint64(number)))}); err != nil {
			return fmt.Errorf("turn %d of lookups: %w", number, err)
		}
		return nil
	})
}

func (r *runner) lookUp(ctx context.Context, d *lookups.Desk) (err error) {
	for step := 0; step < deskSteps && err == nil; step++ {
		if step == deskSteps/5 {
			err = persist(ctx, func() error { return d.Declare(ctx, r.admin) })
		}
		brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		if err = errors.Join(err, unlessExpected(d.Write(brief, r.admin))); step >= deskSteps/5 {
			err = errors.Join(err, unlessExpected(d.Compare(brief, r.admin)))
		}
		if step > deskSteps/5 && step%16 == 0 {
			err = errors.Join(err, unlessExpected(d.Operate(brief, r.admin)))
		}
		cancel()
		time.Sleep(deskPause)
	}
	if err != nil {
		return err
	}
	err = persist(ctx, func() error { return d.Declare(ctx, r.admin) })
	for before := d.Compared; d.Compared == before && err == nil && ctx.Err() == nil; time.Sleep(deskPause) { // so that no turn passes without one
		err = unlessExpected(d.Compare(ctx, r.admin))
	}
	if dropped := persist(ctx, func() error { return client.IndexesOf(r.admin).Drop(ctx, d.Name) }); !errors.Is(dropped, client.ErrNotFound) {
		err = errors.Join(err, dropped)
	}
	return err
}

func unlessExpected(err error) error {
	expected := []error{
		client.ErrUnavailable, client.ErrUnknownOutcome, client.ErrDiskFull, client.ErrTooOld, client.ErrRefused, client.ErrConflict, client.ErrNotFound,
		context.DeadlineExceeded,
	}
	if !errors.Is(err, lookups.ErrMismatch) && slices.ContainsFunc(expected, func(kind error) bool { return errors.Is(err, kind) }) {
		return nil
	}
	return err
}
