package repair

import (
	"context"
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// clear commits the deletion of a span of the first range, and of the keys that it finds.
func (s *store) clear(tag string, span *pb.Span, found ...string) {
	s.now++
	by := mvcc.Stored{Tag: tag, Client: 1, Sequence: uint64(s.now), Count: uint64(len(found))}
	s.batch.NoteSpanDelete(s.views[0].Range, span, s.now, by)
	for _, key := range found {
		s.write(key, by)
	}
}

// metered ends a plan that reads too many pages, or one too large.
type metered struct {
	*store
	pages, pageBytes int
}

func (m *metered) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, err := m.store.Do(ctx, req)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.pages--; m.pages < 0 || resp.SizeVT() > m.pageBytes {
		return nil, pb.Errorf(pb.Code_INTERNAL, "a page of %d bytes came with %d more allowed", resp.SizeVT(), m.pages)
	}
	return resp, err
}

// Each trim passes over every row that came before.
func TestAQueueTrimmedUpToACursorCostsItsLength(t *testing.T) {
	const rows = 20_000
	s := newStore(t)
	to := s.now
	for i := range rows {
		s.commit("bad", put(numbered("queue/", i), "x"))
		s.clear("good", &pb.Span{Start: []byte("queue/"), End: []byte(numbered("queue/", i+1))}, numbered("queue/", i))
	}
	s.commit("bad", put(numbered("queue/", rows), "x"))
	p := s.plan(to, pb.Rule_KEEP)
	p.env.Router = &metered{s, 10, 2 << 20}
	s.round(p, 1)
	if a := p.Account(); a.Kept != rows || a.Undone != 1 {
		t.Errorf("the account is %v", a)
	}
}

func TestTrimsWhoseFateIsOpenCostTheirNumber(t *testing.T) {
	const rows, held = 20_000, 15_000
	for dependents, tag := range map[pb.Rule_Dependents]string{pb.Rule_KEEP: "bad", pb.Rule_UNDO: "good"} {
		s := newStore(t)
		to := s.now
		for i := range rows {
			queue := &pb.Span{Start: []byte("queue/"), End: []byte(numbered("queue/", i+1))}
			s.commit(map[bool]string{true: "bad", false: tag}[i >= held], put(numbered("queue/", i), "x"))
			if i == held && dependents == pb.Rule_KEEP { // a good write builds on this trim's other key
				s.clear(tag, queue, numbered("queue/", i), "z")
				s.commit("good", put("z", "x"))
			} else if s.clear(tag, queue, numbered("queue/", i)); i%10 == 5 {
				s.clear(tag, queue)
			}
		}
		p := s.plan(to, dependents)
		p.env.Router = &metered{s, 20, 2 << 20}
		s.round(p, 1)
		a, listed := p.Account(), uint64(0)
		if dependents == pb.Rule_KEEP && a.Kept != 2*(held+1) || dependents == pb.Rule_UNDO && a.Discarded != (rows-held)*11/10 {
			t.Errorf("with %v, the account is %v", dependents, a)
		}
		p.env.Router = s
		for more := true; more; {
			page, next, err := p.Transactions(t.Context(), &pb.TransactionsQuery{Skip: listed})
			s.must(err)
			listed, more = listed+uint64(len(page)), next
		}
		if listed != a.Kept+a.Discarded {
			t.Errorf("with %v, %d transactions are listed", dependents, listed)
		}
	}
}

func TestManySpanDeletesHoldUpNoStep(t *testing.T) {
	const deletes = 150_000
	s := newStore(t)
	to := s.now
	for i := range deletes {
		if s.clear("bad", keys.Prefix([]byte(numbered("cart/", i)+"/"))); i%100 == 0 {
			s.commit("bad", put(numbered("cart/", i), "x"))
		}
	}
	p := s.plan(to, pb.Rule_KEEP)
	p.env.Router = &metered{s, 10, 4 << 20}
	s.round(p, 1)
	if undone := p.Account().Undone; undone != deletes+deletes/100 {
		t.Errorf("%d transactions are undone", undone)
	}

	// The last round comes inside the fence, and the store's loop applies each step of settling.
	p.env.Router = s
	if allocs := testing.AllocsPerRun(1, func() { s.commit("good", put("cart/", "x")); s.round(p, 1) }); allocs > deletes/10 {
		t.Errorf("a round with one new write made %v allocations", allocs)
	}
	s.mark(p, 1)
	var from []byte
	for steps := 0; steps == 0 || from != nil; steps++ {
		reader, err := s.engine.NewReader(s.views[0])
		s.must(err)
		edits, resume, err := reader.Settle(from, 10_000)
		s.must(errors.Join(err, reader.Close()))
		before := s.batch.Written()
		s.batch.Apply(edits)
		s.must(s.batch.Commit())
		if from = resume; s.batch.Written()-before > 4<<20 || steps > 100 {
			t.Fatalf("step %d of settling wrote %d bytes", steps, s.batch.Written()-before)
		}
	}
	s.views[0].Markers = nil
	again := s.plan(to, pb.Rule_KEEP)
	if s.round(again, 2); again.Account().Undone != 0 {
		t.Errorf("settling left %d transactions on", again.Account().Undone)
	}
}

func TestOneKeysLargeVersionsAreListedInPages(t *testing.T) {
	const versions = 100
	s := newStore(t)
	to := s.now
	for range versions {
		s.commit("bad", op{key: "document", value: make([]byte, 256<<10)}, put("title", "x"))
	}
	s.commit("good", put("document", "x"))
	p := s.plan(to, pb.Rule_KEEP)
	p.env.Router = &metered{s, 50, 8 << 20}
	s.round(p, 1)
	var listed uint64
	for last, more := int64(0), true; more; {
		page, follow, err := p.Transactions(t.Context(), &pb.TransactionsQuery{Skip: listed})
		s.must(err)
		for _, txn := range page {
			if len(txn.Writes) != 2 || txn.At <= last {
				t.Fatalf("transaction %d has %d writes, at %d after %d", listed, len(txn.Writes), txn.At, last)
			}
			listed, last = listed+1, txn.At
		}
		more = follow
	}
	if listed != versions {
		t.Errorf("%d transactions are listed", listed)
	}
}
