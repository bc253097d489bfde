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

func TestLargeLockIsStoredInPieces(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.locks.add(r.records(), newLock(largeLock(1)), true)
	r.locks.add(r.records(), newLock(largeLock(2)), true)
	loaded, apart := h.storedState(r)
	if all := loaded.lockTable().All(); apart != 10 || len(all) != 2 || !equal(all[0], largeLock(1)) || !equal(all[1], largeLock(2)) {
		t.Fatalf("%d records load as %d locks, or as other ones", apart, len(all))
	}
	r.locks.drop(r.records(), r.lockTable().Find(&pb.LockID{Low: 1}))
	loaded.locks.drop(loaded.writer(h.env.Batch), loaded.lockTable().Find(&pb.LockID{Low: 2})) // as after a restart
	if _, apart = h.storedState(r); apart > 0 {
		t.Errorf("%d records outlast their locks", apart)
	}
}

// Below cluster version 5 a lock of any size had one record.
func TestLargeLockOfAnEarlierReleaseLoadsWhole(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.records().set(keyOfAttempt(lockKey, &pb.LockID{Low: 1}), largeLock(1))
	loaded, _ := h.storedState(r)
	if all := loaded.lockTable().All(); len(all) != 1 || !equal(all[0], largeLock(1)) {
		t.Fatalf("it loads as %d locks, or as another one", len(all))
	}
	loaded.locks.drop(loaded.writer(h.env.Batch), loaded.lockTable().Find(&pb.LockID{Low: 1}))
	if _, apart := h.storedState(r); apart > 0 {
		t.Errorf("%d records outlast their lock", apart)
	}
}

func TestSplitLeavesNoPieceOfTheWholeLock(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.replicas[0].locks.add(h.replicas[0].records(), newLock(largeLock(1)), true)
	h.splitAt("m")
	for i, half := range h.replicas {
		if loaded, _ := h.storedState(half); loaded.locks.len() != 1 || !equal(loaded.lockTable().All()[0], half.lockTable().All()[0].Lock) {
			t.Errorf("half %d has stored another lock than it has in memory", i)
		}
	}
}

func TestSplitStoresALargeLockInPieces(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.replicas[0].locks.add(h.replicas[0].records(), newLock(largeLock(1)), true)
	h.splitAt("m")
	for i, half := range h.replicas {
		if _, apart := h.storedState(half); apart != 3 {
			t.Errorf("half %d has its lock in %d records", i, apart)
		}
	}
}

func TestLockThatLacksAPieceIsRefused(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.locks.add(r.records(), newLock(largeLock(1)), true)
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	lost := pieceKey(keyOfAttempt(lockKey, &pb.LockID{Low: 1}), 2)
	_, err = decodeState(slices.DeleteFunc(stored[r.desc.Id], func(rec mvcc.Record) bool { return rec.Key == lost }))
	if err == nil || !strings.Contains(err.Error(), "lacks piece 2") {
		t.Errorf("loading it gives %v", err)
	}
}

func equal(l *lock, other *pb.Lock) bool { return bytes.Equal(encode(l.Lock), encode(other)) }
