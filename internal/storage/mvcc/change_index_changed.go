package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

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
	// held has the changes of a key that is not yet known to be wanted.
	held []heldChange
	// merged counts the changes.
	merged int
	// arena has the bodies and the facts.
	arena []byte
}

// heldChange has no pointers, which would make each one cost the garbage collector's barrier.
type heldChange struct {
	at           int64
	body, writer int32
	// fact is where its facts start.
	fact int
}

// A plan reads all of a large index, and a fresh copy of it for each page would make much work for the garbage collector.
var spareKeys = sync.Pool{New: func() any { return new(changedKeys) }}

func newChangedKeys(yield func()) *changedKeys {
	k, _ := spareKeys.Get().(*changedKeys)
	k.yield = yield
	return k
}

// only has it give some keys, which are in order, and no others.
func (k *changedKeys) only(keys [][]byte) *changedKeys {
	k.start(nil, nil)
	for _, key := range keys {
		k.ahead = append(k.ahead, changedKey{key: key})
	}
	return k
}

// release may be called on nil.
func (k *changedKeys) release() {
	const mostBytes, mostWrites = 8 << 20, 16 << 10
	if k != nil && cap(k.arena) <= mostBytes && cap(k.held) <= mostWrites {
		*k = changedKeys{ahead: k.ahead[:0], names: k.names[:0], writes: k.writes[:0], held: k.held[:0], arena: k.arena[:0]}
		spareKeys.Put(k)
	}
}

// keep returns a reader of a copy of what b reads. The copy lasts until release.
func (k *changedKeys) keep(b bodyReader) bodyReader {
	for _, part := range []*[]byte{&b.body, &b.facts} {
		if len(k.arena)+len(*part) > cap(k.arena) {
			k.arena = make([]byte, 0, max(min(2*cap(k.arena), 8<<20), len(*part), 64<<10))
		}
		if start := len(k.arena); *part != nil {
			k.arena = append(k.arena, *part...)
			*part = k.arena[start:]
		}
	}
	return b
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
		if !k.pass(b) {
			k.names = k.names[:names]
			continue
		}
		k.addWrites(&next)
		k.ahead = append(k.ahead, next)
	}
	return len(k.ahead) > 0 && !k.malformed
}

// pass moves past the changes of one key, of which b has the first, and reports whether the key is wanted.
func (k *changedKeys) pass(b *selectedBody) (wanted bool) {
	const changesPerYield = 4096
	k.held = k.held[:0]
	for again := true; again; b, again = k.top() {
		if b.chunk == nil {
			wanted = true
		} else if w := b.chunk.writer(b.writer); w == nil {
			k.malformed = true
		} else {
			k.held = append(k.held, heldChange{b.at, int32(k.tree[0].body()), int32(b.writer), b.fact})
			wanted = wanted || (w.wanted || b.chunk.wanted.suspects(b.at)) && b.chunk.wanted.hasTime(b.at)
		}
		if k.pop(); k.merged%changesPerYield == changesPerYield-1 {
			k.yield()
		}
		k.merged++
	}
	return wanted
}

// addWrites gives a key the changes that are held.
func (k *changedKeys) addWrites(key *changedKey) {
	if inOrder := func(a, b heldChange) int { return cmp.Compare(a.at, b.at) }; len(k.held) > 1 && !slices.IsSortedFunc(k.held, inOrder) {
		slices.SortFunc(k.held, inOrder) // the chunks of a rebuild overlap in time
	}
	key.end = key.first + len(k.held)
	k.writes = slices.Grow(k.writes, len(k.held))[:key.end]
	for i, c := range k.held {
		b, w := &k.bodies[c.body], &k.writes[key.first+i]
		result, ok := readFacts(b.facts[c.fact:], c.at, b.chunk.writers[c.writer].by, w)
		if k.malformed = k.malformed || !ok; i == 0 {
			key.beneath = result - w.Number
		}
	}
}
