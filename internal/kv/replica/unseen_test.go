package replica

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/cache"
)

func TestOnlyAReadOfItsKeysCommitsTheBatch(t *testing.T) {
	t.Parallel()
	s := &script{testHost: newTestHost(t, &pb.Member{Node: 1, Since: 1})}
	s.env.Cache = cache.New(0)
	for request, commits := range map[string]bool{
		"get a": false, "scan a..k": false, "txn if-at-least a 1 put b 1": false,
		"get k": true, "get a k": true, "scan a..z": true, "txn if-value k 0 put b 1": true,
	} {
		s.Commit()
		s.run(t, "_: txn put k 1")
		written := s.env.Batch.Mark()
		if s.run(t, "_: "+request); written.Committed() != commits {
			t.Errorf("%s: committed the batch: %t", request, !commits)
		}
	}
}

func TestWritesStayUnseenUntilTheirOwnBatchIsCommitted(t *testing.T) {
	t.Parallel()
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	handed, filling := h.engine.NewBatch(), h.engine.NewBatch()
	var u unseen
	u.note(handed.Mark(), []byte("a"), true)
	u.note(filling.Mark(), []byte("k"), true)
	if !u.has(within(between("a", "b"))) || u.has(within(between("b", "k"))) {
		t.Error("just a and k are unseen")
	}
	if h.Fatal(handed.Commit()); u.has(within(between("a", "b"))) || !u.has(within(between("k", "l"))) {
		t.Error("just k is unseen")
	}
	if u.note(filling.Mark(), make([]byte, unseenBytes), true); !u.has(within(between("a", "b"))) {
		t.Error("too many keys must count as all")
	}
}

func TestGroupLooksUpWhatTheBatchHas(t *testing.T) {
	t.Parallel()
	s := &script{testHost: newTestHost(t, &pb.Member{Node: 1, Since: 1})}
	s.run(t, "no-cache\n_: txn put k 1")
	s.env.Cache = cache.New(1 << 20)
	if got := s.run(t, "member add k 1 add z 1\np: prepare-group 1 a..m\nsync"); !strings.Contains(got, "exists value=1") {
		t.Errorf("the group got %s", got)
	}
}
