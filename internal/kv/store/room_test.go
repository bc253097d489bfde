package store

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

func TestRoomLevels(t *testing.T) {
	level := pb.Room_AMPLE
	for _, step := range []struct {
		free uint64
		want pb.Room
	}{
		{800, pb.Room_AMPLE}, {799, pb.Room_FULL}, {899, pb.Room_FULL}, {199, pb.Room_SPENT},
		{224, pb.Room_SPENT}, {225, pb.Room_FULL}, {900, pb.Room_AMPLE}, {0, pb.Room_SPENT}, {900, pb.Room_AMPLE},
	} {
		if level = (room{free: step.free, reserve: 800}).level(level); level != step.want {
			t.Fatalf("with %d free the level is %v, want %v", step.free, level, step.want)
		}
	}
}

func TestWhichSnapshotsFit(t *testing.T) {
	for _, c := range []struct {
		why                             string
		free, snapshot, replica, others uint64
		want                            bool
	}{
		{"a new replica leaves the reserve", 1100, 100, 0, 0, true},
		{"a new replica would fill the disk", 1099, 100, 0, 0, false},
		{"others on their way count", 1100, 100, 0, 1, false},
		{"a replacement of the same size borrows from the reserve", 1000, 400, 400, 0, true},
		{"but only half of it", 1000, 501, 501, 0, false},
		{"a full disk takes a smaller replica", 700, 200, 400, 0, true},
		{"but not one that gains it little", 999, 390, 400, 0, false},
		{"a spent disk takes a replica that has been emptied", 10, 0, 400, 0, true},
		{"or halved", 240, 100, 400, 0, true},
		{"but not with most of what it has left", 240, 100, 400, 20, false},
	} {
		if got := (room{free: c.free, reserve: 1000}).fits(c.snapshot, c.replica, c.others); got != c.want {
			t.Errorf("%s: got %v", c.why, got)
		}
	}
}

// A rewind of everything on a disk of 660 GB that is 70% full, with settling free to take all that it is allowed.
func TestSettlingLeavesHeadroomForTraffic(t *testing.T) {
	const gb = 1 << 30
	r := room{data: 462 * gb, free: 198 * gb, reserve: mostReserve}
	for r.settling(false) == replica.SettleAll {
		r.data, r.free = r.data+gb, r.free-gb
	}
	if r.settling(false) != replica.SettleNeeded || r.free < 130*gb {
		t.Errorf("settling stopped with %d GB free", r.free/gb)
	}
	if small := (room{data: gb, free: 2 * gb, reserve: leastReserve}); small.settling(false) != replica.SettleAll {
		t.Error("a little data waits on a disk that others have nearly filled")
	}
}
