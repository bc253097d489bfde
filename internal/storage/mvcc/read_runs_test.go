package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// cold returns an engine that has only tables, none of which it has read.
func cold(t *testing.T, fill func(*fixture)) *fixture {
	fs := vfs.NewMem()
	f := openTuned(t, fs, Tuning{})
	fill(f)
	f.must(f.engine.compactAll())
	f.must(f.engine.Close())
	engine, err := Open(Options{FS: fs, Dir: "data", Memory: 1 << 30})
	f = &fixture{t: t, engine: engine}
	f.must(err)
	t.Cleanup(func() { f.must(engine.Close()) })
	return f
}

func TestSettlingInShortStepsMakesFewReads(t *testing.T) {
	const count, size = 8000, 1000
	f := cold(t, func(f *fixture) {
		f.fill("k", count, 10, size)
		f.fill("k", count, 20, size)
	})
	f.rewind(30, 15, "")
	var added uint64
	for from := []byte{}; from != nil; {
		f.read(func(r *Reader) {
			edits, resume, err := r.Settle(from, 100)
			f.must(err)
			added, from = added+edits.Added, resume
		})
	}
	if s := f.engine.Stats(); added < count*size || s.Reads > 200 || s.ReadBytes > 3*count*size {
		t.Errorf("settling %d bytes took %d reads of %d bytes", added, s.Reads, s.ReadBytes)
	}
}

func TestGetsFarApartReadNothingAhead(t *testing.T) {
	f := cold(t, func(f *fixture) { f.fill("k", 8000, 10, 1000) })
	for i := range 80 {
		f.read(func(r *Reader) {
			_, err := r.Get(fmt.Appendf(nil, "k%06d", 100*i), 10)
			f.must(err)
		})
	}
	if s := f.engine.Stats(); s.ReadBytes > 80*20<<10 {
		t.Errorf("80 gets read %d bytes", s.ReadBytes)
	}
}

// There are more runs than buffers, so each is often taken from under another file.
func TestRunsThatShareBuffersReadTheirOwnBytes(t *testing.T) {
	fs, u := vfs.NewMem(), &upkeep{}
	u.runs.size = 8 << 10
	var readers sync.WaitGroup
	for n := range uint64(runBuffers) {
		name, want := fmt.Sprintf("%d.sst", n), make([]byte, 100<<10)
		_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(want)
		file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write(bytes.Clone(want))
		}
		if err == nil {
			file, err = bufferedFS{fs, u}.Open(name)
		}
		if err != nil {
			t.Fatal(err)
		}
		for seed := range uint64(3) {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(n, seed))
				for at := random.IntN(len(want)); at < len(want); at += random.IntN(100) {
					got := make([]byte, min(1+random.IntN(1000), len(want)-at))
					if _, err := file.ReadAt(got, int64(at)); err != nil || !bytes.HasPrefix(want[at:], got) {
						t.Errorf("%s has other bytes at %d: %v", name, at, err)
					}
					at += len(got)
				}
			})
		}
	}
	readers.Wait()
}

func TestSplitKeyReadsLittleOfOneHugeKey(t *testing.T) {
	for _, another := range []bool{false, true} {
		f := cold(t, func(f *fixture) {
			for at := range int64(200) {
				f.fill("k", 1, 10+at, 100<<10)
			}
			if another {
				f.put("kz", 10, "v", "")
			}
		})
		f.view.Span = &pb.Span{Start: []byte("k"), End: keys.Next([]byte("l"))}
		f.read(func(r *Reader) {
			key, _, _, err := r.SplitKey(0)
			if read := f.engine.Stats().ReadBytes; another && string(key) != "kz" || !another && (!errors.Is(err, ErrOneKey) || read > longKey) {
				t.Errorf("with another key %v, it splits at %q after reading %d bytes: %v", another, key, read, err)
			}
		})
	}
}
