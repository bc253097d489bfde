package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// An erased key's value can be quoted outside its own versions: in the premises that another key's version keeps, and in the meta range.

const (
	// blankedPart is followed by a user's key whose premises have been blanked, until its old tables have been compacted.
	blankedPart = "b"
	// walkStride is how many entries a walk takes with one iterator, which keeps replaced files from being removed.
	walkStride = 10_000
)

// SetErased tells the engine which keys are erased. A scrub blanks the premises about them, and so does a snapshot as it arrives.
func (e *Engine) SetErased(set []*pb.Span) { e.erased.Store(&set) }

func (e *Engine) erasedKeys() []*pb.Span {
	if set := e.erased.Load(); set != nil {
		return *set
	}
	return nil
}

// blanked returns an encoded version with blank premises about erased keys, or nil if it has no others.
func (e *Engine) blanked(value []byte, scratch *Stored) []byte {
	erased := e.erasedKeys()
	if len(erased) == 0 || !scratch.decode(value) || !keys.BlankPremises(bytes.Clone(scratch.Premises), erased) {
		return nil
	}
	value = bytes.Clone(value)
	scratch.decode(value)
	keys.BlankPremises(scratch.Premises, erased)
	return value
}

// walk visits the entries of a region's span, and sees no one state of them.
func (e *Engine) walk(ctx context.Context, region byte, span *pb.Span, visit func(key, value []byte) error) error {
	for lower, upper := regionBounds(region, span); lower != nil; {
		it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		it.First()
		for n := 0; n < walkStride && it.Valid() && err == nil; n++ {
			err = visit(it.Key(), it.Value())
			it.Next()
		}
		if lower = nil; it.Valid() {
			lower = bytes.Clone(it.Key())
		}
		if err := errors.Join(err, it.Close(), ctx.Err()); err != nil {
			return err
		}
		e.yield()
	}
	return nil
}

// blankPremises reads every version, since any may have a premise about any key.
func (e *Engine) blankPremises(ctx context.Context) error {
	var scratch Stored
	return e.walk(ctx, regionUser, nil, func(key, value []byte) error {
		if e.blanked(value, &scratch) == nil {
			return nil
		}
		if err := e.db.Set(appendPrefix(nil, regionOwn, slices.Concat([]byte(blankedPart), nameOf(key[:split(key)]))), nil, pebble.NoSync); err != nil {
			return err
		}
		return e.rewrite(key, func(value []byte) []byte {
			if blank := e.blanked(value, &scratch); blank != nil {
				return blank
			}
			return value
		})
	})
}

// compactBlanked goes by what blankPremises has stored, since the node may have restarted in between.
func (e *Engine) compactBlanked(ctx context.Context) error {
	return e.walk(ctx, regionOwn, keys.Prefix([]byte(blankedPart)), func(key, _ []byte) error {
		span := keys.Point(nameOf(key)[len(blankedPart):])
		if err := cmp.Or(e.compactRegion(ctx, regionUser, span), e.compactRegion(ctx, regionUser, span)); err != nil { // twice, as in Scrub
			return err
		}
		return e.db.Delete(key, pebble.NoSync)
	})
}

// MetaHas reports whether any version in the node's copy of the meta range passes a test, even one that has been replaced.
func (e *Engine) MetaHas(ctx context.Context, test func(key, value []byte) bool) (found bool, _ error) {
	var v Stored
	err := e.walk(ctx, regionMeta, nil, func(key, value []byte) error {
		found = found || v.decode(value) && test(nameOf(key[:split(key)]), v.Value)
		return nil
	})
	return found, err
}
