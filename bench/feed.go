//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// feedRounds is how often the traffic is timed without a feed and then with one.
const feedRounds = 6

var (
	everyKey   = []client.Span{client.All()}
	onlyWrites = traffic.Mix{Puts: 0.8, Transfers: 0.1, Creates: 0.1}
)

func init() {
	scenarios = append(scenarios,
		scenario{"feed", "how fast a change feed catches up", (*trial).feed, false, true},
		scenario{"feed-cost", "a change feed's lag and its cost to writes, and the lag of etcd's Watch", (*trial).feedCost, false, true})
}

func (t *trial) feed(ctx context.Context) error {
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	db := t.ebb().client
	from, err := db.Now(ctx)
	if err != nil {
		return err
	}
	run := t.checked.Start(ctx, offered(onlyWrites, 50_000), "writing")
	_ = traffic.Sleep(ctx, 8*t.step)
	run.Stop()
	if err := t.feedCatchUp(ctx, "scattered writes", from); err != nil {
		return err
	}
	if from, err = db.Now(ctx); err == nil {
		err = t.load(ctx)
	}
	if err != nil {
		return err
	}
	rewind, err := db.Rewind(ctx, client.RewindPlan{Spans: everyKey, To: from, NotCounters: everyKey})
	if err != nil {
		return err
	}
	return t.feedCatchUp(ctx, "a rewind", rewind.At-1)
}

func (t *trial) feedCost(ctx context.Context) error {
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	return errors.Join(t.feedBesideWrites(ctx, 20_000), t.feedBesideWrites(ctx, 50_000), t.watchLag(ctx))
}

// feedBesideWrites takes turns, under the same writes, without a feed and with feeds of every key.
func (t *trial) feedBesideWrites(ctx context.Context, rate float64) error {
	phases := []*struct {
		name     string
		interval time.Duration
		lag      latency.Stats
		cores    float64
	}{{name: "no feed"}, {name: "a poll every 100 ms", interval: 100 * time.Millisecond}, {name: "a poll every 25 ms", interval: 25 * time.Millisecond}}
	run := t.checked.Start(ctx, offered(onlyWrites, rate), "warming")
	defer run.Stop()
	_ = traffic.Sleep(ctx, t.step)
	for _, phase := range slices.Repeat(phases, feedRounds) {
		following, stop := context.WithCancel(ctx)
		var follower errgroup.Group
		if phase.interval > 0 {
			follower.Go(func() error { return t.followFeed(following, phase.interval, &phase.lag) })
		}
		run.SetPhase(phase.name)
		used, err := t.cpuDuring(ctx, t.step)
		phase.cores += used / (feedRounds * t.step).Seconds()
		stop()
		if err := errors.Join(err, follower.Wait()); err != nil {
			return err
		}
	}
	log := run.Stop()
	for _, phase := range phases {
		name := fmt.Sprintf("%.0f writes/s, %s: ", rate, phase.name)
		t.report(name+"p50, ms", log.Phase(phase.name).Writes.Millis(50))
		t.report(name+"p99, ms", log.Phase(phase.name).Writes.Millis(99))
		if t.report(name+"the nodes' cores", phase.cores); phase.interval > 0 {
			t.report(name+"the watermark's lag at p99, ms", phase.lag.Reads.Millis(99))
		}
	}
	return nil
}

// followFeed records how old each watermark has become by the time that the next arrives.
func (t *trial) followFeed(ctx context.Context, interval time.Duration, lag *latency.Stats) error {
	var last client.Timestamp
	for event, err := range t.ebb().client.Feed(ctx, everyKey, client.FeedOptions{Interval: interval}) {
		if err != nil && ctx.Err() == nil {
			return err
		}
		if event.Kind == client.FeedResolved {
			if last != 0 {
				lag.Record(latency.Sample{Took: time.Since(last.Time())})
			}
			last = event.At
		}
	}
	return nil
}

// watchLag times light traffic from its commits to their arrival in etcd's client.
func (t *trial) watchLag(ctx context.Context) error {
	kv, err := clientv3.New(clientv3.Config{Endpoints: t.cluster.Endpoints()})
	if err != nil {
		return err
	}
	defer kv.Close()
	defer t.checked.Start(ctx, offered(onlyWrites, 1000), "watched").Stop()
	watching, stop := context.WithTimeout(ctx, t.step)
	defer stop()
	var lag latency.Stats
	for resp := range kv.Watch(watching, "", clientv3.WithPrefix()) {
		if resp.Err() != nil && watching.Err() == nil {
			return resp.Err()
		}
		for _, event := range resp.Events {
			lag.Record(latency.Sample{Took: time.Since(time.UnixMicro(event.Kv.ModRevision))})
		}
	}
	t.report("Watch at 1,000 writes/s: an event's lag at p50, ms", lag.Reads.Millis(50))
	t.report("Watch at 1,000 writes/s: an event's lag at p99, ms", lag.Reads.Millis(99))
	return nil
}

// feedCatchUp times feeds of the changes since a time, and checks their number against the activity chart's.
func (t *trial) feedCatchUp(ctx context.Context, what string, from client.Timestamp) error {
	db := t.ebb().client
	activity, err := db.Activity(ctx, everyKey, client.ActivityOptions{From: from})
	if err != nil {
		return err
	}
	var want uint64
	for _, line := range activity.Tags {
		want += line.Total
	}
	for _, consumers := range []int{1, 4} {
		var changes atomic.Uint64
		var all errgroup.Group
		began := time.Now()
		for index := range consumers {
			all.Go(func() error {
				for event, err := range db.Feed(ctx, everyKey, client.FeedOptions{From: from, Until: activity.To, Partition: client.FeedPartition{Index: index, Count: consumers}}) {
					if changes.Add(uint64(len(event.Writes))); err != nil {
						return err
					}
				}
				return nil
			})
		}
		if err := all.Wait(); err != nil || changes.Load() != want {
			return errors.Join(err, fmt.Errorf("%d consumers got %d changes of %d", consumers, changes.Load(), want))
		}
		t.report(fmt.Sprintf("Feed of %s, consumers %d: changes/s", what, consumers), float64(want)/time.Since(began).Seconds())
	}
	began := time.Now()
	err = exec.CommandContext(ctx, t.system.binary, "feed", "--all", "--json", "--from", from.String(), "--until", activity.To.String(),
		"--endpoints", strings.Join(t.cluster.Endpoints(), ",")).Run()
	t.report(fmt.Sprintf("Feed of %s, ebb feed --json: changes/s", what), float64(want)/time.Since(began).Seconds())
	return err
}
