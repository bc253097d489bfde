package etcdapi

import (
	"slices"
	"testing"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ebbkv/ebb/internal/base/pb"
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
	set.eachWatching(v.Key, func(g *watcherGroup) { g.take(v) })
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
