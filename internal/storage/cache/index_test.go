package cache

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func BenchmarkScatteredGets(b *testing.B) {
	const keys = 2 << 20
	c, key := New(512<<20), make([]byte, 32)
	for i := range uint64(keys) {
		binary.BigEndian.PutUint64(key, i)
		c.Put(1, key, &pb.Version{At: 1, Exists: true, Value: key[:8]})
	}
	for b.Loop() {
		binary.BigEndian.PutUint64(key, rand.Uint64N(keys))
		c.Get(1, key)
	}
}

func TestTheIndexActsAsAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, distinct := range []uint32{3, 40, 1000} {
		x, model := newIndex(), map[uint64]int{}
		// The hashes crowd around the table's end, so their runs wrap.
		draw := func() uint64 { return uint64(random.Uint32N(distinct)<<12 - random.Uint32N(5)) }
		for range 20_000 {
			if h := draw(); random.IntN(2) == 0 {
				model[h] = random.IntN(100) * entryAlign
				x.set(h, model[h])
			} else {
				delete(model, h)
				x.delete(h)
			}
			h := draw()
			want, wanted := model[h]
			if got, ok := x.get(h); ok != wanted || ok && got != want || x.len != len(model) {
				t.Fatalf("%x is at %d, %v among %d, and not at %d, %v among %d", h, got, ok, x.len, want, wanted, len(model))
			}
		}
	}
}
