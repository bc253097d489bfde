package mvcc

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestReadingAheadChangesNoAnswer(t *testing.T) {
	f, x := indexed(t, 600)
	f.view.ChangeIndex = *x
	spans := []*pb.Span{keys.Prefix([]byte("k001")), keys.Prefix([]byte("k02"))} // the index names keys between them, and beyond
	var found [2]int
	for i := range found {
		f.engine.options.ManualFlush = i == 0
		f.engine.slowReads.Store(true)
		f.read(func(r *Reader) {
			_, err := r.Each(Walk{Spans: spans, After: 1, UpTo: 600, Budget: math.MaxInt, Awaited: true}, func(*Cursor) bool {
				found[i]++
				return true
			})
			f.must(err)
		})
	}
	if f.engine.options.ManualFlush = true; found[0] == 0 || found[0] != found[1] {
		t.Errorf("the walk finds %d keys, and %d if it reads ahead", found[0], found[1])
	}
}
