package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// followFeeds adds to a group a client that follows one change feed after another, until a true time.
func (c *cluster) followFeeds(clients *sched.Group, until time.Duration) {
	a := c.newActor()
	a.timeout = time.Second
	clients.Go(func() {
		for c.world.Now() < until {
			from := pick(c.world, a.timestamp(), a.witness.clock-c.record.Retention/2)
			f := a.newFeedFollower(a.spans(), from, pick(c.world, 1, 1, 1, 2))
			if c.world.OneIn(3) {
				f.addName()
			}
			f.follow(min(until, c.world.Now()+c.world.Spread(100*time.Millisecond, 5*time.Second)))
		}
	})
}

// feedFollower consumes every partition of a feed in turn. It keeps stopping, and resuming from a cursor.
type feedFollower struct {
	*actor
	ask.Follower
	call *check.Feed
	// saved counts each partition's events up to the last cursor that the store is known to have saved.
	saved []int
}

func (a *actor) newFeedFollower(spans []check.Span, from int64, partitions int) *feedFollower {
	call := &check.Feed{Feed: eager.Feed{Spans: spans, From: from, Partitions: make([][]eager.FeedEvent, partitions), ByKey: partitions > 1 && a.world.OneIn(2)}}
	a.begin(&call.Call)
	a.record.Feeds = append(a.record.Feeds, call)
	follower := ask.Follower{Feed: &call.Feed, Client: a.client, ClientSpans: spansOf(spans), Name: func(key []byte) string { return string(key) }}
	return &feedFollower{a, follower, call, make([]int, partitions)}
}

// addName makes the feed a named one, unless that fails. Its pin shows the end of the run that it is to be removed.
func (f *feedFollower) addName() {
	ctx, cancel := f.context()
	defer cancel()
	settings := client.FeedSettings{Name: f.call.Name, Spans: f.ClientSpans, Partitions: len(f.Partitions), ByKey: f.ByKey}
	_, err := f.client.AddFeed(ctx, settings, client.Timestamp(f.From))
	f.call.Named = err == nil
}

// follow goes on until a true time, or until the feed is refused. It scans the feed's keys as of its start and its end.
func (f *feedFollower) follow(until time.Duration) {
	f.scanAsOf(f.From)
	var err error
	for f.world.Now() < until && (err == nil || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome)) {
		ctx, cancel := f.process.WithTimeout(context.Background(), until-f.world.Now())
		err = f.consumeSome(ctx, f.world.Rand.IntN(len(f.Partitions)))
		cancel()
		f.process.Sleep(f.world.Spread(100*time.Microsecond, 100*time.Millisecond))
	}
	f.finish(&f.call.Call, err)
	f.scanAsOf(f.Resolved())
	f.Tally(f.counts)
	if f.call.Named {
		ctx, cancel := f.context()
		defer cancel()
		_ = f.client.RemoveFeed(ctx, f.call.Name) // it may fail, like any call
	}
}

func (f *feedFollower) scanAsOf(at int64) {
	ctx, cancel := f.context()
	defer cancel()
	f.Scan(ctx, at)
}

// consumeSome is one incarnation of a partition's consumer, which may end after any event.
func (f *feedFollower) consumeSome(ctx context.Context, partition int) error {
	opts, odds := client.FeedOptions{Interval: pick(f.world, 5*time.Millisecond, 30*time.Millisecond, 0, 0)}, pick(f.world, 3, 30, 300)
	if !f.call.Named {
		return f.Record(partition, f.Resume(ctx, partition, opts), func(e client.FeedEvent) bool {
			return !f.world.OneIn(odds) && (!e.More || f.world.OneIn(2))
		})
	}
	consumer, err := f.client.OpenFeed(ctx, f.call.Name, partition)
	if err != nil {
		return err
	}
	// The events after the saved cursor will come again.
	cursor, events := consumer.Feed.Cursors[partition], f.Partitions[partition]
	kept := 1 + slices.IndexFunc(events, func(e eager.FeedEvent) bool { return e.Cursor == cursor.String() })
	if kept < f.saved[partition] {
		f.fail("lost cursor", "%v had saved %+v, and was reopened at %d", f.call, events[f.saved[partition]-1], cursor.Resolved())
	}
	f.Partitions[partition] = events[:kept]
	return f.Record(partition, consumer.Events(ctx, opts), func(e client.FeedEvent) bool {
		if f.world.OneIn(8) && consumer.Save(ctx, e.Cursor) == nil {
			f.saved[partition] = len(f.Partitions[partition])
			f.counts["feed: cursors saved"]++
		}
		return !f.world.OneIn(odds)
	})
}
