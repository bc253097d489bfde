package ask

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Follower reads a change feed, and records what it is told in the model's terms.
type Follower struct {
	*eager.Feed
	Client *client.Client
	// ClientSpans are the feed's spans in the store, and Name gives the model's name for a key there.
	ClientSpans []client.Span
	Name        func(key []byte) string
}

// Resume returns a partition's events after the last one recorded. It goes by that cursor's text, as a new process would.
func (f *Follower) Resume(ctx context.Context, partition int, opts client.FeedOptions) iter.Seq2[client.FeedEvent, error] {
	opts.From, opts.Partition = client.Timestamp(f.From), client.FeedPartition{Index: partition, Count: len(f.Partitions), ByKey: f.ByKey}
	if events := f.Partitions[partition]; len(events) > 0 {
		if err := opts.Cursor.UnmarshalText([]byte(events[len(events)-1].Cursor)); err != nil {
			return func(yield func(client.FeedEvent, error) bool) { yield(client.FeedEvent{}, err) }
		}
	}
	return f.Client.Feed(ctx, f.ClientSpans, opts)
}

// Record adds events to a partition, for as long as more says so after each.
func (f *Follower) Record(partition int, events iter.Seq2[client.FeedEvent, error], more func(client.FeedEvent) bool) error {
	for e, err := range events {
		if err != nil {
			return err
		}
		if e.Kind == client.FeedErased { // none of the model's keys is ever erased
			continue
		}
		event := eager.FeedEvent{At: int64(e.At), Cursor: e.Cursor.String(), Rewind: e.Rewind, More: e.More}
		for _, w := range e.Writes {
			event.Writes = append(event.Writes, eager.FeedWrite{Key: f.Name(w.Key), Before: Version(w.Before), After: Version(w.After)})
		}
		if f.Partitions[partition] = append(f.Partitions[partition], event); !more(e) {
			break
		}
	}
	return nil
}

// Scan records the feed's rows as of a timestamp, if the store gives them.
func (f *Follower) Scan(ctx context.Context, at int64) {
	rows := map[string]string{}
	for row, err := range f.Client.Scan(ctx, f.ClientSpans, client.ScanOptions{At: client.Timestamp(at)}).All() {
		if err != nil {
			return
		}
		rows[f.Name(row.Key)] = string(row.Value)
	}
	if f.Scans == nil {
		f.Scans = map[int64]map[string]string{}
	}
	f.Scans[at] = rows
}
