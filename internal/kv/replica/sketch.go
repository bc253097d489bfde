package replica

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// sketch tells most sets of keys apart without a look at the keys.
type sketch struct {
	// mask has a bit for each key, or every bit if there is a wider span. only is the hash of a set's one key, or 0.
	mask, only uint64
}

func sketchOf(spans []*pb.Span) (k sketch) {
	for _, s := range spans {
		if !keys.IsPoint(s) {
			return sketch{mask: math.MaxUint64}
		}
		one := sketchOfKey(s.Start)
		if k.mask |= one.mask; len(spans) == 1 {
			return one
		}
	}
	return k
}

func sketchOfKey(key []byte) sketch {
	hash := xxhash.Sum64(key)
	return sketch{mask: 1 << (hash % 64), only: hash}
}

func (k sketch) mayMeet(other sketch) bool {
	return k.mask&other.mask != 0 && (k.only == other.only || k.only == 0 || other.only == 0)
}

func (q *Request) sketched() sketch {
	if q.outline.mask == 0 {
		q.draw()
	}
	return q.outline
}

func (q *Request) draw() {
	if get := q.GetGet(); len(get.GetKeys()) == 1 {
		q.outline = sketchOfKey(get.Keys[0])
	} else if t := q.GetTxn(); t != nil && isBlind(t) && len(t.Then) == 1 {
		q.outline = sketchOfKey(t.Then[0].Key)
	} else {
		q.outline = sketchOf(q.keys())
	}
}
