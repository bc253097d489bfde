package cache

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Whatever is evicted, a hit is always the latest write, also when fills arrive late.
func TestHitIsAlwaysTheLatestWrite(t *testing.T) {
	type id struct {
		epoch uint64
		key   string
	}
	for _, limit := range []int{1, 8 * chunkBytes} {
		c, r := New(limit), rand.New(rand.NewPCG(1, uint64(limit)))
		truth := map[id]*pb.Version{}
		var fills []func()
		hits := 0
		for at := range int64(100_000) {
			k := id{r.Uint64N(2), fmt.Sprint(r.IntN(1 + r.IntN(2000)))}
			key := []byte(k.key)
			switch got := c.Get(k.epoch, key); {
			case got != nil && !proto.Equal(got, truth[k]):
				t.Fatalf("%v is %.100s, want %.100s", k, got, truth[k])
			case r.IntN(3) == 0 || truth[k] == nil:
				size := []int{0, 10, 250, 260, 3000, maxEntryBytes}[r.IntN(1+r.IntN(6))]
				v := &pb.Version{At: at, Exists: size != 10, Tag: "tag"[:r.IntN(4)], Value: bytes.Repeat([]byte{byte(at)}, size)}
				if v.User = "user"[:r.IntN(5)]; r.IntN(2) == 0 {
					v.Added, v.Amount = true, int64(r.Uint64())
				}
				truth[k] = v
				c.Put(k.epoch, key, v)
			case got == nil:
				ticket, v := c.Ticket(), truth[k]
				fills = append(fills, func() { c.Fill(ticket, k.epoch, key, v) })
			default:
				hits++
				clear(got.Value)
			}
			if len(fills) > 50 {
				fills[0]()
				fills = fills[1:]
			}
		}
		if hits < 1000 || len(c.shards[0].chunks)*chunkBytes > max(limit, chunkBytes) {
			t.Errorf("limit %d: %d hits from %d chunks", limit, hits, len(c.shards[0].chunks))
		}
	}
}

func TestFill(t *testing.T) {
	c, key := New(1<<20), []byte("k")
	c.Fill(c.Ticket(), 1, key, &pb.Version{})
	if c.Get(1, key) == nil || c.Get(2, key) != nil {
		t.Error("an absent key is not held in its epoch alone")
	}
	ticket := c.Ticket()
	c.Put(1, key, &pb.Version{At: 20, Exists: true, Value: make([]byte, maxEntryBytes)})
	c.Fill(ticket, 1, key, &pb.Version{At: 10})
	if v := c.Get(1, key); v != nil {
		t.Errorf("a read from before a write that was too large to hold left %v", v)
	}
}

func TestKeysThatAreReadOutliveAStreamOfWrites(t *testing.T) {
	c, v := New(1<<20), &pb.Version{At: 1, Exists: true, Value: make([]byte, 256)}
	c.Put(1, []byte("hot"), v)
	for i := range 50_000 {
		c.Put(1, fmt.Append(nil, i), v)
		if i%100 == 0 && c.Get(1, []byte("hot")) == nil {
			t.Fatalf("evicted after %d writes", i)
		}
	}
	if c.Get(1, []byte("0")) != nil {
		t.Error("nothing was evicted")
	}
}

// BenchmarkPlainMix reads and writes a million keys, close to Zipfian 0.99, with room for a third of them.
func BenchmarkPlainMix(b *testing.B) {
	const keys = 1_000_000
	c, v := New(keys/3*350), &pb.Version{At: 1, Exists: true, Value: make([]byte, 256)}
	r := rand.New(rand.NewPCG(1, 1))
	ranks := make([]uint32, 1<<23)
	for i := range ranks {
		ranks[i] = uint32(math.Pow(keys, r.Float64()))
	}
	var key [32]byte
	var reads, hits float64
	for i := 0; b.Loop(); i++ {
		rank := ranks[i%len(ranks)]
		key[0], key[1], key[2] = byte(rank), byte(rank>>8), byte(rank>>16)
		if i%5 == 0 {
			c.Put(1, key[:], v)
		} else if reads++; c.Get(1, key[:]) != nil {
			hits++
		} else {
			c.Fill(c.Ticket(), 1, key[:], v)
		}
	}
	b.ReportMetric(100*hits/reads, "%hits")
}
