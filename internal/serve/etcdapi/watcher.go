package etcdapi

import (
	"cmp"
	"context"
	"slices"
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

	pending pendingEvents
}

// pendingEvents are those after a watcher's position that have been read so far.
//
// A thousand watchers of one prefix would each gather the whole of a large rewind. So the watchers of one read share a
// limit. One that finds it reached drops its events and only counts them, to learn whether they could ever be sent.
type pendingEvents struct {
	events []*mvccpb.Event
	// bytes is their size, and revision the last one's, even if they have been dropped.
	bytes, revision int64
	dropped         bool
	// shared is the size of the events that all the read's watchers hold.
	shared *int64
}

func (p *pendingEvents) add(e *mvccpb.Event, sharedLimit int64) {
	if p.bytes, p.revision = p.bytes+sizeOfEvent(e), e.Kv.ModRevision; p.dropped {
		return
	}
	p.events, *p.shared = append(p.events, e), *p.shared+sizeOfEvent(e)
	if *p.shared > sharedLimit {
		p.events, p.dropped, *p.shared = nil, true, *p.shared-p.bytes
	}
}

// drain returns what is pending, and leaves nothing.
func (p *pendingEvents) drain() pendingEvents {
	drained := *p
	if *p = (pendingEvents{shared: p.shared}); !drained.dropped {
		*p.shared -= drained.bytes
	}
	return drained
}

func (ws *watchStream) newWatcher(req *etcd.WatchCreateRequest) (*watcher, error) {
	if len(req.Key) == 0 {
		req.Key = []byte{0} // the lowest key, as in etcd
	}
	// A client resumes at a revision by itself, so even a watch from now needs the right to read the past.
	q, err := ws.newQuery(req.Key, req.RangeEnd, pb.Grant_HISTORY)
	switch {
	case err != nil:
		return nil, ws.guard.Doubt(err)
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

// take is given the changes in the watcher's span, in order. Like advance, it reports whether to go on reading for it.
func (w *watcher) take(v *pb.KeyVersion) bool {
	event := w.eventOf(v)
	if event == nil {
		return true
	}
	if w.pending.bytes >= responseBytes && w.pending.revision < v.At && !w.advance(v.At-1) {
		return false
	}
	largest := w.stream.memory.LargestAnswer()
	w.pending.add(event, largest)
	// A client can resume only between revisions, so one must be sent whole. A rewind's may be of any size.
	// Clients answer "compacted" by reading their keys afresh, which is the right thing to do then.
	if w.pending.bytes > largest {
		w.pending.drain()
		w.compact(v.At+1, "ebb: the revision has too many changes to send; read the keys again, and watch from there")
		return false
	}
	return true
}

// eventOf returns nil for a change that the watcher is not to be told of.
func (w *watcher) eventOf(v *pb.KeyVersion) *mvccpb.Event {
	existed, filter := v.Previous.GetExists(), etcd.WatchCreateRequest_NOPUT
	if !v.Exists {
		filter = etcd.WatchCreateRequest_NODELETE
	}
	if v.At <= w.position || !v.Exists && !existed || slices.Contains(w.Filters, filter) {
		return nil
	}
	event := &mvccpb.Event{Kv: keyValue(v.Key, v.Value, v.At)}
	if !v.Exists {
		event.Type, event.Kv.CreateRevision, event.Kv.Version = mvccpb.Event_DELETE, 0, 0
	} else if !existed {
		event.Kv.CreateRevision = v.At // by which clients tell a creation
	}
	if w.PrevKv && existed {
		event.PrevKv = keyValue(v.Key, v.Previous.Value, v.Previous.At)
	}
	return event
}

func sizeOfEvent(e *mvccpb.Event) int64 {
	return int64(eventBytes + len(e.Kv.Key) + len(e.Kv.Value) + len(e.PrevKv.GetKey()) + len(e.PrevKv.GetValue()))
}

// advance queues the pending events, which are all that the watcher has up to a timestamp. If there is no room for
// them, it is parked where it was instead, to read them again later. So a slow client holds up no other, and loses nothing.
func (w *watcher) advance(to int64) bool {
	ws, pending := w.stream, w.pending.drain()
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
