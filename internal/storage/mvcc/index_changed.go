package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// changedKeys is the keys that a walk takes from the index, in order. If the bodies have their facts, each key comes with its writes.
type changedKeys struct {
	merge
	yield func()
	// Keys are merged many at a time, since the blocks that a walk reads between two of them would push the bodies out of
	// the processor's cache. ahead has those of the present batch, of which so many are passed.
	ahead         []changedKey
	passed, batch int
	// names and writes hold what ahead refers to.
	names  []byte
	writes []chain.Write
	// merged counts the changes.
	merged int
}

type changedKey struct {
	key []byte
	// writes[first:end] are its own, oldest first.
	first, end int
	// beneath is the number that the first of them was added to, if that is an add.
	beneath int64
}

// seek returns the first key at or above from, or nil. from must not fall from one call to the next, and the key is valid until then.
func (k *changedKeys) seek(from []byte) *changedKey {
	for ; k.passed < len(k.ahead) || k.fill(); k.passed++ {
		if next := &k.ahead[k.passed]; bytes.Compare(next.key, from) >= 0 {
			return next
		}
	}
	return nil
}

// fill merges the next batch, and reports whether it has any key. It takes twice as many changes each time.
func (k *changedKeys) fill() bool {
	const fewest, most = 256, 2048
	k.ahead, k.names, k.writes = k.ahead[:0], k.names[:0], k.writes[:0]
	k.passed, k.batch = 0, min(max(2*k.batch, fewest), most)
	for b, _ := k.top(); b != nil && len(k.ahead)+len(k.writes) < k.batch && !k.malformed; b, _ = k.top() {
		names := len(k.names)
		k.names = append(k.names, b.key...)
		next := changedKey{key: k.names[names:len(k.names):len(k.names)], first: len(k.writes)}
		if !k.take(b, &next) {
			k.names, k.writes = k.names[:names], k.writes[:next.first]
			continue
		}
		next.end = len(k.writes)
		k.ahead = append(k.ahead, next)
	}
	return len(k.ahead) > 0 && !k.malformed
}

// take passes the changes of one key, of which b has the first, and reports whether the key is wanted.
func (k *changedKeys) take(b *selectedBody, key *changedKey) (wanted bool) {
	const changesPerYield = 4096
	var earliest, last int64
	sorted := true
	for again := true; again; b, again = k.top() {
		if b.chunk == nil {
			wanted = true
		} else if w := b.chunk.writer(b.writer); w == nil {
			k.malformed = true
		} else {
			k.writes = slices.Grow(k.writes, 1)[:len(k.writes)+1]
			write := &k.writes[len(k.writes)-1]
			result, ok := readFacts(b.fact, b.at, w.by, write)
			if earliest == 0 || b.at < earliest {
				earliest, key.beneath = b.at, result-write.Number
			}
			k.malformed, sorted, last = k.malformed || !ok, sorted && b.at > last, b.at
			wanted = wanted || w.wanted && b.chunk.wanted.hasTime(b.at)
		}
		if k.pop(); k.merged%changesPerYield == changesPerYield-1 {
			k.yield()
		}
		k.merged++
	}
	if wanted && !sorted { // the chunks of a rebuild overlap in time
		slices.SortFunc(k.writes[key.first:], func(a, b chain.Write) int { return cmp.Compare(a.At, b.At) })
	}
	return wanted
}
