package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxCuts bounds the memory of SplitKey. Its answer is within 2/maxCuts of the best one.
const maxCuts = 512

// fewCuts is too few to tell where the newest writes are.
const fewCuts = 256

// longKey is how much of its first key SplitKey reads before it asks whether there is another.
const longKey = 4 << 20

// ErrOneKey says that a view is one key's long history, which has not been measured.
var ErrOneKey = errors.New("the range holds only one key")

// cut is a key, the bytes stored below it, and when it was last written.
type cut struct {
	key  []byte
	left uint64
	at   int64
}

// SplitKey returns the key to split the view at, the stored bytes below it and the total. The key is nil
// if the view holds fewer than two. It reads the whole view, unless it fails with ErrOneKey.
//
// The split halves the bytes, unless the newest writes are all on one side, as with ascending keys. The
// other side will then not grow, so it gets up to full bytes, or a multiple of that. A full of 0 always halves.
func (r *Reader) SplitKey(full uint64) (key []byte, left, total uint64, err error) {
	lower, upper := r.view.Space.bounds(r.view.Span)
	it, err := r.clone(lower, upper)
	if err != nil {
		return nil, 0, 0, err
	}
	var (
		cuts      []cut
		last      cut // the start of the present key
		gap, next uint64
		asked     = keys.Overlap(r.view.Span, keys.ReceiptKeys()) // it could be split among those
	)
	for it.First(); it.Valid(); it.Next() {
		prefix, at, ok := splitVersion(it.Key())
		if !ok {
			return nil, 0, 0, errors.Join(errMalformed, it.Close())
		}
		if name := nameOf(prefix); total == 0 || !bytes.Equal(name, last.key) {
			last = cut{append(last.key[:0], name...), total, at}
		}
		total += uint64(len(it.Key()) + valueSize(it))
		if !asked && last.left == 0 && total > longKey {
			if asked = true; r.endsWith(last.key, lower, upper) {
				return nil, 0, 0, errors.Join(ErrOneKey, it.Close())
			}
		}
		// Keeping the start of each key that reaches the next mark keeps both ends of a huge one.
		if total > next && last.left > 0 && (len(cuts) == 0 || cuts[len(cuts)-1].left < last.left) {
			cuts = append(cuts, cut{bytes.Clone(last.key), last.left, last.at})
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
	target := aim(cuts, total, full)
	miss := func(left uint64) uint64 { return max(left, target) - min(left, target) }
	for _, c := range cuts {
		if key == nil || miss(c.left) < miss(left) {
			key, left = c.key, c.left
		}
	}
	return r.countReceipts(key, left, total)
}

// endsWith reports whether a key is surely the last within some bounds.
func (r *Reader) endsWith(key, lower, upper []byte) bool {
	it, err := r.clone(lower, upper)
	if err != nil {
		return false
	}
	var prefix []byte
	ok := it.Last()
	if ok {
		prefix, _, ok = splitVersion(it.Key())
	}
	ok = ok && bytes.Equal(nameOf(prefix), key)
	return it.Close() == nil && ok
}

// countReceipts corrects a split of the view's versions for its receipts. Those under receipt keys are taken to lie above
// every version, and the others to be spread like the versions. If the first are most of the bytes, the split falls among them.
func (r *Reader) countReceipts(key []byte, left, versions uint64) (_ []byte, _, total uint64, err error) {
	var spread, above uint64
	receiptKeys := keys.ReceiptKeys()
	_, err = r.EachReceipt(r.view.Span, nil, func(receipt *pb.KeyReceipt) bool {
		if keys.Contains(receiptKeys, receipt.Anchor) {
			above += receiptSize(receipt)
		} else {
			spread += receiptSize(receipt)
		}
		return true
	})
	if total = versions + spread + above; err != nil || above <= total/2 {
		return key, left + uint64(float64(spread)*float64(left)/float64(max(versions, 1))), total, err
	}
	below := total - above
	_, err = r.EachReceipt(keys.Intersect(r.view.Span, receiptKeys), nil, func(receipt *pb.KeyReceipt) bool {
		if below >= total/2 && bytes.Compare(receipt.Anchor, r.view.Span.Start) > 0 {
			key, left = bytes.Clone(receipt.Anchor), below
			return false
		}
		below += receiptSize(receipt)
		return true
	})
	return key, left, total, err
}

// aim returns how many bytes should lie below the split.
func aim(cuts []cut, total, full uint64) uint64 {
	half := total / 2
	if full == 0 || len(cuts) < fewCuts {
		return half
	}
	byAge := slices.SortedStableFunc(slices.Values(cuts), func(a, b cut) int { return cmp.Compare(b.at, a.at) })
	newest := byAge[:len(cuts)/16]
	if newest[0].at == byAge[len(cuts)/2].at { // one transaction shows no direction
		return half
	}
	slices.SortFunc(newest, func(a, b cut) int { return cmp.Compare(a.left, b.left) })
	cold := max(1, (half+full/2)/full) * full
	// Quartiles let a few writes fall elsewhere.
	switch low, high := newest[len(newest)/4].left, newest[len(newest)*3/4].left; {
	case low > half:
		return min(low, cold)
	case high < half:
		return total - min(total-high, cold)
	}
	return half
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
