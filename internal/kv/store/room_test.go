package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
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

// steadyDisk always has a GiB free.
type steadyDisk struct{ vfs.FS }

func (steadyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 4 << 30}, nil
}

func TestWhatIsNotYetFlushedCountsAsUsed(t *testing.T) {
	s := &diskSpace{resources: &resources{}, fs: steadyDisk{vfs.NewMem()}}
	var err error
	if s.engine, err = mvcc.Open(mvcc.Options{FS: s.fs, Dir: "data", Memory: 256 << 20}); err != nil {
		t.Fatal(err)
	}
	defer s.engine.Close()
	used := func() uint64 {
		r, _ := s.measureRoom()
		return 1<<30 - r.free
	}
	const value = 100 << 10 // the first memtable has room for it
	batch := s.engine.NewBatch()
	batch.Write(mvcc.User, []byte("k"), 1, mvcc.Stored{Exists: true, Value: make([]byte, value)})
	if err := batch.Commit(); err != nil || used() < value {
		t.Fatalf("before the flush, %d bytes count as used: %v", used(), err)
	}
	if err := s.engine.Flush(); err != nil {
		t.Fatal(err)
	}
	for began := time.Now(); used() > 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("after the flush, %d bytes still count", used())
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

func TestReplicasAreToldOfACrampedDisk(t *testing.T) {
	alone(t, pb.Version6, func(l *lone) {
		l.do(func() {
			for free, cramped := range map[uint64]bool{leastReserve: false, leastReserve / 3: true} {
				if l.setRoom(room{free: free, reserve: leastReserve}); l.shared.Cramped != cramped || l.shared.MostUncollected != leastReserve/32 {
					t.Errorf("with %d bytes free, cramped is %t, and %d bytes may await collection", free, l.shared.Cramped, l.shared.MostUncollected)
				}
			}
		})
	})
	if most := (room{reserve: leastReserve}).mostUncollected(true); most > 0 {
		t.Errorf("while compactions reclaim, %d bytes may await collection", most)
	}
}
