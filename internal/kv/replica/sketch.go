package replica

import (
	"bytes"
	"cmp"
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
	} else if t := q.named(); t != nil {
		for key := range keys.NamedBy(t) {
			q.outline.add(key)
		}
	} else {
		q.outline = sketchOf(q.keys())
	}
}

func (k *sketch) add(key []byte) {
	if one := sketchOfKey(key); k.mask == 0 || k.only == one.only {
		*k = one
	} else {
		*k = sketch{mask: k.mask | one.mask}
	}
}

// named returns a transaction that names all of a request's keys one by one, or nil. Most conflicts can be ruled out from that, without making the set.
func (q *Request) named() *pb.Txn {
	if t := cmp.Or(q.part, q.GetTxn()); t != nil && keys.Steps(t) <= fewWrites && keys.NamesOnlyKeys(t) {
		return t
	}
	return nil
}

// meets reports whether any of a request's keys is in a set.
func (q *Request) meets(set []*pb.Span) bool {
	if get := q.GetGet(); len(get.GetKeys()) == 1 {
		return keys.Has(set, get.Keys[0])
	}
	t := q.named()
	if t == nil {
		return keys.Meet(set, q.keys())
	}
	for key := range keys.NamedBy(t) {
		if keys.Has(set, key) {
			return true
		}
	}
	return false
}

// has reports whether a key is one of a request's.
func (q *Request) has(key []byte) bool {
	if get := q.GetGet(); len(get.GetKeys()) == 1 {
		return bytes.Equal(get.Keys[0], key)
	}
	return keys.Has(q.keys(), key)
}
