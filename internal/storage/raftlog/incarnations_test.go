package raftlog

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestIncarnationsOutlastTheirSegments(t *testing.T) {
	fs := vfs.NewMem()
	l := must(Open(small(fs)))
	l.SetIncarnation(2, 5)
	l.SetIncarnation(3, 6)
	l.SetIncarnation(2, 1<<63)
	g := l.Group(1, 1, 0, 0)
	fill(g, 12)
	g.Flushed(12)
	check(t, l.Reclaim(0))
	check(t, l.Close())

	l = must(Open(small(fs)))
	if got := maps.Collect(l.Incarnations()); l.segments[0].start == 0 || !maps.Equal(got, map[uint32]uint64{2: 1 << 63, 3: 6}) {
		t.Fatalf("the log starts at %d, and has the incarnations %v", l.segments[0].start, got)
	}
	check(t, l.Close())
}
