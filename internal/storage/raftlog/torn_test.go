package raftlog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// One write has three frames, and its note has a copy of each. The power fails with any of the six torn.
// The log must then go on from what it has recovered, and open again after that.
func TestWriteAndItsCopyTornInAnyPlaces(t *testing.T) {
	t.Parallel()
	const acknowledged, frames = 2, 3
	fs := vfs.NewCrashableMem()
	l := must(Open(Options{FS: fs, Dir: "log", SegmentBytes: 8 << 10}))
	g := l.Group(1, 1, 0, 0)
	fill(g, acknowledged)
	file := "log/" + l.current.name()
	before := contents(fs, file)
	for range frames {
		g.Append(HardState{}, []*pb.LogEntry{entry(g.last()+1, 1, payload(g.last()+1))})
		l.Seal()
	}
	must(l.Sync())
	whole := contents(fs, file)
	var places []int
	for index := uint64(acknowledged + 1); index <= g.last(); index++ {
		places = append(places, bytes.Index(whole, payload(index)), bytes.LastIndex(whole, payload(index)))
	}

	for torn := range 1 << len(places) {
		disk, data := afterPowerCut(fs), slices.Clone(whole)
		for i, at := range places {
			if torn>>i&1 != 0 {
				data[at] = before[at]
			}
		}
		replace(disk, file, data)
		opened, err := Open(small(disk))
		if err != nil {
			t.Fatalf("torn in %06b: %v", torn, err)
		}
		recovered := opened.Group(1, 1, 0, 0)
		fill(recovered, 1)
		if again, err := Open(small(afterPowerCut(disk))); err != nil || recovered.last() <= acknowledged || !holdsAll(again, recovered.last()) {
			t.Errorf("torn in %06b, the log does not open whole a second time: %v", torn, err)
		}
	}
}
