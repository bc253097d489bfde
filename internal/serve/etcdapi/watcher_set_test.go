package etcdapi

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWatcherSetFindsExactlyTheWatchersOfAKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := range 60 {
		var all []*watcher
		for range size {
			start := byte(random.IntN(40))
			ends := [][]byte{nil, {start, 0}, {start + 1}, {start + 2}, {start + 3}, {start + 9}}
			all = append(all, &watcher{id: int64(len(all)), span: &pb.Span{Start: []byte{start}, End: ends[random.IntN(len(ends))]}})
		}
		set := newWatcherSet(all)
		for key := range byte(50) {
			var got []*watcher
			set.eachWatching([]byte{key}, func(g *watcherGroup) { got = append(got, g.watchers...) })
			slices.SortFunc(got, func(a, b *watcher) int { return int(a.id - b.id) })
			if want := slices.DeleteFunc(slices.Clone(all), func(w *watcher) bool { return !keys.Contains(w.span, []byte{key}) }); !slices.Equal(got, want) {
				t.Fatalf("of %d watchers, it finds %d for key %d, and not %d", size, len(got), key, len(want))
			}
		}
	}
}
