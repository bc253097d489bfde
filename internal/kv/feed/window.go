package feed

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// firstWidth is the width of a feed's first window, in microseconds.
	firstWidth = int64(time.Second / time.Microsecond)
	// mostGrowth is how much wider a window may be than the one before. A quiet day is crossed in six windows.
	mostGrowth = 10
)

// change is a version, with its place in the feed's order.
type change struct {
	commit  pb.CommitKey
	version *pb.KeyVersion
}

func compareChanges(a, b change) int {
	if order := a.commit.Compare(b.commit); order != 0 {
		return order
	}
	return bytes.Compare(a.version.Key, b.version.Key)
}

// window is the commits that follow some position, each of them whole.
//
// Ranges answer by key and not by time, so nothing can be yielded until all have answered. If too much arrives, the window
// keeps the earliest commits and asks only for what sorts before the first that it dropped. What it has kept is not read twice.
type window struct {
	limit  int
	erased route.Erased

	mu      sync.Mutex
	changes []change // in order, once the window has been read
	bytes   int
	// The window has every change up to the timestamp through. If it was cut, it may have some just after that too.
	through int64
	// cut is the first commit that was dropped, or nil. large is the same, if that commit is too large for a window.
	cut, large *pb.CommitKey
}

// end returns the position that follows the window.
func (w *window) end() Position {
	if n := len(w.changes); n > 0 && w.changes[n-1].commit.At > w.through {
		return Position{CommitKey: w.changes[n-1].commit}
	}
	return Watermark(w.through)
}

func (w *window) take(versions []*pb.KeyVersion) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range versions {
		// The page may have been asked for before the window was cut.
		if commit := v.Commit(); w.cut == nil || commit.Compare(*w.cut) < 0 {
			w.changes, w.bytes = append(w.changes, change{commit, v}), w.bytes+Size(v)
		}
	}
	if w.bytes > 2*w.limit {
		w.shrink()
	}
}

// shrink drops the commit in which the window reaches its limit, and all later ones.
func (w *window) shrink() {
	slices.SortFunc(w.changes, compareChanges)
	w.bytes = 0
	for first := 0; ; {
		commit, end, size := w.changes[first].commit, first, 0
		for ; end < len(w.changes) && w.changes[end].commit == commit; end++ {
			size += Size(w.changes[end].version)
		}
		if w.bytes+size <= w.limit {
			first, w.bytes = end, w.bytes+size
			continue
		}
		w.changes, w.through = slices.Delete(w.changes, first, len(w.changes)), commit.At-1
		if w.cut, w.large = &commit, nil; size > w.limit/2 {
			w.large = w.cut
		}
		return
	}
}

// windows reads one window after another. It chooses their widths, and the time of each poll.
type windows struct {
	Config
	// width is the most time that the next window covers, in microseconds.
	width int64
	// due is when the next may be read, on the monotonic clock.
	due time.Duration
}

func newWindows(cfg Config) *windows { return &windows{Config: cfg, width: firstWidth} }

// read returns the window that follows a position, which must not be inside a commit.
func (s *windows) read(ctx context.Context, after Position) (*window, error) {
	if wait := s.due - s.Runtime.Mono(); wait > 0 && !sched.Sleep(ctx, s.Runtime, wait) {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the feed was stopped: %v", ctx.Err())
	}
	began, from := s.Runtime.Mono(), after.Resolved()
	// Any timestamp would be a safe end. The newest that a node has reached is one that no range has to wait long for.
	if _, err := s.Router.Any(ctx, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}); err != nil {
		return nil, err
	}
	now := s.Router.Seen()
	at := max(after.At, min(now, from+s.width))
	if s.Until != 0 {
		at = min(at, s.Until)
	}
	w := &window{limit: s.Limits.Window, through: at}
	err := s.Router.PollVersions(route.WithErased(ctx, &w.erased), route.VersionPoll{Spans: s.Spans, Take: w.take, Query: func() (int64, *pb.VersionsQuery) {
		q := &pb.VersionsQuery{From: from, Previous: !s.NoPrevious, Partition: s.Partition}
		if !after.IsWatermark() {
			q.After = after.ID()
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.cut == nil {
			return at, q
		}
		q.Before = w.cut.ID()
		return w.cut.At, q
	}})
	if err != nil {
		other := s.otherEnd(from, at, pb.AsError(err))
		if other <= from {
			return nil, err
		}
		s.width = other - from
		return s.read(ctx, after)
	}
	slices.SortFunc(w.changes, compareChanges)
	if w.through >= now {
		s.due = began + s.Interval
	}
	// A feed that keeps up reads short windows, which say nothing against a wider one.
	if growth := min(float64(w.limit)/float64(w.bytes+1), mostGrowth); w.through < now || growth < 1 {
		s.width = max(1, int64(float64(w.through-from+1)*growth))
	}
	return w, nil
}

// otherEnd returns an end that may do for a window that has been refused. If there is none, that is no later than from.
func (s *windows) otherEnd(from, at int64, refusal *pb.Error) int64 {
	switch {
	case refusal.InGap: // what comes before the gap can still be listed
		return from + (at-from)/2
	case refusal.RestoredTo != 0 && from == refusal.RestoredTo && (s.Until == 0 || s.Until >= refusal.Earliest):
		return refusal.Earliest // the cluster's history goes on there
	}
	return refusal.RestoredTo
}
