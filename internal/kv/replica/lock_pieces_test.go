package replica

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// largeLock takes a little over two pieces on each side of "m".
func largeLock(id uint64) *pb.Lock {
	value := bytes.Repeat([]byte{byte(id), 1}, lockPieceBytes)
	return &pb.Lock{Id: &pb.LockID{Low: id}, Spans: between("a", "z"), Deadline: 1 << 60, Txn: &pb.Txn{
		Then: []*pb.Write{{Key: []byte("b"), Value: value}, {Key: []byte("y"), Value: value}},
	}}
}

func TestLargeLockIsStoredInPiecesFromVersion5(t *testing.T) {
	for version, pieces := range map[uint32]int{pb.Version4: 1, pb.Version5: 5} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
		h.env.Window.Policy.Settings.Version = version
		r := h.replicas[0]
		r.locks.add(r.records(), largeLock(1))
		r.locks.add(r.records(), largeLock(2))
		loaded, apart := h.storedState(r)
		if all := loaded.locks.all(); apart != 2*pieces || len(all) != 2 || !all[0].equals(largeLock(1)) || !all[1].equals(largeLock(2)) {
			t.Fatalf("at version %d, %d records load as %d locks, or as other ones", version, apart, len(all))
		}
		r.locks.remove(r.records(), &pb.LockID{Low: 1})
		loaded.locks.remove(loaded.writer(h.env.Batch), &pb.LockID{Low: 2}) // as after a restart
		if _, apart = h.storedState(r); apart > 0 {
			t.Errorf("at version %d, %d records outlast their locks", version, apart)
		}
	}
}

func TestSplitLeavesNoPieceOfTheWholeLock(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.replicas[0].locks.add(h.replicas[0].records(), largeLock(1))
	h.splitAt("m")
	for i, half := range h.replicas {
		if loaded, _ := h.storedState(half); loaded.locks.len() != 1 || !loaded.locks.all()[0].equals(half.locks.all()[0].Lock) {
			t.Errorf("half %d has stored another lock than it has in memory", i)
		}
	}
}

func TestSplitStoresALargeLockInPiecesFromVersion5(t *testing.T) {
	for version, pieces := range map[uint32]int{pb.Version4: 1, pb.Version5: 3} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
		h.env.Window.Policy.Settings.Version = version
		h.replicas[0].locks.add(h.replicas[0].records(), largeLock(1))
		h.splitAt("m")
		for i, half := range h.replicas {
			if _, apart := h.storedState(half); apart != pieces {
				t.Errorf("at version %d, half %d has its lock in %d records", version, i, apart)
			}
		}
	}
}

func TestLockThatLacksAPieceIsRefused(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.locks.add(r.records(), largeLock(1))
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	lost := pieceKey(carriedLocks.keyOf(lockID{low: 1}), 2)
	_, err = decodeState(slices.DeleteFunc(stored[r.desc.Id], func(rec mvcc.Record) bool { return rec.Key == lost }))
	if err == nil || !strings.Contains(err.Error(), "lacks piece 2") {
		t.Errorf("loading it gives %v", err)
	}
}

func (l *lock) equals(other *pb.Lock) bool { return bytes.Equal(encode(l.Lock), encode(other)) }
