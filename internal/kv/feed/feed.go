// Package feed lists the changes to some keys in the order of their timestamps, for Client.Feed and for etcd's Watch.
//
// It polls. Each round reads the versions in a window of time (A, B] from every range, sorts them, and groups them
// by the transaction or rewind that made them. The read is an ordinary one as of B, so it waits for the transactions
// that could still commit at or below B, and is never partial. B is therefore a watermark, and the next window starts there.
//
// The nodes keep nothing for a feed, and a position names no range. Splits, moves and failovers need no handling here.
//
// window.go reads one window in bounded memory. A commit that is too large for a window is streamed in key order instead.
package feed

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// DefaultInterval is how often a feed that has caught up looks for changes.
const DefaultInterval = 100 * time.Millisecond

// retryPause follows a read that has failed for lack of an answer.
const retryPause = 200 * time.Millisecond

// Limits are sizes in bytes, as Size counts them.
type Limits struct {
	// Window is what a window aims to hold. It may hold twice as much while it is read.
	// With less than the usual, a commit that is too large for a window is read a page at a time.
	Window int
	// A transaction or a rewind is divided into events of about these sizes.
	Transaction, Rewind int
}

var (
	// UsualLimits keep whole every transaction but one that replaces or deletes far more than a transaction may write.
	UsualLimits = Limits{Window: 32 << 20, Transaction: 64 << 20, Rewind: 1 << 20}
	// SmallLimits make the few keys of a simulation take every path.
	SmallLimits = Limits{Window: 12 * versionBytes, Transaction: 6 * versionBytes, Rewind: 2 * versionBytes}
)

// versionBytes is about the memory that a version and the one before it take, besides their key and values.
const versionBytes = 512

// Size returns what a version counts for in Limits.
func Size(v *pb.KeyVersion) int { return SizeOf(v.Key, v.Value, v.Previous.GetValue()) }

// SizeOf is Size for a version's key, its value and the value before it.
func SizeOf(key, value, previous []byte) int {
	return versionBytes + len(key) + len(value) + len(previous)
}

// NodeLimits are for a feed that a node runs. They are less than a program's, since a node runs many.
var NodeLimits = Limits{Window: 4 << 20, Transaction: 1 << 20, Rewind: 1 << 20}

type onNodeKey struct{}

// OnNode returns a context in which Events has NodeLimits, whatever its Config says.
func OnNode(ctx context.Context) context.Context { return context.WithValue(ctx, onNodeKey{}, true) }

// Router is the part of route.Router that a feed uses.
type Router interface {
	Any(context.Context, *pb.Request) (*pb.Response, error)
	Seen() int64
	PollVersions(context.Context, route.VersionPoll) error
	Versions(ctx context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, opts ...route.ReadOptions) iter.Seq2[*pb.PageResult, error]
}

// Config describes a feed.
type Config struct {
	Runtime sched.Runtime
	Router  Router
	Limits  Limits

	Spans     []*pb.Span
	Partition *pb.Partition
	// NoPrevious leaves out the version before each, which would cost a read of the disk.
	NoPrevious bool
	// The feed lists what follows Start, up to the timestamp Until. If that is 0, it has no end.
	Start Position
	Until int64
	// Interval is the time from one poll to the next, once the feed has caught up.
	Interval time.Duration
	// Retry, if set, is asked whether to go on after the cluster has not answered in time.
	Retry func(error) bool
}

// Event is a commit, a part of one, or a watermark.
type Event struct {
	// Position is where a feed resumes after this event.
	Position
	// Writes are in key order. A watermark has none, and nor has a commit's last part if its keys have been erased.
	Writes []*pb.KeyVersion
	// Erased, if set, makes the event a notice that those keys have been erased. It does not move the position, and may be repeated.
	Erased []*pb.Span
}

// errStopped says that the consumer wants no more events.
var errStopped = errors.New("the consumer has stopped")

// Events yields a feed's events. It ends without an error only after the watermark at Until.
func Events(ctx context.Context, cfg Config) iter.Seq2[Event, error] {
	if ctx.Value(onNodeKey{}) != nil {
		cfg.Limits = NodeLimits
	}
	return func(yield func(Event, error) bool) {
		r := &reader{Config: cfg, yield: yield, position: cfg.Start}
		for {
			err := r.follow(ctx)
			if err == nil || errors.Is(err, errStopped) {
				return
			}
			if !mayPass(err) || ctx.Err() != nil || r.Retry == nil || !r.Retry(err) || !sched.Sleep(ctx, r.Runtime, retryPause) {
				yield(Event{}, err)
				return
			}
		}
	}
}

func mayPass(err error) bool {
	return pb.Is(err, pb.Code_UNAVAILABLE) || pb.Is(err, pb.Code_OVERLOADED) || pb.Is(err, pb.Code_FUTURE)
}

// reader is one run of Events.
type reader struct {
	Config
	yield func(Event, error) bool
	// position is that of the last event yielded.
	position Position
	// pending has the writes of the next event so far, and pendingBytes their size.
	pending      []*pb.KeyVersion
	pendingBytes int
	// told is the keys that the consumer has been told are erased. A replica that has yet to hear of that may still list them.
	told []*pb.Span
}

// follow yields the events after the reader's position. It reads each window while the consumer works on the one before.
func (r *reader) follow(ctx context.Context) error {
	ctx, cancel := r.Runtime.WithCancel(ctx)
	ahead := sched.NewGroup(r.Runtime)
	defer ahead.Wait()
	defer cancel()

	r.pending, r.pendingBytes = nil, 0
	if r.position.InsideCommit() {
		if err := r.stream(ctx, r.position.CommitKey); err != nil {
			return err
		}
	}
	windows := newWindows(r.Config)
	next, err := windows.read(ctx, r.position)
	for err == nil {
		w := next
		last := w.large == nil && w.through == r.Until
		if w.large == nil && !last {
			ahead.Go(func() { next, err = windows.read(ctx, w.end()) })
		}
		if err := r.deliver(w); err != nil || last {
			return err
		}
		if ahead.Wait(); w.large != nil {
			if err = r.stream(ctx, *w.large); err == nil {
				next, err = windows.read(ctx, r.position)
			}
		}
	}
	return err
}

// tell yields a notice of those erased keys that the consumer has not been told of.
func (r *reader) tell(erased []*pb.Span) error {
	if news := keys.Subtract(erased, r.told); len(news) > 0 {
		if r.told = keys.Union(r.told, news); !r.yield(Event{Position: r.position, Erased: news}, nil) {
			return errStopped
		}
	}
	return nil
}

func (r *reader) deliver(w *window) error {
	if err := r.tell(w.erased.Spans()); err != nil {
		return err
	}
	for i, c := range w.changes {
		if err := r.add(c.version); err != nil {
			return err
		}
		if i+1 == len(w.changes) || w.changes[i+1].commit != c.commit {
			if err := r.end(c.commit); err != nil {
				return err
			}
		}
	}
	return r.resolve(w.through)
}

// stream yields the commit that follows the reader's position, or the rest of it, without holding it all.
func (r *reader) stream(ctx context.Context, commit pb.CommitKey) error {
	spans, lastAtItsTime := r.Spans, true
	if r.position.InsideCommit() {
		// The keys that are skipped may have a later commit with the same timestamp.
		spans, lastAtItsTime = keys.Clip(spans, &pb.Span{Start: keys.Next([]byte(r.position.Key))}), false
	}
	var erased route.Erased
	if len(spans) > 0 {
		q := &pb.VersionsQuery{From: commit.At - 1, Previous: !r.NoPrevious, Partition: r.Partition}
		for page, err := range r.Router.Versions(route.WithErased(ctx, &erased), spans, commit.At, q, route.ReadOptions{Narrow: r.Limits.Window < UsualLimits.Window}) {
			for _, v := range page.GetKeyVersions().GetVersions() {
				if order := v.Commit().Compare(commit); order > 0 {
					lastAtItsTime = false
				} else if order == 0 && err == nil {
					err = r.add(v)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	if err := r.end(commit); err != nil {
		return err
	}
	if err := r.tell(erased.Spans()); err != nil { // a consumer may stop at the next watermark
		return err
	}
	if lastAtItsTime {
		return r.resolve(commit.At) // which spares the next window another pass over the commit
	}
	return nil
}

// add puts a write in the next event. If that is full, it is first yielded as a part of its commit. So where a commit
// is divided depends only on its writes, and a feed that is resumed divides it in the same places.
func (r *reader) add(v *pb.KeyVersion) error {
	if keys.Has(r.told, v.Key) {
		return nil
	}
	if r.pendingBytes >= r.Limits.Transaction || r.pendingBytes >= r.Limits.Rewind && pb.RewindOfTag(v.Tag) != 0 {
		if err := r.emit(Position{v.Commit(), string(r.pending[len(r.pending)-1].Key)}); err != nil {
			return err
		}
	}
	r.pending, r.pendingBytes = append(r.pending, v), r.pendingBytes+Size(v)
	return nil
}

// end yields a commit's last part. If all its keys have been erased, only a consumer that has had an earlier part needs it.
func (r *reader) end(commit pb.CommitKey) error {
	if len(r.pending) == 0 && !r.position.InsideCommit() {
		r.position = Position{CommitKey: commit}
		return nil
	}
	return r.emit(Position{CommitKey: commit})
}

// resolve yields a watermark, unless the reader is already there or further.
func (r *reader) resolve(at int64) error {
	if watermark := Watermark(at); r.position.Compare(watermark) < 0 {
		return r.emit(watermark)
	}
	return nil
}

func (r *reader) emit(position Position) error {
	event := Event{Position: position, Writes: r.pending}
	if r.position, r.pending, r.pendingBytes = position, nil, 0; !r.yield(event, nil) {
		return errStopped
	}
	return nil
}
