package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// This file is the protocol of a Watch call. watcher.go turns changes into one watcher's responses, and watch_hub.go reads them.
//
// After a reconnection, etcd's clients resume just above the revision in the last header that they got, and the npm one does
// so even for that of "created". So a header here never has the cluster's time, as etcd's would. It has the watcher's position.

const (
	// noWatchID is in a response about no watcher in particular.
	noWatchID = -1
	// maxOutboxBytes is how much may wait for a slow client before its watchers are parked.
	maxOutboxBytes = 4 << 20
	// maxOutboxResponses is how many responses may wait before no more requests are read.
	maxOutboxResponses = 1024
	// recheckEvery is how often a stream looks at what it has put off.
	recheckEvery = 20 * time.Millisecond
)

// watchStream is one Watch call, which carries any number of watchers.
type watchStream struct {
	*call
	// watches reads for the stream's watchers, in the place of the Service's own hub. end ends the stream.
	watches *watchHub
	end     context.CancelCauseFunc
	// wake tells the sender that there is something to do.
	wake chan struct{}
	// keepersFailed says that the timekeepers did not answer for the last new watcher. Only the receiver uses it.
	keepersFailed bool

	// mu also guards the watchers' positions, which must move together with the outbox.
	mu          sync.Mutex
	watchers    map[int64]*watcher
	nextID      int64
	outbox      []outgoing
	outboxBytes int64
	// parked has the watchers that nothing is read for until the outbox is empty.
	parked []*watcher
	// progressWanted, if set, is the time of a request for progress that has yet to be answered.
	progressWanted int64
}

// outgoing is a response that waits to be sent.
type outgoing struct {
	*etcd.WatchResponse
	// spans has the keys that it tells of, and bytes the memory that it holds.
	spans []*pb.Span
	bytes int64
}

func (s *Service) serveWatch(_ any, stream grpc.ServerStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	ws := &watchStream{call: &call{Service: s, ctx: asCaller(ctx), router: s.node.Router()}, end: end, wake: make(chan struct{}, 1), watchers: map[int64]*watcher{}}
	if ws.router == nil {
		return errElsewhere
	}
	var leave func()
	ws.watches, leave = s.userHubs.join(s.watches, auth.SessionOf(ctx).Token())
	defer leave()
	// A watch never finishes by itself, so a node that is stopping or cut off must end it.
	defer context.AfterFunc(s.watches.ctx, func() { end(errElsewhere) })()
	defer context.AfterFunc(connIn(ctx).welcome, func() { end(errElsewhere) })()
	defer ws.close()
	go func() {
		if err := ws.receiveAll(); !errors.Is(err, io.EOF) { // a client that has no more to ask may still listen
			end(err)
		}
	}()
	return report(ctx, ws.sendAll(stream))
}

func (ws *watchStream) close() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range ws.watchers {
		ws.remove(w)
	}
	ws.memory.HoldAnswer(-ws.outboxBytes)
	ws.watchers, ws.outbox, ws.outboxBytes = nil, nil, 0
}

// remove ends a watcher. Whatever reads for it drops it in time. The caller holds the mutex.
func (ws *watchStream) remove(w *watcher) {
	w.ended.Store(true)
	delete(ws.watchers, w.id)
	ws.watcherBytes.Add(-w.cost())
}

// post queues a response. The caller holds the mutex.
func (ws *watchStream) post(o outgoing) {
	ws.outbox, ws.outboxBytes = append(ws.outbox, o), ws.outboxBytes+o.bytes
	ws.wakeSender()
}

func (ws *watchStream) wakeSender() {
	select {
	case ws.wake <- struct{}{}:
	default:
	}
}

func (ws *watchStream) receiveAll() error {
	for ws.ctx.Err() == nil {
		ws.mu.Lock()
		backlog := len(ws.outbox)
		ws.mu.Unlock()
		if backlog >= maxOutboxResponses {
			time.Sleep(recheckEvery)
			continue
		}
		req := new(etcd.WatchRequest)
		if err := receiveNext(ws.ctx, ws.memory, req); err != nil {
			return err
		}
		if err := ws.handle(req); err != nil {
			return err
		}
	}
	return context.Cause(ws.ctx)
}

func (ws *watchStream) handle(req *etcd.WatchRequest) error {
	if create := req.GetCreateRequest(); create != nil {
		return ws.create(create)
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch {
	case req.GetProgressRequest() != nil:
		ws.progressWanted = cmp.Or(ws.progressWanted, ws.router.Seen())
		ws.wakeSender()
	case req.GetCancelRequest() != nil:
		if w := ws.watchers[req.GetCancelRequest().WatchId]; w != nil {
			w.cancel(&etcd.WatchResponse{})
		}
	default:
		return status.Error(codes.InvalidArgument, "a request to Watch must create a watcher, cancel one, or ask for progress")
	}
	return nil
}

// create starts a watcher, or refuses it. It returns an error only if the whole stream must end.
func (ws *watchStream) create(req *etcd.WatchCreateRequest) (err error) {
	if ws.user, err = auth.SessionOf(ws.ctx).Confirm(); err != nil {
		return err
	}
	w, err := ws.newWatcher(req)
	if err == nil {
		err = ws.add(w)
	}
	ws.guard.NoteRefusal(auth.SessionOf(ws.ctx), "Watch", err)
	switch _, worded := status.FromError(err); {
	case err == nil:
		ws.guard.Log.NoteRead(ws.user.Name, auth.SessionOf(ws.ctx).Source(), "watch")
		ws.watches.admit(w)
		return nil
	case worded:
	case errors.Is(RefusalOf(etcd.Watch_Watch_FullMethodName, err), errElsewhere), pb.Is(err, pb.Code_OVERLOADED):
		return errElsewhere
	default:
		err = Refusal(err)
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.post(outgoing{WatchResponse: &etcd.WatchResponse{
		Header: ws.header(ws.router.Seen()), WatchId: noWatchID, Created: true, Canceled: true, CancelReason: status.Convert(err).Message(),
	}})
	return nil
}

// add gives a watcher its id, and tells the client.
func (ws *watchStream) add(w *watcher) error {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch {
	case ws.watchers == nil:
		return errElsewhere
	case w.WatchId < 0 || w.WatchId != 0 && ws.watchers[w.WatchId] != nil:
		return status.Error(codes.InvalidArgument, "mvcc: duplicate watch ID provided on the WatchStream")
	case ws.watcherBytes.Add(w.cost()) > maxWatcherBytes:
		ws.watcherBytes.Add(-w.cost())
		return pb.Errorf(pb.Code_LIMIT, "the node has its limit of about %d watchers", maxWatcherBytes/watcherBytes)
	}
	if w.id = w.WatchId; w.id == 0 {
		for ws.watchers[ws.nextID] != nil {
			ws.nextID++
		}
		w.id, ws.nextID = ws.nextID, ws.nextID+1
	}
	ws.watchers[w.id] = w
	w.post(&etcd.WatchResponse{Created: true}, w.position, 0)
	return nil
}

func (ws *watchStream) sendAll(stream grpc.ServerStream) error {
	for recheck := (<-chan time.Time)(nil); ; {
		select {
		case <-ws.ctx.Done():
			return context.Cause(ws.ctx)
		case <-ws.wake:
		case <-recheck:
			recheck = nil
			ws.resumeParked()
		}
		ws.mu.Lock()
		ws.answerProgress()
		batch, putOff := ws.outbox, len(ws.parked) > 0 || ws.progressWanted != 0
		ws.outbox = nil
		ws.mu.Unlock()
		if putOff && recheck == nil {
			recheck = time.After(recheckEvery)
		}
		if err := ws.send(stream, batch); err != nil {
			return err
		}
	}
}

// send checks the caller's rights again for each response, since a watch may outlast them.
func (ws *watchStream) send(stream grpc.ServerStream, batch []outgoing) error {
	defer connIn(ws.ctx).watchAnswer(ws.memory)()
	for _, o := range batch {
		user, err := auth.SessionOf(ws.ctx).User()
		if err == nil {
			err = ws.guard.UnlessStale(user.Need(pb.Grant_HISTORY, o.spans...))
		}
		ws.guard.NoteRefusal(auth.SessionOf(ws.ctx), "Watch", err)
		if err == nil {
			err = stream.SendMsg(o.WatchResponse)
		}
		if err != nil {
			return err
		}
		ws.memory.HoldAnswer(-o.bytes)
		ws.mu.Lock()
		ws.outboxBytes -= o.bytes
		ws.mu.Unlock()
	}
	return nil
}

func (ws *watchStream) resumeParked() {
	ws.mu.Lock()
	parked := ws.parked
	ws.parked = nil
	ws.mu.Unlock()
	for _, w := range parked {
		ws.watches.place(w)
	}
}

// answerProgress answers a request for progress, once one revision is true of every watcher. The client will resume
// them all from it, so none may be short of it, nor have been told of anything past it. The caller holds the mutex.
func (ws *watchStream) answerProgress() {
	if ws.progressWanted == 0 {
		return
	}
	reached, needed := int64(math.MaxInt64), ws.progressWanted
	for _, w := range ws.watchers {
		reached, needed = min(reached, w.position), max(needed, w.told)
	}
	if reached >= needed {
		ws.progressWanted = 0
		ws.post(outgoing{WatchResponse: &etcd.WatchResponse{Header: ws.header(needed), WatchId: noWatchID}})
	}
}
