package etcdapi

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// responseBytes is the size at which a response takes no more revisions, or with fragments, no more events.
	responseBytes = 1 << 20
	// eventBytes is about the memory that an event takes besides its key and values.
	eventBytes = 256
	// progressEvery is how often a quiet watcher that has asked for progress is told its position, in microseconds.
	progressEvery = int64(5 * time.Second / time.Microsecond)
)

// watcher is one watch of a key or a range. One goroutine at a time reads changes for it.
type watcher struct {
	*etcd.WatchCreateRequest
	stream *watchStream
	id     int64
	span   *pb.Span
	ended  atomic.Bool
	// Every event up to position has been queued, and told is the revision in the last response.
	// Only the watcher's reader changes them, with the stream's mutex held.
	position, told int64
}

func (ws *watchStream) newWatcher(req *etcd.WatchCreateRequest) (*watcher, error) {
	if len(req.Key) == 0 {
		req.Key = []byte{0} // the lowest key, as in etcd
	}
	// A client resumes at a revision by itself, so even a watch from now needs the right to read the past.
	q, err := ws.newQuery(req.Key, req.RangeEnd, pb.Grant_HISTORY)
	switch {
	case err != nil:
		return nil, ws.guard.UnlessStale(err)
	case q.void:
		return nil, pb.Errorf(pb.Code_INVALID, "the watcher's range is empty")
	case req.StartRevision < 0:
		return nil, pb.Errorf(pb.Code_TOO_OLD, "the revision is negative")
	}
	// Timestamps start at 1, and nothing is written that early.
	w := &watcher{WatchCreateRequest: req, stream: ws, span: cmp.Or(q.span, keys.Point(req.Key)), position: max(req.StartRevision-1, 1)}
	if req.StartRevision == 0 {
		w.position, err = ws.present(w.span)
	}
	return w, err
}

// present returns a timestamp that follows every write to a span that has been acknowledged, and precedes every one that has yet to begin.
func (ws *watchStream) present(span *pb.Span) (int64, error) {
	ctx, cancel := context.WithTimeout(ws.ctx, defaultTimeout)
	defer cancel()
	// The timekeepers answer even if the span's range is down. Meanwhile the stream's other requests wait.
	patience := probeTimeout
	if ws.keepersFailed {
		patience /= 50
	}
	brief, stop := context.WithTimeout(ctx, patience)
	defer stop()
	now, err := clusterNow(brief, ws.router)
	if ws.keepersFailed = err != nil; err == nil {
		return now, nil
	}
	spans := []*pb.Span{span}
	at, err := ws.router.Instant(ctx, spans, false)
	if err != nil {
		return 0, err
	}
	// That is the highest of the leaders' clocks. A read as of it moves the others there.
	query := func() (int64, *pb.VersionsQuery) { return at, &pb.VersionsQuery{From: at} }
	return at, ws.router.PollVersions(ctx, route.VersionPoll{Spans: spans, Query: query, Take: func([]*pb.KeyVersion) {}})
}

// cost is what the watcher counts for in maxWatcherBytes.
func (w *watcher) cost() int64 { return int64(watcherBytes + len(w.Key) + len(w.span.End)) }

// advance queues the pending events, which are all that the watcher has up to a timestamp. If there is no room for
// them, it is parked where it was instead, to read them again later. So a slow client holds up no other, and loses nothing.
// It reports whether to go on reading for the watcher.
func (w *watcher) advance(to int64, pending pendingEvents) bool {
	ws := w.stream
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch {
	case w.ended.Load():
		return false
	case pending.bytes == 0:
		if w.ProgressNotify && to-w.told >= progressEvery && len(ws.outbox) < maxOutboxResponses {
			w.post(&etcd.WatchResponse{}, to, 0)
		}
	case pending.dropped || ws.outboxBytes >= maxOutboxBytes || !ws.memory.GrowAnswer(0, pending.bytes):
		ws.parked = append(ws.parked, w)
		ws.wakeSender()
		return false
	default:
		w.postEvents(pending.events, to)
	}
	w.position = max(w.position, to)
	return true
}

// postEvents queues one response, in fragments if the client has asked for them. The caller holds the stream's mutex.
func (w *watcher) postEvents(events []*mvccpb.Event, revision int64) {
	first, size := 0, int64(0)
	for i, e := range events {
		if size += sizeOfEvent(e); i == len(events)-1 || w.Fragment && size >= responseBytes {
			w.post(&etcd.WatchResponse{Events: events[first : i+1], Fragment: i < len(events)-1}, revision, size)
			first, size = i+1, 0
		}
	}
}

// post queues a response that holds so many bytes of the node's memory. The caller holds the stream's mutex.
func (w *watcher) post(resp *etcd.WatchResponse, revision, bytes int64) {
	resp.Header, resp.WatchId, w.told = w.stream.header(revision), w.id, revision
	w.stream.post(outgoing{resp, []*pb.Span{w.span}, bytes})
}

// cancel ends the watcher with a last response. The caller holds the stream's mutex.
func (w *watcher) cancel(last *etcd.WatchResponse) {
	if last.Canceled = true; !w.ended.Load() {
		w.stream.remove(w)
		w.post(last, w.position, 0)
	}
}

// compact ends a watcher that cannot be sent its events below a revision.
func (w *watcher) compact(revision int64, reason string) {
	w.stream.mu.Lock()
	defer w.stream.mu.Unlock()
	w.cancel(&etcd.WatchResponse{CompactRevision: revision, CancelReason: reason})
}
