package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

func TestUvarintEqualsTheLibrarys(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		buf := binary.LittleEndian.AppendUint64(binary.AppendUvarint(nil, random.Uint64()>>random.IntN(65)), random.Uint64())
		buf = buf[:random.IntN(len(buf)+1)]
		x, n := uvarint(buf)
		if want, length := binary.Uvarint(buf); x != want || n != length {
			t.Fatalf("%x reads as %d in %d bytes, want %d in %d", buf, x, n, want, length)
		}
	}
}

// Keys of few letters are often equal, or a prefix of one another, or empty. Some are too long for lengths of one byte.
func TestAMergeSortsTheChanges(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	anyKey := func() (key []byte) {
		for range random.IntN(5) {
			key = append(key, bytes.Repeat([]byte{byte(random.IntN(3)) * 127}, 1+random.IntN(2)*random.IntN(2)*150)...)
		}
		return key
	}
	for range 500 {
		m, from, after := new(merge), anyKey(), random.Int64N(5)
		var want, got [][]byte
		for range random.IntN(12) {
			changes := make([]change, 1+random.IntN(10))
			for i := range changes {
				if changes[i] = (change{key: anyKey(), at: 1 + int64(i)}); changes[i].at > after && bytes.Compare(changes[i].key, from) >= 0 {
					want = append(want, changes[i].key)
				}
			}
			m.bodies = append(m.bodies, selectedBody{bodyReader: bodyReader{body: encodeChunk(changes).body, earliest: 1}, Selection: Selection{After: after, UpTo: 99}})
		}
		m.start(from, func() {})
		for b, again := m.top(); b != nil; b, again = m.top() {
			if len(got) > 0 && again != bytes.Equal(b.key, got[len(got)-1]) {
				t.Fatalf("%x follows %x, and again is %t", b.key, got[len(got)-1], again)
			}
			got = append(got, bytes.Clone(b.key))
			m.pop()
		}
		if slices.SortFunc(want, bytes.Compare); !slices.EqualFunc(got, want, bytes.Equal) || m.malformed {
			t.Fatalf("the merge has %x, want %x", got, want)
		}
	}
}

// writesOf returns how many writes a walk with chains finds after a timestamp, and whether they came from the index.
func (f *fixture) writesOf(x *ChangeIndex, after int64) (writes int, fromIndex bool) {
	f.view.ChangeIndex = *x
	f.read(func(r *Reader) {
		_, err := r.Each(Walk{Spans: everything, After: after, UpTo: 1 << 40, Budget: math.MaxInt, Chains: true}, func(c *Cursor) bool {
			writes, fromIndex = writes+len(c.Chain(after, 1<<40).Writes), c.FromIndex()
			return true
		})
		f.must(err)
	})
	return writes, fromIndex
}

func TestChunksWithoutFactsAreLeftToTheVersions(t *testing.T) {
	t.Parallel()
	f, x := indexed(t, 3001)
	if writes, fromIndex := f.writesOf(x, 1); writes != 3000 || !fromIndex {
		t.Errorf("with facts, there are %d writes, from the index: %t", writes, fromIndex)
	}
	f.commit(func(b *Batch) {
		lower, upper := chunkBounds(2, factsPart, 0, 1000)
		b.check(b.batch.DeleteRange(lower, upper, nil))
	})
	if writes, fromIndex := f.writesOf(x, 1); writes != 3000 || fromIndex {
		t.Errorf("without, there are %d writes, from the index: %t", writes, fromIndex)
	}
	f.read(func(r *Reader) {
		all, err := r.EachWrite(WritesWalk{Spans: everything, Selection: Selection{After: 1, UpTo: 3001}, Most: 1 << 20}, func(*chain.Chain) bool { return true })
		if f.must(err); all {
			t.Error("a pass over writes claims to have had them all")
		}
	})
}

// Three writes share each timestamp, and a chunk has two, so only some ends of chunks can be where the inheritance starts.
func TestTheNewHalfInheritsTheLatestChunksAndRebuildsTheRest(t *testing.T) {
	t.Parallel()
	const last = 600
	f := newFixture(t)
	x, err := OpenChangeIndex(2, nil, 0, 0)
	f.must(err)
	right := &pb.Range{Id: 3, Span: &pb.Span{Start: []byte("b")}}
	var half *ChangeIndex
	f.commit(func(b *Batch) {
		for at := int64(2); at <= last; at++ {
			for _, key := range []string{"a", "b", "c"} {
				b.Write(User, []byte(key), at, Stored{Count: 1})
				x.Add([]byte(key), at, &Stored{Count: 1})
			}
		}
		x.Seal(b, last-5, 30)
		half = x.Split(b, right, 0)
	})
	f.view.Span = right.Span
	gapEnd, open := half.Gap()
	if writes, fromIndex := f.writesOf(half, gapEnd); !open || gapEnd > last-inheritedChunks/2 || writes != 2*int(last-gapEnd) || !fromIndex {
		t.Fatalf("the gap ends at %d, and then come %d writes, from the index: %t", gapEnd, writes, fromIndex)
	}
	for pass, done := half.NewRebuild(), false; !done; {
		f.view.ChangeIndex = *half
		f.read(func(r *Reader) {
			edits, err := r.Rebuild(pass, 100, 100)
			f.must(err)
			f.commit(func(b *Batch) { b.Apply(edits); done = half.Finish(b, pass) })
		})
	}
	if writes, fromIndex := f.writesOf(half, 1); writes != 2*(last-1) || !fromIndex {
		t.Errorf("after the rebuild there are %d writes, from the index: %t", writes, fromIndex)
	}
}

func TestALatePassEndsEarly(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.fill("k", 5000, 1, 10)
	for _, awaited := range []bool{false, true} {
		f.read(func(r *Reader) {
			r.EndWhen(func() bool { return true })
			resume, err := r.Each(Walk{Spans: everything, UpTo: 1, Budget: math.MaxInt, Awaited: awaited}, func(*Cursor) bool { return true })
			if f.must(err); awaited != (string(resume) > "k000000") {
				t.Errorf("awaited: %t, and it ends at %q", awaited, resume)
			}
		})
	}
}

func TestOnlyAnAwaitedWalkReadsAheadOnASlowDisk(t *testing.T) {
	t.Parallel()
	for _, awaited := range []bool{false, true} {
		var slow, overlapped atomic.Bool
		var reading atomic.Int64
		files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && slow.Load() {
				// Pebble may read a table's properties by itself.
				overlapped.CompareAndSwap(false, reading.Add(1) > 3)
				time.Sleep(2 * time.Millisecond)
				reading.Add(-1)
			}
			return nil
		}))
		engine, err := Open(Options{FS: files, Dir: "data"})
		f := &fixture{t: t, engine: engine}
		f.must(err)
		f.fill("k", 300, 1, 16<<10)
		f.must(engine.Flush())
		x, err := OpenChangeIndex(2, nil, 0, 1)
		f.must(err)
		f.commit(func(b *Batch) {
			for i := range 300 {
				key := fmt.Appendf(nil, "k%06d", i)
				b.Write(User, key, 2, Stored{Count: 1})
				x.Add(key, 2, &Stored{Count: 1})
			}
		})
		f.view.ChangeIndex = *x
		slow.Store(true)
		texts := 0
		f.read(func(r *Reader) {
			_, err := r.Each(Walk{Spans: []*pb.Span{keys.All()}, After: 1, UpTo: 2, Budget: math.MaxInt, Chains: true, Awaited: awaited}, func(c *Cursor) bool {
				if c.Chain(1, 2).Base.Kind == chain.Text {
					texts++
				}
				return true
			})
			f.must(err)
		})
		if f.must(engine.Close()); texts != 300 || overlapped.Load() != awaited {
			t.Errorf("awaited: %t. It found %d values beneath, and reads overlapped: %t", awaited, texts, overlapped.Load())
		}
	}
}

func TestAChainHasARewindThatTheIndexHasForgotten(t *testing.T) {
	f := newFixture(t)
	x, err := OpenChangeIndex(2, nil, 1, 1)
	f.must(err)
	f.commit(func(b *Batch) {
		for i, v := range []Stored{{Exists: true, Value: []byte("bad"), Count: 1}, {RewoundTo: 1}} {
			b.Write(User, []byte("k"), int64(2+i), v)
			x.Add([]byte("k"), int64(2+i), &v)
		}
	})
	x.LastRewound(3)
	f.view = View{Span: everything[0], Threshold: 1, Rewound: 3, ChangeIndex: *x}
	var switched int64
	f.read(func(r *Reader) {
		_, err := r.Each(Walk{Spans: everything, After: 1, UpTo: 9, Chains: true, Budget: 1000}, func(c *Cursor) bool {
			switched = c.Chain(1, 9).LastSwitch()
			return true
		})
		f.must(err)
	})
	if switched != 3 {
		t.Errorf("the chain's last switch is at %d", switched)
	}
}

func TestRewindsVersionAtASuspectTimeIsNoWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	x, err := OpenChangeIndex(2, nil, 0, 0)
	f.must(err)
	x.Add([]byte("a"), 10, &Stored{Exists: true, Tag: "bad", Count: 1})
	x.Add([]byte("a"), 20, &Stored{RewoundTo: 5})
	x.Add([]byte("b"), 30, &Stored{Exists: true, Tag: "bad", Count: 1})
	f.view.ChangeIndex = *x
	f.read(func(r *Reader) {
		var times []int64
		chosen := Selection{After: 1, UpTo: 30, Filter: &pb.Filter{Tags: []string{"bad"}}, Suspects: &pb.Suspects{Until: 15}}
		all, err := r.EachWrite(WritesWalk{Spans: everything, Selection: chosen, Most: 10}, func(c *chain.Chain) bool {
			times = append(times, c.Writes[0].At)
			return true
		})
		if f.must(err); !all || !slices.Equal(times, []int64{10, 30}) {
			t.Errorf("the writes are at %v, and those are all: %t", times, all)
		}
	})
}

func TestWalkForSomeTimesMergesOnlyTheirKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	x, err := OpenChangeIndex(2, nil, 0, 0)
	f.must(err)
	const keys, last = 1000, 3000
	f.commit(func(b *Batch) {
		for at := int64(2); at <= last+1; at++ {
			x.Add(fmt.Appendf(nil, "k%04d", at%keys), at, &Stored{Exists: true, Count: 1})
		}
		x.Seal(b, last+1, 4<<10)
	})
	f.view.ChangeIndex = *x
	f.read(func(r *Reader) {
		found, merged := map[string]int{}, 0
		_, err := r.Each(Walk{Spans: everything, After: 1, UpTo: last + 1, Only: []Selection{WrittenAt([]int64{7, 1500, 2999})}, Budget: math.MaxInt, Chains: true}, func(c *Cursor) bool {
			found[string(c.Key())], merged = len(c.Peek().Writes), c.changed.merged
			return true
		})
		if f.must(err); !maps.Equal(found, map[string]int{"k0007": 3, "k0500": 3, "k0999": 3}) || merged > last/20 {
			t.Errorf("it merged %d changes, and found %v", merged, found)
		}
	})
}
