package mvcc

import (
	"bytes"
	"errors"
)

// maxCuts bounds the memory of SplitKey. Its answer is within 2/maxCuts of the best one.
const maxCuts = 512

// cut is a key, and the bytes stored below it.
type cut struct {
	key  []byte
	left uint64
}

// SplitKey returns the key that comes closest to halving the view's stored bytes, the bytes below
// it and the total. The key is nil if the view holds fewer than two. It reads the whole view.
func (r *Reader) SplitKey() (key []byte, left, total uint64, err error) {
	lower, upper := r.view.Space.bounds(r.view.Span)
	it, err := cloneWithin(r.it, lower, upper)
	if err != nil {
		return nil, 0, 0, err
	}
	var (
		cuts      []cut
		last      cut // the start of the present key
		gap, next uint64
	)
	for it.First(); it.Valid(); it.Next() {
		prefix, _, ok := splitVersion(it.Key())
		if !ok {
			return nil, 0, 0, errors.Join(errMalformed, it.Close())
		}
		if name := nameOf(prefix); total == 0 || !bytes.Equal(name, last.key) {
			last = cut{append(last.key[:0], name...), total}
		}
		total += uint64(len(it.Key()) + valueSize(it))
		// Keeping the start of each key that reaches the next mark keeps both ends of a huge one.
		if total > next && last.left > 0 && (len(cuts) == 0 || cuts[len(cuts)-1].left < last.left) {
			cuts = append(cuts, cut{bytes.Clone(last.key), last.left})
			if next = total + gap; len(cuts) >= 2*maxCuts {
				gap = total / maxCuts
				cuts = thin(cuts, gap)
			}
		}
	}
	if err := it.Close(); err != nil {
		return nil, 0, 0, err
	}
	if last.left > 0 {
		cuts = append(cuts, last)
	}
	for _, c := range cuts {
		if key == nil || min(c.left, total-c.left) > min(left, total-left) {
			key, left = c.key, c.left
		}
	}
	return key, left, total, nil
}

// thin drops the cuts whose neighbours on both sides are within gap of each other.
func thin(cuts []cut, gap uint64) []cut {
	kept := cuts[:1]
	for i := 1; i < len(cuts); i++ {
		if i == len(cuts)-1 || cuts[i+1].left-kept[len(kept)-1].left > 2*gap {
			kept = append(kept, cuts[i])
		}
	}
	return kept
}
