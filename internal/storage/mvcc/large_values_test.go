package mvcc

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPassesShareTheRoomForLargeValues(t *testing.T) {
	e, err := Open(Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	b := e.NewBatch()
	b.Write(User, []byte("large"), 5, Stored{Exists: true, Value: make([]byte, 3<<20), Count: 1})
	b.Write(User, []byte("small"), 5, Stored{Exists: true, Value: make([]byte, 100), Count: 1})
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
	read := func(key string) (*Reader, error) {
		r, err := e.NewReader(View{Span: keys.All()})
		if err != nil {
			t.Fatal(err)
		}
		r.BoundLargeValues()
		_, err = r.Each(Walk{Spans: []*pb.Span{keys.Point([]byte(key))}, After: 1, UpTo: 9, Budget: math.MaxInt}, func(c *Cursor) bool { return c.Chain(1, 9) != nil })
		return r, err
	}
	first, alone := read("large")
	second, beside := read("large")
	third, small := read("small")
	if alone != nil || !pb.Is(beside, pb.Code_OVERLOADED) || small != nil {
		t.Errorf("the first pass ended in %v, another beside it in %v, and one of small values in %v", alone, beside, small)
	}
	for _, r := range []*Reader{first, second, third} {
		r.Close()
	}
	last, err := read("large")
	if last.Close(); err != nil || e.largeValues.Load() != 0 {
		t.Errorf("afterwards a pass ended in %v, and %d bytes are held", err, e.largeValues.Load())
	}
}
