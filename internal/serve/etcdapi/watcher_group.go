package etcdapi

import (
	"math"
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// interest is all that decides which event a change makes for a watcher, other than its position.
type interest struct {
	start, end              string
	prevKV, noPut, noDelete bool
}

func (w *watcher) interest() interest {
	return interest{
		start: string(w.span.Start), end: string(w.span.End), prevKV: w.GetPrevKv(),
		noPut:    slices.Contains(w.GetFilters(), etcd.WatchCreateRequest_NOPUT),
		noDelete: slices.Contains(w.GetFilters(), etcd.WatchCreateRequest_NODELETE),
	}
}

// watcherGroup gathers events once for all the watchers that have the same interest.
//
// Every instance of a service watches the same prefix. If each of thousands looked at each key of a large rewind,
// the read that they share with the node's other watchers would take minutes.
type watcherGroup struct {
	interest
	span *pb.Span
	// watchers loses those that end or are parked, and position is the lowest of theirs.
	watchers []*watcher
	position int64
	pending  pendingEvents
}

// keep leaves in the group only the watchers for which stays returns true.
// It does not look at the others again, since another goroutine may be reading for them already.
func (g *watcherGroup) keep(stays func(*watcher) bool) {
	g.watchers, g.position = slices.DeleteFunc(g.watchers, func(w *watcher) bool { return !stays(w) }), math.MaxInt64
	for _, w := range g.watchers {
		g.position = min(g.position, w.position)
	}
}

// take is given the changes in the group's span, in order.
func (g *watcherGroup) take(v *change) {
	if g.pending.bytes >= responseBytes && g.pending.revision < v.At {
		g.advance(v.At - 1)
	}
	event := g.eventOf(v)
	if event == nil {
		return
	}
	largest := g.watchers[0].stream.memory.LargestAnswer()
	g.pending.add(event, largest)
	// A client can resume only between revisions, so one must be sent whole. A rewind's may be of any size.
	// Clients answer "compacted" by reading their keys afresh, which is the right thing to do then.
	if g.pending.bytes > largest {
		g.pending.drain()
		g.keep(func(w *watcher) bool {
			if w.position >= v.At {
				return true
			}
			w.compact(v.At+1, "ebb: the revision has too many changes to send; read the keys again, and watch from there")
			return false
		})
	}
}

// erase ends the watchers of any erased keys, which no event can name. Their clients read the keys afresh, and so drop those.
func (g *watcherGroup) erase(erased []*pb.Span, now int64) {
	if erased = keys.Clip(erased, g.span); len(erased) == 0 {
		return
	}
	g.pending.drain()
	g.keep(func(w *watcher) bool {
		w.compact(max(now, w.position)+1, "ebb: "+keys.Format(erased[0])+" has been erased; read the keys again, and watch from there")
		return false
	})
}

// advance gives the watchers the pending events, which are all that there are up to a timestamp.
func (g *watcherGroup) advance(to int64) {
	pending := g.pending.drain()
	g.keep(func(w *watcher) bool { return w.advance(to, pending.after(w.position)) })
}

// eventOf returns nil for a change that none of the watchers is to be told of.
func (g *watcherGroup) eventOf(v *change) *mvccpb.Event {
	existed := v.Previous.GetExists()
	if v.At <= g.position || v.Exists && g.noPut || !v.Exists && (g.noDelete || !existed) {
		return nil
	}
	if v.event == nil {
		v.event = &mvccpb.Event{Kv: keyValue(v.Key, v.Value, v.At)}
		if !v.Exists {
			v.event.Type, v.event.Kv.CreateRevision, v.event.Kv.Version = mvccpb.Event_DELETE, 0, 0
		} else if !existed {
			v.event.Kv.CreateRevision = v.At // by which clients tell a creation
		}
	}
	if !g.prevKV || !existed {
		return v.event
	}
	if v.withPrevious == nil {
		v.withPrevious = &mvccpb.Event{Type: v.event.Type, Kv: v.event.Kv, PrevKv: keyValue(v.Key, v.Previous.Value, v.Previous.At)}
	}
	return v.withPrevious
}

// change is a version, with the events that have been made of it. All groups share those.
type change struct {
	*pb.KeyVersion
	event, withPrevious *mvccpb.Event
}

func sizeOfEvent(e *mvccpb.Event) int64 {
	return int64(eventBytes + len(e.Kv.Key) + len(e.Kv.Value) + len(e.PrevKv.GetKey()) + len(e.PrevKv.GetValue()))
}

// pendingEvents are those after a group's position that have been read so far.
//
// A thousand groups whose spans overlap would each gather the whole of a large rewind. So the groups of one read share a
// limit. One that finds it reached drops its events and only counts them, to learn whether they could ever be sent.
type pendingEvents struct {
	events []*mvccpb.Event
	// bytes is their size, and revision the last one's, even if they have been dropped.
	bytes, revision int64
	dropped         bool
	// shared is the size of the events that all the read's groups hold.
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

// after returns the part of drained events that is above a revision.
func (p *pendingEvents) after(revision int64) pendingEvents {
	if p.revision <= revision {
		return pendingEvents{}
	}
	rest := *p
	for len(rest.events) > 0 && rest.events[0].Kv.ModRevision <= revision {
		rest.events, rest.bytes = rest.events[1:], rest.bytes-sizeOfEvent(rest.events[0])
	}
	return rest
}
