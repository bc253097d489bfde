package repair

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/scratch"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// disk can be full, and its files fail once they have been read or written so many times.
type disk struct {
	scratch.Folder
	full  bool
	calls atomic.Int64
}

func newDisk() *disk { return &disk{Folder: scratch.Folder{FS: vfs.NewMem()}} }

func (d *disk) HasRoom(int64) bool { return !d.full }

func (d *disk) Create() (spill.File, error) {
	f, err := d.Folder.Create()
	return failingFile{f, d}, err
}

type failingFile struct {
	spill.File
	disk *disk
}

func (f failingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.disk.calls.Add(-1) == 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

// cramped returns a plan for an undo on two nodes with little memory, and the disk of its own.
func cramped(s *store, undo Spec, memory int64) (*Plan, *fleet, *disk) {
	_, f := slowUndo(s, undo, 1)
	for _, env := range f.envs {
		env.Memory, env.Disk, env.Geometry = memory, newDisk(), spill.Geometry{ChunkBits: 8, BlockBytes: 512}
		env.PieceBytes = 6000
	}
	d, _ := f.envs[0].Disk.(*disk)
	return NewPreview(f.envs[0], undo), f, d
}

// crossedTwice writes each of some rows twice, in transactions of a row in each of two ranges, and rewinds that.
// Two of every three transactions then have a row written again.
func crossedTwice(t *testing.T, pairs int) (s *store, undo Spec) {
	s = newStore(t, "b/")
	to := s.now
	for _, value := range []string{"first", "second"} {
		for i := range pairs {
			s.commit("bad", put(numbered("a/", i), value), put(numbered("b/", i), value))
		}
	}
	s.apply(1, Spec{Spans: everything, To: to, Rule: &pb.Rule{}})
	undo = undoOf(s.now)
	for i := range pairs {
		if i%3 != 0 {
			s.commit("good", put(numbered("a/", i), "good"))
		}
	}
	s.must(s.batch.Commit())
	return s, undo
}

func (s *store) checkCrossed(pairs int, cuts bool) {
	for i := range pairs {
		want := "second second"
		if i%3 != 0 && cuts {
			want = "good second"
		} else if i%3 != 0 {
			want = "good "
		}
		if got := s.get(numbered("a/", i)) + " " + s.get(numbered("b/", i)); got != want {
			s.Fatalf("pair %d holds %q, and not %q", i, got, want)
		}
	}
}

func (s *store) describe(p *Plan) (summary *pb.PageResult, listed []*pb.Transaction) {
	summary, err := p.Summary(s.Context())
	s.must(err)
	for _, skip := range []uint64{0, 5000} {
		page, _, err := p.Transactions(s.Context(), &pb.TransactionsQuery{Skip: skip, Limit: 50})
		s.must(err)
		listed = append(listed, page...)
	}
	return summary, listed
}

// The graph alone is several times the memory.
func TestAnUndoBeneathVeryManyLaterWritesCommits(t *testing.T) {
	t.Parallel()
	const pairs, memory = 6000, 150_000
	for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_CUT} {
		s, undo := crossedTwice(t, pairs)
		undo.Rule.Dependents = dependents
		s.forgetRewinds()
		roomy := NewPreview(s.plan(0, pb.Rule_KEEP).env, undo)
		s.must(roomy.Advance(t.Context(), s.now))
		s.must(roomy.Solve(t.Context()))
		p, f, _ := cramped(s, undo, memory)
		s.round(p, 2)
		if a := p.Account(); a.Undone != roomy.Account().Undone || a.Cut != roomy.Account().Cut || a.Kept+a.Cut != 2*pairs*2/3 || roomy.held < 4*memory {
			t.Errorf("the account is %v, and %v with %d bytes of memory", a, roomy.Account(), roomy.held)
		}
		if pages := f.slicePages.Load(); pages > 0 {
			t.Errorf("the slices read %d pages of versions again", pages)
		}
		summary, listed := s.describe(p)
		wantSummary, want := s.describe(roomy)
		if !proto.Equal(summary, wantSummary) || len(listed) != 100 || !proto.Equal(&pb.PreviewResult{Transactions: listed}, &pb.PreviewResult{Transactions: want}) {
			t.Errorf("it is described by %v and %v, and not by %v and %v", summary, listed, wantSummary, want)
		}
		s.mark(p, 2)
		s.checkCrossed(pairs, dependents == pb.Rule_CUT)
	}
}

func TestAPlanThatFitsNowhereNamesTheFullDisk(t *testing.T) {
	t.Parallel()
	s, undo := crossedTwice(t, 6000)
	p, _, d := cramped(s, undo, 150_000)
	d.full = true
	if err := p.Advance(t.Context(), s.now); !pb.Is(err, pb.Code_LIMIT) || !strings.Contains(err.Error(), "disk") || strings.Contains(err.Error(), "parts") {
		t.Errorf("the error is %v", err)
	}
}

func TestNoRangeIsToldWhatAFailedDiskHasGarbled(t *testing.T) {
	t.Parallel()
	s, undo := crossedTwice(t, 900)
	attempt := func(ctx context.Context, failsAt int64) (reads int64, err error) {
		_, f, d := cramped(s, undo, 60_000)
		f.envs[0].TableBytes = 8000
		p := New(f.envs[0], undo)
		defer p.Close()
		d.calls.Store(failsAt)
		if err = p.Advance(ctx, s.now); err == nil {
			err = p.Solve(ctx)
		}
		if err == nil {
			err = p.Stage(ctx, &pb.Stage{Job: 2})
		}
		if err == nil { // the read that failed was of a cache, or there was none
			s.mark(p, 2)
		}
		return -d.calls.Load(), err
	}
	views := slices.Clone(s.views)
	reads, err := attempt(t.Context(), 0)
	s.must(err)
	failures := 0
	for failsAt := int64(1); failsAt < reads; failsAt += reads / 25 {
		copy(s.views, views)
		if _, err := attempt(t.Context(), failsAt); err == nil {
			s.checkCrossed(900, false)
		} else if failures++; !strings.Contains(err.Error(), "could not keep the rewind's plan on its disk") {
			t.Errorf("if read %d fails, the error is %v", failsAt, err)
		}
	}
	if failures < 20 {
		t.Errorf("only %d attempts failed, of %d reads", failures, reads)
	}
}
