package concurrency

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Sketch tells most sets of keys apart without a look at the keys.
type Sketch struct {
	// mask has a bit for each key, or every bit if there is a wider span. only is the hash of a set's one key, or 0.
	mask, only uint64
}

// SketchOf returns that of a set.
func SketchOf(spans []*pb.Span) (k Sketch) {
	for _, s := range spans {
		if !keys.IsPoint(s) {
			return Sketch{mask: math.MaxUint64}
		}
		k.Add(s.Start)
	}
	return k
}

// SketchOfKey returns that of one key.
func SketchOfKey(key []byte) Sketch {
	hash := xxhash.Sum64(key)
	return Sketch{mask: 1 << (hash % 64), only: hash}
}

// Join returns one that has the keys of both.
func (k Sketch) Join(other Sketch) Sketch { return Sketch{mask: k.mask | other.mask} }

// MayMeet is false only if the two sets share no key.
func (k Sketch) MayMeet(other Sketch) bool {
	return k.mask&other.mask != 0 && (k.only == other.only || k.only == 0 || other.only == 0)
}

// Sketched returns the sketch of the request's keys.
func (g *Guard) Sketched() Sketch {
	if g.outline.mask == 0 {
		g.draw()
	}
	return g.outline
}

func (g *Guard) draw() {
	if get := g.GetGet(); len(get.GetKeys()) == 1 {
		g.outline = SketchOfKey(get.Keys[0])
	} else if t := g.named(); t != nil {
		for key := range keys.NamedBy(t) {
			g.outline.Add(key)
		}
	} else {
		g.outline = SketchOf(g.Keys())
	}
}

// Add adds a key.
func (k *Sketch) Add(key []byte) {
	if one := SketchOfKey(key); k.mask == 0 || k.only == one.only {
		*k = one
	} else {
		*k = Sketch{mask: k.mask | one.mask}
	}
}

// fewKeys is the most that are worth looking at one by one.
const fewKeys = 256

// named returns a transaction that names all of a request's keys one by one, or nil. Most conflicts can be ruled out from that, without making the set.
func (g *Guard) named() *pb.Txn {
	if t := cmp.Or(g.Part, g.GetTxn()); t != nil && keys.Steps(t) <= fewKeys && keys.NamesOnlyKeys(t) {
		return t
	}
	return nil
}

// Meets reports whether any of a request's keys is in a set.
func (g *Guard) Meets(set []*pb.Span) bool {
	if get := g.GetGet(); len(get.GetKeys()) == 1 {
		return keys.Has(set, get.Keys[0])
	}
	t := g.named()
	if t == nil {
		return keys.Meet(set, g.Keys())
	}
	for key := range keys.NamedBy(t) {
		if keys.Has(set, key) {
			return true
		}
	}
	return false
}

// Has reports whether a key is one of a request's.
func (g *Guard) Has(key []byte) bool {
	if get := g.GetGet(); len(get.GetKeys()) == 1 {
		return bytes.Equal(get.Keys[0], key)
	}
	return keys.Has(g.Keys(), key)
}
