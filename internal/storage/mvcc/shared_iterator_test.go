package mvcc

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
)

func TestWaitingReadersShareAnIteratorAndKeepTheirMoment(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	var readers []*Reader
	var wants []string
	open := func(want string) {
		for range 3 {
			r, err := f.engine.NewReader(f.view)
			f.must(err)
			readers, wants = append(readers, r), append(wants, want)
		}
		if last := readers[len(readers)-3:]; last[0].sharedIterator != last[2].sharedIterator {
			t.Errorf("the readers of %.10q have an iterator each", want)
		}
	}
	f.put("k", 10, "first", "")
	open("first")
	f.put("k", 11, "second", "")
	open("second")

	// A large snapshot is ingested, and passes through no batch.
	other.put("k", 12, "ingested", "")
	other.fill("z", 64, 12, 256<<10)
	out, err := other.engine.NewOutgoing(2, User, keys.All())
	f.must(err)
	data, _, err := out.Next(math.MaxInt32)
	f.must(err)
	_, err = f.receive(2, keys.All(), [][]byte{data}).Commit(keys.All())
	f.must(err)
	open("ingested")

	for i, r := range readers {
		if i%4 != 1 { // the others close unused
			v, err := r.Get([]byte("k"), math.MaxInt64)
			if f.must(err); string(v.Value) != wants[i] {
				t.Errorf("reader %d has %q, want %q", i, v.Value, wants[i])
			}
		}
		f.must(r.Close())
	}
	// Closing the engine fails if an iterator is left open.
}
