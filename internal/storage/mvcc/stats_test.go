package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openTuned(t *testing.T, fs vfs.FS, tuning Tuning) *fixture {
	engine, err := Open(Options{FS: fs, Dir: "data", Tuning: tuning})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	return f
}

func TestKeysThatAreExpectedToBeAbsentCostNoReads(t *testing.T) {
	fs := vfs.NewMem()
	f := openTuned(t, fs, Tuning{})
	f.fill("k", 4000, 10, 1000)
	f.must(f.engine.compactAll())
	f.must(f.engine.Close())
	const sought = 100
	for _, expected := range []bool{false, true} {
		f = openTuned(t, fs, Tuning{})
		f.read(func(r *Reader) {
			if expected {
				r.ExpectAbsent()
			}
			for i := range sought {
				if v, err := r.Get(fmt.Appendf(nil, "k%06d/absent", 40*i), 10); err != nil || v.Exists {
					t.Fatalf("an absent key reads as %v, %v", v, err)
				}
			}
			if v, err := r.Get([]byte("k000007"), 10); err != nil || !v.Exists {
				t.Fatalf("a present key reads as %v, %v", v, err)
			}
		})
		if s := f.engine.Stats(); expected && s.Reads > sought/4 || !expected && s.Reads < sought || s.Levels[len(s.Levels)-1].Bytes < 4e6 {
			t.Errorf("with absence expected %v: %+v", expected, s)
		}
		f.must(f.engine.Close())
	}
}

func TestZstdShrinksTheLastLevelAndMayBeTurnedOffAgain(t *testing.T) {
	size := func(zstd bool) int64 {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
		f := openTuned(t, fs, Tuning{Zstd: zstd})
		for range 2 { // a table with nothing beneath it would only be moved
			for i := range 2000 {
				f.put(fmt.Sprint("k", i), 10, fmt.Sprintf(`{"id":"%x%x","total":%d}`, random.Uint64(), random.Uint64(), random.Uint64()), "")
			}
			f.must(f.engine.compactAll())
		}
		f.must(f.engine.Close())
		f = openTuned(t, fs, Tuning{Zstd: !zstd})
		f.mustHold("k7", 10)
		defer func() { f.must(f.engine.Close()) }()
		return f.engine.db.Metrics().Total().TablesSize
	}
	if usual, small := size(false), size(true); small > usual*4/5 {
		t.Errorf("the tables take %d bytes, and %d with Zstd", usual, small)
	}
}
