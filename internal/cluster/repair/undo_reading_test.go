//go:build linux

package repair

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// overwritten writes some rows twice, in transactions of ten, and takes the second time back. It returns the plan of the undo.
func (s *store) overwritten(rows, size int) *Plan {
	var to int64
	for _, tag := range []string{"load", "bad"} {
		to = s.now
		for n := range rows / 10 {
			var puts []op
			for i := range 10 {
				value := []byte(tag)
				for len(value) < size {
					value = fmt.Appendf(value, " %015x, and words", s.random.Uint64()>>4)
				}
				puts = append(puts, op{key: numbered("inv/", n*7919%(rows/10)*10+i), value: value})
			}
			s.commit(tag, puts...)
		}
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	return s.planOf(undoOf(s.now))
}

// putScattered writes so many of the rows again.
func (s *store) putScattered(rows, n int) {
	for range n {
		s.commit("good", put(numbered("inv/", s.random.IntN(rows)), "good"))
	}
	s.must(s.batch.Commit())
	s.must(s.engine.Flush())
}

// readFor returns how many bytes of the engine's files a round of a plan reads, with nothing cached.
func (s *store) readFor(p *Plan) int64 {
	s.must(s.engine.Close())
	s.options.ManualFlush = false // or reads are not counted
	s.open()
	before := s.engine.Stats().ReadBytes
	s.round(p, 2)
	return int64(s.engine.Stats().ReadBytes - before)
}

func TestAnUndoOfPutsReadsNoVersions(t *testing.T) {
	t.Parallel()
	const rows, size, later = 20_000, 2000, 1000
	const most = rows * size / 8
	// The rows are flushed together, so that no compaction is due, whose reads would be counted too.
	s := openStore(t, mvcc.Options{Dir: t.TempDir(), Memory: 600 << 20, ManualFlush: true}, began, []string{numbered("inv/", rows/2)})
	p := s.overwritten(rows, size)
	for _, round := range []string{"first", "second"} {
		s.putScattered(rows, later)
		if read := s.readFor(p); read > most {
			t.Errorf("the %s round read %d bytes", round, read)
		}
	}
	for i := range s.views {
		s.views[i].ChangeIndex.LastRewound(s.now)
	}
	fresh := s.planOf(p.Spec)
	if read := s.readFor(fresh); read < 2*most || fresh.Account().Kept != p.Account().Kept || fresh.Account().Undone != p.Account().Undone {
		t.Errorf("the account is %v, and from %d bytes of versions it is %v", p.Account(), read, fresh.Account())
	}
}

// The range has more changes than a walk of such a node may hold.
func TestASmallNodeReadsALargeUndoFromTheIndex(t *testing.T) {
	t.Parallel()
	const rows, size = 150_000, 500
	const most = rows * size / 3
	s := openStore(t, mvcc.Options{Dir: t.TempDir(), Memory: 2 << 30, ManualFlush: true}, began, nil)
	p := s.overwritten(rows, size)
	s.putScattered(rows, 5000)
	s.options.Memory = 32 << 20
	if read := s.readFor(p); read > most {
		t.Errorf("it read %d bytes", read)
	}
	s.views[0].ChangeIndex.LastRewound(s.now)
	fresh := s.planOf(p.Spec)
	if read := s.readFor(fresh); read < 2*most || fresh.Account().String() != p.Account().String() {
		t.Errorf("the account is %v, and from %d bytes of versions it is %v", p.Account(), read, fresh.Account())
	}
}

// A key that goes back to its base may then be below zero, so that base is read.
func TestAnUndoReadsTheBaseThatItGoesBackTo(t *testing.T) {
	t.Parallel()
	s := newStore(t)
	s.commit("", put("owed", "-50"), put("other", "1"))
	to := s.now
	s.commit("bad", put("owed", "7"), put("other", "2"))
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	undo := s.planOf(undoOf(s.now))
	s.round(undo, 2)
	s.mark(undo, 2)
	// Undoing that goes back to the base.
	again := s.planOf(undoOf(s.now))
	if s.round(again, 3); again.Account().Negative != 1 {
		t.Errorf("the account is %v", again.Account())
	}
	s.commit("good", op{key: "owed", amount: 60})
	if s.round(again, 3); again.Account().Negative != 0 {
		t.Errorf("after an add the account is %v", again.Account())
	}
}

// BenchmarkUndoReading follows the undo of a million rows through rounds of ever fewer later puts. Run it with -benchtime 1x.
func BenchmarkUndoReading(b *testing.B) {
	const rows = 1_000_000
	s := newStore(b, numbered("inv/", rows/2))
	p := s.overwritten(rows, 300)
	b.ReportMetric(0, "ns/op")
	for i, later := range []int{100_000, 100_000, 10_000, 1000} {
		s.putScattered(rows, later)
		step := fmt.Sprint("after-", later)
		if i == 0 {
			step = "first"
		}
		measure(b, step, func() { s.must(p.Advance(b.Context(), s.now)) })
		measure(b, step+"-solve", func() { s.must(p.Solve(b.Context())) })
		measure(b, step+"-stage", func() { s.must(p.Stage(b.Context(), &pb.Stage{Job: 2})) })
	}
}
