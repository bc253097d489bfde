package mvcc

import (
	"errors"
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

var errPassed = errors.New("a span delete has passed over the key")

// ReplacedSince reports whether anything but adds has happened to a key after since: a put, a deletion, a rewind,
// or the deletion of a span that found it absent. It fails with TOO_OLD if the history that would show that may have been collected.
func (r *Reader) ReplacedSince(key []byte, since int64) (replaced bool, err error) {
	point := []*pb.Span{keys.Point(key)}
	if err := r.ReadableIn(point, since); err != nil {
		return false, err
	}
	exists := false
	err = r.Visit(key, func(h *History) {
		for v := range h.Sparse(since, math.MaxInt64) {
			if replaced = !h.Load(v).Added; replaced {
				return
			}
		}
		exists = h.Load(h.AsOf(since)).Exists
	})
	if err != nil || replaced || exists {
		return replaced, err
	}
	err = r.VisitSpanDeletes(point, since, math.MaxInt64, nil, func(d SpanDelete) error {
		if d.Has(key) {
			return errPassed
		}
		return nil
	})
	if errors.Is(err, errPassed) {
		return true, nil
	}
	return false, err
}
