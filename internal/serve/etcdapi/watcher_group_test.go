package etcdapi

import (
	"fmt"
	"slices"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
	"github.com/ebbkv/ebb/internal/transport"
)

// watchersAt returns a stream that has a watcher of every key at each position. Their ids count from 0.
func watchersAt(positions ...int64) (*watchStream, *watcherSet) {
	service := &Service{memory: transport.NewMemory(256 << 20), watches: new(watchHub)}
	service.hello.Store(new(pb.HelloResult))
	ws := &watchStream{call: &call{Service: service}}
	var all []*watcher
	for id, position := range positions {
		all = append(all, &watcher{WatchCreateRequest: new(etcd.WatchCreateRequest), stream: ws, id: int64(id), span: new(pb.Span), position: position})
	}
	return ws, newWatcherSet(all)
}

func givePut(set *watcherSet, at int64, value []byte) {
	v := &pb.KeyVersion{Key: []byte("k"), At: at, Exists: true, Value: value}
	set.eachWatching(v.Key, func(g *watcherGroup) { g.take(&change{KeyVersion: v}) })
}

func TestAChangeCostsNoMoreForAThousandWatchersOfOneSpan(t *testing.T) {
	allocations := func(watchers int) float64 {
		_, set := watchersAt(make([]int64, watchers)...)
		return testing.AllocsPerRun(100, func() { givePut(set, 1, nil) })
	}
	if one, many := allocations(1), allocations(1000); many > 2*one {
		t.Errorf("a change takes %v allocations for one watcher, and %v for a thousand", one, many)
	}
}

func TestWatchersOfOneSpanKeepTheirOwnPositions(t *testing.T) {
	ws, set := watchersAt(1, 2, 3, 9)
	for range ws.memory.LargestAnswer()>>20 + 1 { // too much to send, which concerns only the first watcher
		givePut(set, 2, make([]byte, 1<<20))
	}
	givePut(set, 3, nil)
	givePut(set, 4, nil)
	set.groups[0].advance(5)

	got, held := make([][]int64, 4), int64(0)
	for _, o := range ws.outbox {
		if o.Canceled {
			got[o.WatchId] = append(got[o.WatchId], -o.CompactRevision)
		}
		for _, e := range o.Events {
			got[o.WatchId], held = append(got[o.WatchId], e.Kv.ModRevision), held+sizeOfEvent(e)
		}
	}
	if want := [][]int64{{-3}, {3, 4}, {4}, nil}; !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the watchers got the revisions %v, not %v (a negative one is a compaction)", got, want)
	}
	if ws.outboxBytes != held {
		t.Errorf("events of %d bytes count for %d", held, ws.outboxBytes)
	}
}

func TestOverlappingWatchersOfALargeRewindLeaveTheLiveRead(t *testing.T) {
	const overlapping = 200
	ws, set := watchersAt(make([]int64, overlapping+1)...)
	for i, w := range set.watchers {
		w.span = &pb.Span{Start: fmt.Appendf(nil, "a%d", i), End: []byte("l")}
	}
	bystander := set.watchers[overlapping]
	bystander.span = &pb.Span{Start: []byte("z")}
	part := feed.Event{Position: feed.Position{Key: "k"}, Writes: []*pb.KeyVersion{{Key: []byte("k"), At: 1, Exists: true, Value: make([]byte, 16<<10)}}}
	// visits gives a set an endless rewind for as long as it reads on, and counts how often a group looks at a change.
	visits := func(set *watcherSet) (n int64) {
		for set.give(part, 1) {
			n += int64(len(set.groups) - set.emptied)
		}
		return n
	}

	live := newWatcherSet(set.watchers)
	live.sheds = true
	if n, forOne := visits(live), ws.memory.LargestAnswer()>>14; n > 10*forOne {
		t.Errorf("the live read made %d visits, and one watcher would need %d", n, forOne)
	}
	if slices.Contains(live.shed, bystander) {
		t.Error("the watcher of other keys was shed")
	}
	visits(newWatcherSet(live.shed))
	if compacted := slices.DeleteFunc(ws.outbox, func(o outgoing) bool { return o.CompactRevision != 2 }); len(compacted) != overlapping {
		t.Errorf("%d of %d watchers were told to read their keys again", len(compacted), overlapping)
	}
}
