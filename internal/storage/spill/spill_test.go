package spill

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type item struct {
	a    uint64
	b, c uint32
	d    int64
}

// flaky is a disk whose one file can be made to misbehave.
type flaky struct {
	File
	full, failsWrites, losesWrites, flipsBits bool
}

func (f *flaky) Create() (_ File, err error) {
	f.File, err = vfs.NewMem().Create("file", vfs.WriteCategoryUnspecified)
	return f, err
}

func (f *flaky) HasRoom(int64) bool { return !f.full }

func (f *flaky) WriteAt(data []byte, offset int64) (int, error) {
	if f.failsWrites {
		return 0, syscall.EIO
	} else if f.losesWrites {
		return len(data), nil
	}
	return f.File.WriteAt(data, offset)
}

func (f *flaky) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	if f.flipsBits {
		data[3] ^= 4
	}
	return n, err
}

func tinyStore(t *testing.T, disk Disk, memory int64) *Store {
	s := New(Config{Disk: disk, MemoryBytes: memory, CacheBytes: 3 * int64(Tiny.BlockBytes), Geometry: Tiny})
	t.Cleanup(s.Close)
	return s
}

// Several tasks share a store, and each reuses the room that the others free.
func TestListsActAsSlices(t *testing.T) {
	s := tinyStore(t, new(flaky), 2000)
	var tasks sync.WaitGroup
	for seed := range uint64(4) {
		tasks.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			next := func() item { return item{random.Uint64(), random.Uint32(), random.Uint32(), random.Int64()} }
			for range 40 {
				want := make([]item, random.IntN(30))
				l := Make[item](s, len(want))
				for range 150 {
					switch x, i := next(), random.IntN(len(want)+1); {
					case i == len(want) || x.b%5 == 0:
						l.Push(x)
						want = append(want, x)
					case x.b%5 == 1:
						more := []item{x, next(), next(), next(), next(), next()}[:x.c%7]
						l.Append(more)
						want = append(want, more...)
					case x.b%5 == 2:
						l.Set(i, x)
						want[i] = x
					case l.Get(i) != want[i] || l.Pop() != want[len(want)-1]:
						t.Errorf("seed %d read an item wrongly", seed)
					default:
						want = want[:len(want)-1]
					}
				}
				if l.MoveTo(s); !slices.Equal(slices.Collect(l.All()), want) {
					t.Errorf("seed %d has the wrong items", seed)
				}
				l.Free()
			}
		})
	}
	tasks.Wait()
	if s.Err() != nil || s.FileBytes() == 0 || s.FileBytes() > 200<<10 || s.Bytes() != s.cfg.CacheBytes {
		t.Errorf("the store ends with %d bytes in memory, %d on disk, and the error %v", s.Bytes(), s.FileBytes(), s.Err())
	}
}

func TestAListTakesLittleMemoryHoweverLongItIs(t *testing.T) {
	const n, memory = 1 << 20, 1 << 20
	s := New(Config{Disk: new(flaky), MemoryBytes: memory, CacheBytes: 64 << 10})
	defer s.Close()
	l := Make[item](s, 0)
	for i := range uint64(n) {
		l.Push(item{a: i})
	}
	if got := l.Get(n / 2); got.a != n/2 || s.Bytes() > memory*5/4 || s.Err() != nil {
		t.Errorf("it has %v in %d bytes: %v", got, s.Bytes(), s.Err())
	}
}

func TestSortedSortsWhatDoesNotFit(t *testing.T) {
	s := tinyStore(t, new(flaky), 100)
	for _, n := range []int{0, 1, 7, 8, 3000} {
		for _, run := range []int{1, 7, 600} {
			var all []int
			for range n {
				all = append(all, rand.IntN(n))
			}
			if got := slices.Collect(Sorted(s, slices.Values(all), run, cmp.Compare)); !slices.Equal(got, slices.Compact(slices.Sorted(slices.Values(all)))) {
				t.Errorf("%d items in runs of %d: %v", n, run, got)
			}
		}
	}
	if s.Err() != nil || s.Bytes() != s.cfg.CacheBytes {
		t.Errorf("%d bytes are left, with the error %v", s.Bytes(), s.Err())
	}
}

func TestAWrongItemIsNeverReadWithoutAnError(t *testing.T) {
	for name, spoil := range map[string]func(*flaky, *Store){
		"a failed write": func(f *flaky, _ *Store) { f.failsWrites = true },
		"a lost write":   func(f *flaky, _ *Store) { f.losesWrites = true },
		"a flipped bit":  func(f *flaky, _ *Store) { f.flipsBits = true },
		"closing":        func(_ *flaky, s *Store) { s.Close() },
	} {
		disk := new(flaky)
		s := tinyStore(t, disk, 0)
		l := Of(s, slices.Repeat([]int64{1}, 100))
		spoil(disk, s)
		for i := range 100 {
			l.Set(i, 2)
		}
		for i := range 100 {
			if got := l.Get(i); got != 2 && (got != 0 || s.Err() == nil) {
				t.Fatalf("after %s an item is %d, with the error %v", name, got, s.Err())
			}
		}
		if s.Err() == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestListsStayInMemoryIfTheDiskIsFull(t *testing.T) {
	s := tinyStore(t, &flaky{full: true}, 0)
	if l := Of(s, slices.Repeat([]int64{1}, 100)); l.Get(99) != 1 || s.Bytes() != 800 || !s.Overflowed() || s.Err() != nil {
		t.Errorf("the store has %d bytes, and the error %v", s.Bytes(), s.Err())
	}
}
