package traffic

import (
	"context"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// feedFollowers is how many change feeds are followed at a time.
const feedFollowers = 2

// followFeed follows the changes as they commit, for a second or two. It keeps stopping, and resuming from a cursor.
func (w *worker) followFeed() {
	op := w.newOp(record.Feed, w.Space.All())
	start := w.ago(w.upTo(time.Second))
	if op.Since = max(start.at, w.round.Start); op.Since == start.at {
		op.Born = start.born
	}
	partitions := 1 + w.rand.IntN(2)
	f := w.newFollower(op, partitions)
	_ = w.callWithin(4*time.Second, op, func(ctx context.Context, op *record.Op) error { // the record has the error
		f.Scan(ctx, f.From)
		for until := w.Clock() + w.upTo(2*time.Second); w.Clock() < until; {
			partition := w.rand.IntN(partitions)
			events := f.Resume(ctx, partition, client.FeedOptions{Interval: 50 * time.Millisecond})
			if err := f.Record(partition, events, func(client.FeedEvent) bool { return !w.oneIn(100) && w.Clock() < until }); err != nil {
				return err
			}
		}
		f.Scan(ctx, f.Resolved())
		return nil
	})
}

// readFeed reads the whole round's changes to the pinned keys, after whatever has happened to their ranges.
func (t *Traffic) readFeed(ctx context.Context) error {
	w := t.inspectors[0]
	_, err := w.insistOn(ctx, func() *record.Op { return w.newOp(record.Feed, t.Space.pinned()) }, func(ctx context.Context, op *record.Op) error {
		op.Since, op.Pinned = t.round.Start, true
		f := w.newFollower(op, 1)
		f.Scan(ctx, f.From)
		err := f.Record(0, f.Resume(ctx, 0, client.FeedOptions{Until: timestamp(t.round.End)}), func(client.FeedEvent) bool { return true })
		if err == nil {
			f.Scan(ctx, int64(t.round.End))
		}
		return err
	})
	return err
}

func (w *worker) newFollower(op *record.Op, partitions int) *ask.Follower {
	op.Feed = &eager.Feed{
		Spans: convert(op.Spans, record.Span.Named), From: int64(op.Since), Partitions: make([][]eager.FeedEvent, partitions), ByKey: partitions > 1 && w.oneIn(2),
	}
	name := func(key []byte) string { return strings.TrimPrefix(string(key), w.Space.Prefix) }
	return &ask.Follower{Feed: op.Feed, Client: w.native.Client, ClientSpans: w.Space.spans(op.Spans...), Name: name}
}
