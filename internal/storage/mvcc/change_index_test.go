package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// indexed returns a fixture of 50,000 keys at time 1, and then a write of one of them at each time up to last.
func indexed(t *testing.T, last int64) (*fixture, *ChangeIndex) {
	f := newFixture(t)
	f.fill("k", 50_000, 1, 10)
	x, err := OpenChangeIndex(2, nil, 0, 1)
	f.must(err)
	random := rand.New(rand.NewPCG(1, 1))
	f.commit(func(b *Batch) {
		for at := int64(2); at <= last; at++ {
			key, v := fmt.Appendf(nil, "k%06d", random.IntN(50_000)), Stored{Exists: true, Tag: fmt.Sprint("deploy", at/700)}
			b.Write(User, key, at, v)
			if x.Add(key, at, &v); at%500 == 0 {
				x.Seal(b, at-7, 8<<10)
			}
		}
	})
	f.must(f.engine.Flush())
	return f, x
}

// changed pages through a window, and returns its keys and the pages that took.
func (f *fixture) changed(x ChangeIndex, spans []*pb.Span, after, upTo int64) (found []string, pages int) {
	f.view.ChangeIndex = x
	for from := []byte(nil); pages == 0 || from != nil; pages++ {
		f.read(func(r *Reader) {
			var err error
			from, err = r.Each(Walk{Spans: spans, From: from, After: after, UpTo: upTo, Budget: 2000}, func(c *Cursor) bool {
				found = append(found, string(c.Key()))
				return true
			})
			f.must(err)
		})
	}
	return found, pages
}

func TestWalkFollowsTheChanges(t *testing.T) {
	f, x := indexed(t, 10_200)
	some := []*pb.Span{{Start: []byte("k001"), End: []byte("k002")}, keys.Point([]byte("k020000")), {Start: []byte("k04")}}
	for _, c := range []struct {
		name        string
		after, upTo int64
		pages       int
	}{
		{"in the tail", 10_100, 10_200, 1},
		{"few, among later writes", 3000, 3100, 1},
		{"too many to load at once", 3000, 5500, 18},
		{"in the gap", 0, 1, 100},
	} {
		for _, spans := range [][]*pb.Span{everything, some} {
			want, _ := f.changed(ChangeIndex{}, spans, c.after, c.upTo)
			if got, pages := f.changed(*x, spans, c.after, c.upTo); !slices.Equal(got, want) || len(want) == 0 || pages > c.pages {
				t.Errorf("%s: %d keys in %d pages, want %d in at most %d", c.name, len(got), pages, len(want), c.pages)
			}
		}
	}
}

func (f *fixture) tally(x *ChangeIndex, after, upTo int64) (versions uint64, runs int, whole bool) {
	f.view.ChangeIndex = *x
	f.read(func(r *Reader) {
		var err error
		whole, err = r.Tally(everything, after, upTo, false, func(int64, int64) bool { return true }, func(run Run) bool {
			versions, runs = versions+run.Count, runs+1
			return true
		})
		f.must(err)
	})
	return versions, runs, whole
}

func TestRebuildClosesTheGapOnce(t *testing.T) {
	f, x := indexed(t, 10_000)
	f.view.Span = keys.All()
	if versions, runs, whole := f.tally(x, 1, 10_000); !whole || versions != 9999 || runs > 100 {
		t.Errorf("after the gap there are %d versions in %d runs (%v)", versions, runs, whole)
	}
	if _, _, whole := f.tally(x, 0, 10_000); whole {
		t.Error("the index answered for its gap")
	}
	step := func(p *Rebuild) (done bool) {
		f.view.ChangeIndex = *x
		f.read(func(r *Reader) {
			edits, err := r.Rebuild(p, 5000, 1<<10)
			f.must(err)
			f.commit(func(b *Batch) {
				b.Apply(edits)
				done = x.Finish(b, p)
			})
		})
		return done
	}
	abandoned := x.NewRebuild()
	for range 5 {
		step(abandoned)
	}
	for p := x.NewRebuild(); !step(p); {
	}
	if versions, _, whole := f.tally(x, 0, 10_000); !whole || versions != 59_999 {
		t.Errorf("there are %d versions (%v)", versions, whole)
	}

	f.read(func(r *Reader) {
		edits := &Edits{}
		f.must(r.CollectChangeIndex(edits, 5000))
		f.commit(func(b *Batch) { b.Apply(edits) })
	})
	if versions, _, _ := f.tally(x, 0, 10_000); versions < 5000 || versions > 5500 {
		t.Errorf("collection up to the middle left %d versions in the index", versions)
	}
}

func TestStepOfARebuildIsBoundedInBytes(t *testing.T) {
	const count, keyBytes, chunkBytes = 500, 4000, 1 << 10
	f, x := indexed(t, 1)
	f.view.Span = keys.All()
	random, key := rand.NewChaCha8([32]byte{}), make([]byte, keyBytes)
	for range count {
		_, _ = random.Read(key)
		f.put(string(key), 1, "v", "")
	}
	for p, done := x.NewRebuild(), false; !done; {
		f.view.ChangeIndex = *x
		f.read(func(r *Reader) {
			edits, err := r.Rebuild(p, 5000, chunkBytes)
			if f.must(err); edits.batch.Len() > 8*chunksPerRun*chunkBytes { // a chunk of one change has its key six times
				t.Errorf("a step stores %d bytes", edits.batch.Len())
			}
			f.commit(func(b *Batch) { b.Apply(edits); done = x.Finish(b, p) })
		})
	}
	if versions, _, whole := f.tally(x, 0, 1); !whole || versions != 50_000+count {
		t.Errorf("the index has %d versions (%t)", versions, whole)
	}
}

// A gap that rewinds have left has its writes, until a rebuild drops them to list all its versions afresh.
func TestAGapThatIsBeingRebuiltDoesNotPassForHavingItsWrites(t *testing.T) {
	const written = 100
	f, x := indexed(t, 10)
	f.commit(func(b *Batch) {
		x.advance(b, 1)
		x.SkipRewind(b, 20, 8<<10)
		for at := int64(21); at < 21+written; at++ {
			key, v := fmt.Appendf(nil, "k%06d", at), Stored{Exists: true}
			b.Write(User, key, at, v)
			x.Add(key, at, &v)
		}
		x.SkipRewind(b, 200, 8<<10)
	})
	f.view.Span, f.view.Rewound = everything[0], 200 // the index has not been told what the rewinds were
	for p, steps, done := x.NewRebuild(), 0, false; !done; steps++ {
		f.view.ChangeIndex = *x
		f.read(func(r *Reader) {
			var counted uint64
			whole, err := r.Tally(everything, 20, 200, true, func(int64, int64) bool { return true }, func(run Run) bool { counted += run.Count; return true })
			if f.must(err); whole && counted != written || !whole && steps == 0 {
				t.Fatalf("after %d steps the index counts %d writes of %d, and says that it has them all: %t", steps, counted, written, whole)
			}
			edits, err := r.Rebuild(p, 20, 8<<10)
			f.must(err)
			f.commit(func(b *Batch) { b.Apply(edits); done = x.Finish(b, p) })
		})
	}
}
