//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// ofNumber makes a step whose one word is a positive number.
func ofNumber(usage string, run func(*node, context.Context, int) (string, error)) step {
	return step{usage, func(ctx context.Context, n *node, args []string) (string, error) {
		number, err := strconv.Atoi(append(args, "")[0])
		if err != nil || number < 1 {
			return "", errors.New("give a positive number")
		}
		return run(n, ctx, number)
	}}
}

func init() {
	steps["feed"] = ofNumber(":MINUTES  list the last minutes' writes", func(n *node, ctx context.Context, last int) (string, error) {
		return n.feed(ctx, last, true)
	})
	steps["feedbefore"] = ofNumber(":MINUTES  the same, with earlier values", func(n *node, ctx context.Context, last int) (string, error) {
		return n.feed(ctx, last, false)
	})
	steps["later"] = ofNumber(":MINUTES  write more good minutes, after which no deploy can be checked", func(n *node, ctx context.Context, more int) (_ string, err error) {
		lastGood := make([]uint16, n.Ranges*n.Keys)
		for i := 0; i < more && err == nil; i++ {
			err = eachOf(ctx, n.Ranges, n.Ranges, func(ctx context.Context, g int) error { return n.writeMinute(ctx, g, len(n.Clock), lastGood) })
			err = errors.Join(err, n.tick(ctx))
		}
		return "done", err
	})
	steps["delay"] = ofNumber(":MICROSECONDS  replace -read-delay from the next start", func(n *node, _ context.Context, micros int) (string, error) {
		n.delay = time.Duration(micros) * time.Microsecond
		return "", nil
	})
	steps["disk"] = ofNumber(":MIB  let the disk write only so much a second, from the next start", func(n *node, _ context.Context, mib int) (string, error) {
		n.writeMiB = mib
		return "", nil
	})
	steps["stop"] = step{"  stop the node, and start it again", func(ctx context.Context, n *node, _ []string) (string, error) {
		began := time.Now()
		n.stop()
		return fmt.Sprintf("stopped in %.1f s", time.Since(began).Seconds()), n.start(ctx, devcluster.Options{})
	}}
}

func (n *node) feed(ctx context.Context, last int, noBefore bool) (string, error) {
	writes, before := 0, n.metrics(ctx)[reads]
	for event, err := range n.db.Feed(ctx, everything, client.FeedOptions{From: n.Clock[max(len(n.Clock)-1-last, 0)], Until: client.AsOfNow, NoBefore: noBefore}) {
		if writes += len(event.Writes); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("writes=%d reads/write=%.3f", writes, (n.metrics(ctx)[reads]-before)/float64(writes)), nil
}
