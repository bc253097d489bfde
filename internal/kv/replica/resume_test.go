package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// A snapshot has found no room, so the replica goes on with a state that is only in memory.
func TestResumedReplicaKeepsTheEntriesThatAreNotFlushed(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.Fatal(h.env.Log.Close())
	var err error
	h.env.Log, err = raftlog.Open(raftlog.Options{FS: h.fs, Dir: "raft", SegmentBytes: 100})
	h.Fatal(err)
	h.start()
	flushed := h.replicas[0].Index()
	h.elect()
	h.splitAt("m")
	r := h.replicas[0]
	r.Stop()
	r.Resume()
	for i := range int64(200) {
		h.env.Log.SetClockBound(i)
		h.syncLog()
	}
	h.Fatal(h.env.Log.Reclaim(0))
	if first, _ := r.group.Log().FirstIndex(); first != flushed+1 || r.Index() == flushed {
		t.Errorf("the log begins at %d, with %d flushed and %d applied", first, flushed, r.Index())
	}
}
