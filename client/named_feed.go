package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

// DefaultFeedMaxLag is how far a named feed may fall behind before it stops holding history.
const DefaultFeedMaxLag = 7 * 24 * time.Hour

// WholeFeed is the partition to open of a feed that is not divided.
const WholeFeed = -1

// feedSaveEvery is how often a consumer should save its cursor.
const feedSaveEvery = time.Second

// FeedSettings describes a named feed.
type FeedSettings struct {
	Name  string
	Spans []Span
	// Partitions is how many consumers share it, and 0 means one. ByKey is as in FeedPartition.
	Partitions int
	ByKey      bool
	// MaxLag replaces DefaultFeedMaxLag.
	MaxLag time.Duration
}

// NamedFeed is a change feed whose cursors the cluster keeps, together with the history that they have yet to pass.
type NamedFeed struct {
	FeedSettings
	Owner string
	// Cursors has the last one saved for each partition.
	Cursors []FeedCursor
	// Every partition has consumed the changes up to Resolved. Lag is how long ago that was.
	Resolved Timestamp
	Lag      time.Duration
}

func namedFeedsOf(list *pb.FeedList) []NamedFeed {
	return each(list.GetFeeds(), func(f *pb.Feed) NamedFeed {
		cursors := make([]FeedCursor, len(f.Partitions))
		for i, p := range f.Partitions {
			if cursor, err := feed.ParseCursor(p.Cursor); err == nil { // OpenFeed, which relies on one, checks it
				cursor.Scope = feed.ScopeOf(f.Spans, feed.PartitionOf(f, uint32(i)))
				cursors[i] = FeedCursor{cursor}
			}
		}
		return NamedFeed{
			FeedSettings: FeedSettings{f.Name, spansOf(f.Spans), len(f.Partitions), f.ByKey, micros(f.MaxLag)},
			Owner:        f.Owner, Resolved: Timestamp(f.Resolved), Lag: micros(max(list.At-f.Resolved, 0)),
			Cursors: cursors,
		}
	})
}

// AddFeed adds a named feed of the changes after a timestamp, or from now on if that is 0.
//
// If the feed exists with the same settings, it is returned as it is, so a service may call this each time that it starts.
// If its settings differ, or it is not at a timestamp that was given, the error is ErrConflict.
func (c *Client) AddFeed(ctx context.Context, s FeedSettings, from Timestamp) (NamedFeed, error) {
	partition := FeedPartition{Count: cmp.Or(s.Partitions, 1)}
	cfg, cluster, err := c.feedConfig(ctx, s.Spans, FeedOptions{From: from, Partition: partition})
	if err != nil {
		return NamedFeed{}, failure(ctx, err)
	}
	add := &pb.AddFeed{
		Name: s.Name, Spans: cfg.Spans, Cursor: feed.Cursor{Cluster: cluster, Position: cfg.Start}.String(), ExactStart: from.wire() != 0,
		Partitions: cfg.Partition.Count, ByKey: s.ByKey, MaxLag: wireDuration(cmp.Or(s.MaxLag, DefaultFeedMaxLag)),
	}
	return onlyFeed(c.ask(ctx, &pb.Request{Op: &pb.Request_AddFeed{AddFeed: add}}))
}

// onlyFeed returns the feed in the answer to a request about one.
func onlyFeed(resp *pb.Response, err error) (NamedFeed, error) {
	if feeds := namedFeedsOf(resp.GetFeeds()); len(feeds) == 1 {
		return feeds[0], nil
	}
	return NamedFeed{}, cmp.Or[error](err, errorf(nil, "the answer about a feed does not describe it"))
}

// RemoveFeed removes a named feed, and lets the history that it holds expire.
func (c *Client) RemoveFeed(ctx context.Context, name string) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_RemoveFeed{RemoveFeed: &pb.RemoveFeed{Name: name}}})
	return err
}

// Feeds lists the named feeds that the user owns, or whose keys it administers.
func (c *Client) Feeds(ctx context.Context) ([]NamedFeed, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListFeeds{ListFeeds: &pb.ListFeeds{}}})
	return namedFeedsOf(resp.GetFeeds()), err
}

// FeedClaim is the right to save the cursor of one partition of a named feed. It lasts until the partition is opened again.
type FeedClaim struct {
	Name      string
	Partition int
	Consumer  uint64
}

// FeedConsumer reads one partition of a named feed. It is for one goroutine.
type FeedConsumer struct {
	FeedClaim
	// Feed is as it was when it was opened.
	Feed NamedFeed

	client  *Client
	saved   FeedCursor
	savedAt time.Duration
}

// OpenFeed becomes the consumer of a named feed's partition, or of a WholeFeed. Any earlier consumer's next Save
// fails with ErrConflict, so that two do not go on side by side.
func (c *Client) OpenFeed(ctx context.Context, name string, partition int) (*FeedConsumer, error) {
	if partition < WholeFeed || partition >= MaxFeedPartitions {
		return nil, errorf(ErrInvalid, "no feed has a partition %d", partition)
	}
	claim := &pb.ClaimFeed{Name: name, Partition: int32(partition), Consumer: c.rt.Uint64() | 1}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ClaimFeed{ClaimFeed: claim}})
	f, err := onlyFeed(resp, err)
	if err != nil {
		return nil, err
	}
	if partition = max(partition, 0); partition >= len(f.Cursors) || f.Cursors[partition].IsZero() {
		return nil, errorf(ErrInvalid, "the feed %q has a cursor that this client cannot read", name)
	}
	// The answer may be that of another copy of an HTTP call, which chose another number.
	consumer := resp.GetFeeds().Feeds[0].Partitions[partition].Consumer
	return &FeedConsumer{FeedClaim{name, partition, consumer}, f, c, f.Cursors[partition], c.rt.Mono()}, nil
}

// SaveFeed is FeedConsumer.Save for a process that has only the claim.
func (c *Client) SaveFeed(ctx context.Context, claim FeedClaim, cursor FeedCursor) error {
	if claim.Partition < 0 || claim.Partition >= MaxFeedPartitions {
		return errorf(ErrInvalid, "no feed has a partition %d", claim.Partition)
	}
	bare := feed.Cursor{Cluster: cursor.cursor.Cluster, Position: cursor.cursor.Position}
	save := &pb.SaveFeed{Name: claim.Name, Partition: uint32(claim.Partition), Consumer: claim.Consumer, Cursor: bare.String()}
	save.Scope = uint64(cursor.cursor.Scope)
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_SaveFeed{SaveFeed: save}})
	return err
}

// Events is Client.Feed for the consumer's partition, from the last cursor saved. A consumer that also stores
// cursors together with its own results may give a later one in opts. It may not set From or Partition.
func (f *FeedConsumer) Events(ctx context.Context, opts FeedOptions) iter.Seq2[FeedEvent, error] {
	if opts.From != 0 || opts.Partition != (FeedPartition{}) {
		return func(yield func(FeedEvent, error) bool) {
			yield(FeedEvent{}, errorf(ErrInvalid, "a named feed has its own start and partitions"))
		}
	}
	opts.Cursor, opts.Partition = cmp.Or(opts.Cursor, f.saved), FeedPartition{f.Partition, f.Feed.Partitions, f.Feed.ByKey}
	return f.client.Feed(ctx, f.Feed.Spans, opts)
}

// SaveDue reports whether a second has passed since the last Save. Saving after every event would be slow.
func (f *FeedConsumer) SaveDue() bool { return f.client.rt.Mono()-f.savedAt >= feedSaveEvery }

// Save records that the events up to a cursor have been dealt with. The next consumer starts there, so
// it sees again whatever was dealt with and not saved. After ErrUnavailable or ErrUnknownOutcome, it is safe to carry on.
func (f *FeedConsumer) Save(ctx context.Context, cursor FeedCursor) error {
	err := f.client.SaveFeed(ctx, f.FeedClaim, cursor)
	if f.savedAt = f.client.rt.Mono(); err == nil && cursor.Compare(f.saved) > 0 {
		f.saved = cursor
	}
	return err
}
