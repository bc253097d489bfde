package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/shop"
)

// Beside the keys that are judged, the local cluster runs the checks of one shop after another through every fault.
const (
	shopWrites = 150
	shopPause  = 10 * time.Millisecond
)

// startChecking makes one turn after another. Its result waits for the last, so the cluster should have healed.
func (r *runner) startChecking(ctx context.Context) (finish func() error) {
	return r.repeat(ctx, "turns of checks", func(number int) error {
		ctx, cancel := context.WithTimeout(ctx, r.round+2*r.patience)
		defer cancel()
		random := rand.New(rand.NewPCG(r.seed, uint64(number)))
		if err := r.checkShop(ctx, &shop.Shop{Prefix: fmt.Sprintf("shop/%d-%x/", number, rand.Uint32()), Rand: random}); err != nil {
			return fmt.Errorf("turn %d of checks: %w", number, err)
		}
		return nil
	})
}

func (r *runner) checkShop(ctx context.Context, s *shop.Shop) error {
	// The window is short, so the checks and the oracle need the history pinned.
	err := persist(ctx, func() error {
		pin, err := r.admin.Pin(ctx, s.Prefix, s.Spans(), client.AsOfNow, r.round+2*r.patience)
		s.Start = pin.At
		return err
	})
	if err == nil {
		err = persist(ctx, func() (err error) {
			s.Start, err = r.admin.Now(ctx)
			return err
		})
	}
	for _, settings := range s.Checks() {
		if err == nil {
			err = persist(ctx, func() error {
				_, err := client.ChecksOf(r.admin).Add(ctx, settings)
				return err
			})
		}
	}
	for i := 0; i < shopWrites && err == nil; i++ {
		err = r.writeShop(ctx, s)
		time.Sleep(shopPause)
	}
	if err != nil {
		return err
	}
	return errors.Join(r.judgeShop(ctx, s), r.closeShop(ctx, s))
}

func (r *runner) writeShop(ctx context.Context, s *shop.Shop) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	if s.Rand.IntN(4) == 0 {
		err = s.WriteBadly(ctx, r.admin)
	} else {
		err = s.WriteWell(ctx, r.admin)
	}
	if slices.ContainsFunc([]error{client.ErrUnavailable, client.ErrUnknownOutcome, client.ErrDiskFull, client.ErrConflict, client.ErrTooOld, context.DeadlineExceeded}, func(kind error) bool { return errors.Is(err, kind) }) {
		return nil
	}
	return err
}

// judgeShop first freezes the shop, since a write whose outcome is unknown could still commit.
func (r *runner) judgeShop(ctx context.Context, s *shop.Shop) error {
	var closed client.Freeze
	err := persist(ctx, func() (err error) {
		closed, err = r.admin.Freeze(ctx, s.Prefix, s.Spans(), client.Filter{}, time.Hour)
		return err
	})
	for verdict := (shop.Verdict{}); err == nil; time.Sleep(200 * time.Millisecond) {
		err = persist(ctx, func() (err error) {
			verdict, err = s.Judge(ctx, r.admin, closed.At, nil)
			return err
		})
		if !errors.Is(err, shop.ErrBehind) || ctx.Err() != nil {
			return errors.Join(err, verdict.Wrong)
		}
		err = nil
	}
	return err
}

func (r *runner) closeShop(ctx context.Context, s *shop.Shop) error {
	return persist(ctx, func() error {
		var errs []error
		for _, settings := range s.Checks() {
			errs = append(errs, client.ChecksOf(r.admin).Remove(ctx, settings.Name))
		}
		freezes, err := r.admin.Freezes(ctx)
		for _, f := range freezes {
			if strings.Contains(f.Name, s.Prefix) {
				errs = append(errs, r.admin.Unfreeze(ctx, f.Name))
			}
		}
		errs = append(errs, err, r.admin.Unpin(ctx, s.Prefix))
		return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, client.ErrNotFound) })...)
	})
}
