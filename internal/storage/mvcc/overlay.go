package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// iterator moves among a replica's stored versions. It is Pebble's, unless the replica has committed fixes that it has yet to
// settle. Each of those is then an overlay, which shows the fix's staged versions in the places where settling will put them.
// So chains, markers, walks and the index know nothing of fixes.
type iterator struct {
	*pebble.Iterator
	top *overlay
}

// overlay merges one fix's staged versions, of which a key has at most one, with the versions beneath.
type overlay struct {
	beneath iterator
	staged  *pebble.Iterator
	fix     *pb.StagedFix
	suffix  []byte
	// empty says that none of the fix's versions is within the bounds.
	empty bool

	// key is the Pebble key of the version that staged is on, as it will be stored. It is empty if there is none.
	key []byte
	// sought, unless it is empty, is a prefix such that staged is on the fix's first version at or above it.
	sought []byte
	// order compares key with beneath's, in the direction of travel. The overlay is on the staged version if that is negative.
	order          int
	reverse, valid bool
	scratch        []byte
}

// overlaid takes over an iterator that has some options, and lays the view's committed fixes over it.
func (r *Reader) overlaid(base *pebble.Iterator, options *pebble.IterOptions) (iterator, error) {
	it := iterator{Iterator: base}
	for _, f := range r.view.Fixes {
		if f.At == 0 {
			continue
		}
		staged, err := base.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{UseL6Filters: true}})
		if err != nil {
			return iterator{}, errors.Join(err, it.Close())
		}
		it.top = &overlay{beneath: it, staged: staged, fix: f, suffix: stagedSuffix(f)}
		it.top.bound(options.LowerBound, options.UpperBound)
	}
	return it, nil
}

// bound confines the staged versions to the keys between two prefixes. Either may be nil.
func (o *overlay) bound(lower, upper []byte) {
	within, span := new(pb.Span), unsettled(o.fix)
	if lower != nil {
		within.Start = nameOf(lower)
	}
	if upper != nil && upper[0] == regionUser {
		within.End = nameOf(upper)
	}
	o.key, o.sought, o.valid, o.order = o.key[:0], o.sought[:0], false, 1
	if o.empty = !keys.Overlap(within, span); !o.empty {
		o.staged.SetBounds(regionBounds(regionStaged, keys.Intersect(within, span)))
	}
}

// land notes where a move has left staged. It passes over the versions of other fixes by step.
func (o *overlay) land(valid bool, step func() bool) {
	for valid && !bytes.HasSuffix(o.staged.Key(), o.suffix) {
		valid = step()
	}
	if o.key = o.key[:0]; valid {
		name, _ := splitStaged(o.staged.Key())
		o.key = appendSuffix(appendPrefix(o.key, regionUser, name), o.fix.At)
	}
}

// inStaged returns the prefix, in the staged region, of a Pebble key.
func (o *overlay) inStaged(key []byte) []byte {
	o.scratch = append(append(o.scratch[:0], regionStaged), key[1:split(key)]...)
	return o.scratch
}

// choose follows every move, given whether beneath is on a version.
func (o *overlay) choose(valid bool) bool {
	switch {
	case len(o.key) == 0:
		o.order = 1
	case !valid:
		o.order = -1
	case o.reverse:
		o.order = compare(o.beneath.Key(), o.key)
	default:
		o.order = compare(o.key, o.beneath.Key())
	}
	o.valid = (valid || len(o.key) > 0 && o.beneath.Error() == nil) && o.staged.Error() == nil
	return o.valid
}

// passStaged moves staged on from its version.
func (o *overlay) passStaged() {
	if len(o.sought) == 0 { // it has sought one key alone
		o.key = o.key[:0]
		return
	}
	o.sought = comparer.ImmediateSuccessor(o.sought[:0], o.key[:split(o.key)])
	o.land(o.staged.Next(), o.staged.Next)
}

func (o *overlay) seekGE(key []byte) bool {
	// A history seeks back and forth within one key, and staged may have come a long way to its version.
	prefix := key[:split(key)]
	if !o.empty && (len(o.sought) == 0 || bytes.Compare(prefix, o.sought) < 0 || len(o.key) > 0 && bytes.Compare(prefix, o.key[:split(o.key)]) > 0) {
		o.land(o.staged.SeekGE(o.inStaged(key)), o.staged.Next)
		o.sought = append(o.sought[:0], prefix...)
	}
	if o.reverse = false; len(o.key) > 0 && compare(o.key, key) < 0 {
		o.passStaged()
	}
	return o.choose(o.beneath.SeekGE(key))
}

func (o *overlay) seekPrefixGE(key []byte) bool {
	o.key, o.sought, o.reverse = o.key[:0], o.sought[:0], false
	if _, at, _ := splitVersion(key); at >= o.fix.At && keys.Contains(unsettled(o.fix), nameOf(key[:split(key)])) {
		o.land(o.staged.SeekPrefixGE(o.inStaged(key)), o.staged.Next)
	}
	return o.choose(o.beneath.SeekPrefixGE(key))
}

// seekLT takes a prefix, or nil for the end.
func (o *overlay) seekLT(prefix []byte) bool {
	o.sought, o.reverse = o.sought[:0], true
	if prefix == nil {
		o.land(!o.empty && o.staged.Last(), o.staged.Prev)
		return o.choose(o.beneath.Last())
	}
	o.land(!o.empty && o.staged.SeekLT(o.inStaged(prefix)), o.staged.Prev)
	return o.choose(o.beneath.SeekLT(prefix))
}

// step moves on by a version. No walk turns round but by a seek.
func (o *overlay) step(reverse bool) bool {
	switch {
	case !o.valid:
		return false
	case reverse != o.reverse:
		panic("mvcc: an iterator turned round without a seek")
	case o.order > 0:
	case reverse:
		o.land(o.staged.Prev(), o.staged.Prev)
	default:
		o.passStaged()
	}
	switch {
	case o.order < 0:
		return o.choose(o.beneath.Valid())
	case reverse:
		return o.choose(o.beneath.Prev())
	}
	return o.choose(o.beneath.Next())
}

func (o *overlay) nextPrefix() bool {
	if !o.valid {
		return false
	}
	// Whichever is behind is on the present key, and the other may be.
	valid := o.beneath.Valid()
	both := valid && len(o.key) > 0 && bytes.Equal(o.key[:split(o.key)], o.beneath.Key()[:split(o.beneath.Key())])
	if both || o.order > 0 {
		valid = o.beneath.NextPrefix()
	}
	if both || o.order < 0 {
		o.passStaged()
	}
	return o.choose(valid)
}

// source returns Pebble's iterator that is on the present version.
func (it iterator) source() *pebble.Iterator {
	for o := it.top; o != nil; o = o.beneath.top {
		if o.order < 0 {
			return o.staged
		}
	}
	return it.Iterator
}

// The rest are as Pebble's methods of the same names.

func (it iterator) Key() []byte {
	for o := it.top; o != nil; o = o.beneath.top {
		if o.order < 0 {
			return o.key
		}
	}
	return it.Iterator.Key()
}

func (it iterator) ValueAndErr() ([]byte, error) { return it.source().ValueAndErr() }
func (it iterator) LazyValue() pebble.LazyValue  { return it.source().LazyValue() }

func (it iterator) Valid() bool {
	if it.top != nil {
		return it.top.valid
	}
	return it.Iterator.Valid()
}

func (it iterator) Error() error {
	if o := it.top; o != nil {
		return errors.Join(o.staged.Error(), o.beneath.Error())
	}
	return it.Iterator.Error()
}

func (it iterator) Close() error {
	if o := it.top; o != nil {
		return errors.Join(o.staged.Close(), o.beneath.Close())
	}
	return it.Iterator.Close()
}

func (it iterator) SetBounds(lower, upper []byte) {
	for o := it.top; o != nil; o = o.beneath.top {
		o.bound(lower, upper)
	}
	it.Iterator.SetBounds(lower, upper)
}

// SetOptions filters no staged version out.
func (it iterator) SetOptions(options *pebble.IterOptions) {
	for o := it.top; o != nil; o = o.beneath.top {
		o.bound(options.LowerBound, options.UpperBound)
	}
	it.Iterator.SetOptions(options)
}

func (it iterator) SeekGE(key []byte) bool {
	if it.top != nil {
		return it.top.seekGE(key)
	}
	return it.Iterator.SeekGE(key)
}

func (it iterator) SeekPrefixGE(key []byte) bool {
	if it.top != nil {
		return it.top.seekPrefixGE(key)
	}
	return it.Iterator.SeekPrefixGE(key)
}

func (it iterator) SeekLT(prefix []byte) bool {
	if it.top != nil {
		return it.top.seekLT(prefix)
	}
	return it.Iterator.SeekLT(prefix)
}

func (it iterator) Last() bool {
	if it.top != nil {
		return it.top.seekLT(nil)
	}
	return it.Iterator.Last()
}

func (it iterator) Next() bool {
	if it.top != nil {
		return it.top.step(false)
	}
	return it.Iterator.Next()
}

func (it iterator) Prev() bool {
	if it.top != nil {
		return it.top.step(true)
	}
	return it.Iterator.Prev()
}

func (it iterator) NextPrefix() bool {
	if it.top != nil {
		return it.top.nextPrefix()
	}
	return it.Iterator.NextPrefix()
}
