package main

import (
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
)

// repeat runs some work beside a round's traffic until its result is called, which waits for the last and counts them all.
func (r *runner) repeat(ctx context.Context, total string, work func(number int) error) (finish func() error) {
	enough, stop := context.WithCancel(ctx)
	done, number := make(chan error, 1), r.totals[total]
	go func() {
		var err error
		for ; err == nil && enough.Err() == nil; number++ {
			err = work(number)
		}
		done <- err
	}()
	return func() error {
		stop()
		err := <-done
		r.totals[total] = number
		return err
	}
}

// persist repeats a call through an outage.
func persist(ctx context.Context, call func() error) error {
	for {
		err := call()
		if ctx.Err() != nil || !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknownOutcome) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
