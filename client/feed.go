package client

import (
	"cmp"
	"context"
	"iter"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/feed"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// DefaultFeedInterval is how often a feed that has caught up looks for changes.
const DefaultFeedInterval = feed.DefaultInterval

// MaxFeedPartitions bounds the consumers that share a feed.
const MaxFeedPartitions = keys.MaxPartitions

// FeedCursor is a place in a cluster's changes, from which a feed can be resumed. Store it as text.
// The zero cursor is no place, and its text is empty.
type FeedCursor struct{ cursor feed.Cursor }

// ParseFeedCursor reads a cursor's text. One that has been cut short or altered is ErrInvalid.
func ParseFeedCursor(text string) (FeedCursor, error) {
	if text == "" {
		return FeedCursor{}, nil
	}
	cursor, err := feed.ParseCursor(text)
	return FeedCursor{cursor}, failure(context.Background(), err)
}

// IsZero reports whether c is the zero cursor.
func (c FeedCursor) IsZero() bool { return c == FeedCursor{} }

// ForAnyKeys returns the cursor as if it came from a feed of all keys and all partitions. A feed of other
// keys then accepts it, and lists none of their earlier changes.
func (c FeedCursor) ForAnyKeys() FeedCursor {
	if !c.IsZero() {
		c.cursor.Scope = feed.AnyScope()
	}
	return c
}

// Resolved returns the latest timestamp whose changes all come before the cursor.
func (c FeedCursor) Resolved() Timestamp { return Timestamp(max(c.cursor.Resolved(), 0)) }

// Compare returns -1, 0 or 1 as c is before, at or after another cursor of the same cluster.
func (c FeedCursor) Compare(other FeedCursor) int { return c.cursor.Compare(other.cursor.Position) }

func (c FeedCursor) String() string {
	text, _ := c.AppendText(nil)
	return string(text)
}

// AppendText appends the cursor's text, which has only letters, digits, '-' and '_'.
func (c FeedCursor) AppendText(dst []byte) ([]byte, error) {
	if c.IsZero() {
		return dst, nil
	}
	return c.cursor.Append(dst), nil
}

// MarshalText returns the cursor's text.
func (c FeedCursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText is ParseFeedCursor.
func (c *FeedCursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseFeedCursor(string(text))
	return err
}

// FeedEventKind says what a FeedEvent is.
type FeedEventKind int

// The kinds of event.
const (
	// FeedTransaction is the writes of a committed transaction.
	FeedTransaction FeedEventKind = iota
	// FeedRewind is the changes that a rewind or an undo made.
	FeedRewind
	// FeedResolved is a watermark: every change at or below its timestamp has been listed.
	FeedResolved
	// FeedErased says that some spans have been erased, so the consumer should drop its copy of them. It may be repeated.
	FeedErased
)

func (k FeedEventKind) String() string { return name(k, "transaction", "rewind", "resolved", "erased") }

// FeedEvent is one item of a change feed.
type FeedEvent struct {
	Kind FeedEventKind
	// At is when the transaction or rewind committed, or the watermark.
	At Timestamp
	// Cursor resumes the feed just after this event.
	Cursor FeedCursor
	// Writes has the keys written within the feed's spans, in order. Only Key, Before and After are set.
	// A deleted span is listed as the keys that it held.
	Writes []Change
	// NoBefore says that FeedOptions.NoBefore has left each Before zero, which does not mean that the key was absent.
	NoBefore bool
	// More says that the next event has more writes of the same transaction or rewind. A rewind is
	// divided at about every 1 MiB, and a transaction only past 64 MiB. Each write counts for
	// its key, both values and 512 bytes. If the last part's keys have been erased, it has only Kind, At, Cursor and Rewind.
	More bool

	// Transaction names a transaction for RewindPlan.Only. A batch of unrelated writes, as from an import, has none.
	Transaction TransactionID
	// Total is how many keys the transaction wrote, within the feed or not. It is 0 if that is not known.
	Total uint64

	// Rewind is a rewind's id, and RewoundTo the time that it went back to.
	Rewind    uint64
	RewoundTo Timestamp

	// Erased is the spans of a FeedErased.
	Erased []Span
}

// FeedPartition is one consumer's share of a feed. The zero value is the whole feed.
type FeedPartition struct {
	// Index counts from 0. The partitions of one Count and ByKey together list every change once.
	Index, Count int
	// ByKey gives each key to one partition, which sees all its changes in order, and only its own part of a transaction.
	// Otherwise each transaction goes whole to one partition, and a key's changes may go to several.
	ByKey bool
}

func (p FeedPartition) wire() (*pb.Partition, error) {
	if p == (FeedPartition{}) {
		return nil, nil
	}
	if p.Index < 0 || p.Index >= p.Count || p.Count > MaxFeedPartitions {
		return nil, errorf(ErrInvalid, "there is no partition %d among %d: they are numbered from 0, and there may be %d", p.Index, p.Count, MaxFeedPartitions)
	}
	return &pb.Partition{Index: uint32(p.Index), Count: uint32(p.Count), ByKey: p.ByKey}, nil
}

// FeedOptions says where a feed starts and ends. The zero value follows the changes from now on.
type FeedOptions struct {
	// From starts the feed with the changes after a timestamp. Cursor, if it is set, is used instead.
	From   Timestamp
	Cursor FeedCursor
	// Until, if set, ends the feed with the watermark at that timestamp. It may be in the future, or AsOfNow.
	Until     Timestamp
	Partition FeedPartition
	// NoBefore leaves out what each key held before. That spares the nodes about one read of the disk for each write.
	NoBefore bool
	// Interval replaces DefaultFeedInterval.
	Interval time.Duration
	// WindowBytes, if positive, replaces the 32 MiB of changes that the feed aims to read at a time. It may hold twice that.
	WindowBytes int
	// Stalled, if set, is told each time that the feed goes on waiting for ranges that did not answer in time.
	Stalled func(error)
}

// Feed lists every committed change to spans once, in timestamp order and in whole transactions. A scan as of
// the start, with the events up to any watermark applied to it, equals a scan as of that watermark.
//
// It ends after Until, or with an error. Once it has yielded an event it waits out any outage, until ctx ends.
// It holds no history: if it falls out of the retention window, the error is ErrTooOld. A named feed does: see AddFeed.
func (c *Client) Feed(ctx context.Context, spans []Span, opts FeedOptions) iter.Seq2[FeedEvent, error] {
	return func(yield func(FeedEvent, error) bool) {
		cfg, cluster, err := c.feedConfig(ctx, spans, opts)
		if err != nil {
			yield(FeedEvent{}, failure(ctx, err))
			return
		}
		started, origin := false, feed.Cursor{Cluster: cluster, Scope: feed.ScopeOf(cfg.Spans, cfg.Partition)}
		cfg.Retry = func(err error) bool {
			if started && opts.Stalled != nil {
				opts.Stalled(failure(ctx, err))
			}
			return started
		}
		for event, err := range feed.Events(ctx, cfg) {
			if err != nil {
				yield(FeedEvent{}, failure(ctx, err))
				return
			}
			converted := feedEventOf(origin, event)
			if started, converted.NoBefore = true, opts.NoBefore; !yield(converted, nil) {
				return
			}
		}
		if !started && opts.Cursor.IsZero() { // From is Until, and the caller has no cursor yet
			yield(feedEventOf(origin, feed.Event{Position: cfg.Start}), nil)
		}
	}
}

func (c *Client) feedConfig(ctx context.Context, spans []Span, opts FeedOptions) (cfg feed.Config, cluster uint64, err error) {
	cfg = feed.Config{Runtime: c.rt, Router: c.router, Limits: feed.UsualLimits, NoPrevious: opts.NoBefore, Interval: cmp.Or(opts.Interval, DefaultFeedInterval)}
	if c.rt != sched.Real {
		cfg.Limits = feed.SmallLimits
	} else if opts.WindowBytes > 0 {
		cfg.Limits.Window = min(opts.WindowBytes, math.MaxInt/4) // the reader doubles it
	}
	if opts.Interval < 0 || opts.From.wire() < 0 || opts.Until.wire() < 0 {
		return cfg, 0, errorf(ErrInvalid, "a feed's start, end or interval is negative")
	}
	if cfg.Spans, err = wireSpans(spans); err != nil {
		return cfg, 0, err
	}
	cfg.Partition, err = opts.Partition.wire()
	if err = cmp.Or(err, keys.CheckSpans(cfg.Spans)); err == nil && !opts.Cursor.IsZero() {
		err = opts.Cursor.cursor.CheckScope(cfg.Spans, cfg.Partition)
	}
	if err != nil {
		return cfg, 0, err
	}
	if cluster = c.router.Directory().Cluster(); cluster == 0 {
		cluster, err = c.ClusterID(ctx)
	}
	if err == nil {
		cfg.Start, err = c.feedStart(ctx, cluster, opts.From, opts.Cursor)
	}
	if err == nil && opts.Until == AsOfNow {
		opts.Until, err = c.instant(ctx, spans, AsOfNow, Timestamp(cfg.Start.At))
	}
	if cfg.Until = int64(opts.Until); err == nil && cfg.Until != 0 && cfg.Until < cfg.Start.At {
		err = errorf(ErrInvalid, "the feed starts at %d, after its end at %d", cfg.Start.At, cfg.Until)
	}
	return cfg, cluster, err
}

func (c *Client) feedStart(ctx context.Context, cluster uint64, from Timestamp, cursor FeedCursor) (_ feed.Position, err error) {
	if !cursor.IsZero() {
		return cursor.cursor.Position, cursor.cursor.CheckCluster(cluster)
	}
	if from.wire() == 0 {
		from, err = c.Now(ctx)
	}
	return feed.Watermark(int64(from)), err
}

// feedEventOf converts an event, given any cursor of its feed.
func feedEventOf(cursor feed.Cursor, e feed.Event) FeedEvent {
	cursor.Position = e.Position
	event := FeedEvent{Kind: FeedResolved, At: Timestamp(e.At), Cursor: FeedCursor{cursor}, More: e.InsideCommit()}
	switch {
	case len(e.Erased) > 0:
		event.Kind, event.Erased, event.More = FeedErased, spansOf(e.Erased), false
	case e.IsWatermark(), len(e.Writes) > 0:
	case e.Client == 0 && e.Sequence != 0: // see pb.CommitKeyOf
		event.Kind, event.Rewind = FeedRewind, e.Sequence
	default:
		event.Kind = FeedTransaction
	}
	if len(e.Writes) == 0 {
		return event
	}
	event.Writes = each(e.Writes, func(v *pb.KeyVersion) Change {
		return Change{Key: v.Key, Before: versionOf(v.Previous.Version()), After: versionOf(v.Version())}
	})
	first := e.Writes[0]
	if event.Rewind = pb.RewindOfTag(first.Tag); event.Rewind != 0 {
		event.Kind, event.RewoundTo = FeedRewind, Timestamp(first.RewoundTo)
	} else if event.Kind = FeedTransaction; !first.Alone {
		event.Transaction, event.Total = TransactionID{event.At, chain.TxnOf(e.At, e.Client, e.Sequence)}, first.Count
	}
	return event
}
