package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestHeldEntriesOutlastTheLogUntilReleaseOrARestart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := must(Open(small(fs)))
	held, busy := l.Group(1, 1, 0, 0), l.Group(2, 1, 0, 0)
	l.Retain(map[*Group]uint64{held: 0})
	for range 50 {
		for _, g := range []*Group{held, busy} {
			fill(g, 2)
			g.Flushed(g.last())
		}
		check(t, l.Reclaim(0))
	}
	if held.Release(100); !holdsAll(l, 100) || len(busy.slots) > 4 || l.Bytes() > 1000 {
		t.Fatalf("the groups have %d and %d entries in %d bytes", len(held.slots), len(busy.slots), l.Bytes())
	}

	restarted := afterKill(fs)
	must(Open(small(restarted)))
	l.Retain(nil)
	l.Seal()
	must(l.Sync())
	if a, b := len(must(restarted.List("log"))), len(must(fs.List("log"))); a > 5 || b > 5+maxSpares || l.AsideBytes() > 0 {
		t.Errorf("%d files are left after a restart, and %d after the release", a, b)
	}
}
