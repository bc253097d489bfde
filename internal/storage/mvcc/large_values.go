package mvcc

import (
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A version's header is stored with its value, so a pass that only judges a chain still loads each large value whole. Pebble's
// iterator then keeps the last that it read of each of five files, and a page may copy three more. A repair has dozens of pages
// under way on a node, so each takes room for those before it loads the first. It never waits for room, since it holds a worker.

// heldValues is how many large values one page may hold at once.
const heldValues = 8

var errNoRoomForValues = pb.Errorf(pb.Code_OVERLOADED, "the node's other pages hold too many large values")

// valueRoom is one reader's share of the engine's room for large values.
type valueRoom struct {
	all        *atomic.Int64
	held, most int64
}

// BoundLargeValues makes a pass fail with OVERLOADED if it meets a large value while other such readers hold too many.
func (r *Reader) BoundLargeValues() {
	r.valueRoom.all, r.valueRoom.most = &r.engine.largeValues, r.engine.options.Memory
}

// admit takes room for values of some size. A reader that is alone has any room that it needs. It may be called on nil.
func (v *valueRoom) admit(it iterator) error {
	if v == nil || v.all == nil {
		return nil
	}
	size := int64(valueSize(it))
	more := heldValues*size - v.held
	if size < largeValue || more <= 0 {
		return nil
	}
	if all := v.all.Add(more); all > v.most && all > v.held+more {
		v.all.Add(-more)
		return errNoRoomForValues
	}
	v.held += more
	return nil
}

func (v *valueRoom) release() {
	if v.held > 0 {
		v.all.Add(-v.held)
		v.held = 0
	}
}
