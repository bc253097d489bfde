package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A fix plans a key again whenever it has changed, and last of all while its writers wait. A busy key has always changed, and has
// the longest history. So the node that reads such a key keeps a digest of what it found, and the next reading goes on from there.
// History as of a timestamp never changes, so a digest cannot be wrong. One that is lost costs only a whole reading.
// journal/following-a-fix.md has the other designs.

// digest is what a fix needs of one key's history up to a timestamp. It has no document, and is never modified.
type digest struct {
	upTo int64
	// spares is the work of reading that history, in steps.
	spares int

	// A revert's has the value as of after, and the writes since that its rule needs.
	after  int64
	base   chain.Value
	writes []neededWrite
	// earlier has the digests that it went on from, oldest first.
	earlier []digestEnd

	// That of a fix which sets fields says whether the key has a chosen write, and when it was first repaired after the snapshot, or 0.
	chosen     bool
	repairedAt int64
}

// digestEnd says how many writes a digest had as of a timestamp.
type digestEnd struct {
	upTo   int64
	writes int
}

// asOf returns the latest part of a revert's digest that ends at or before a timestamp, or nil. d may be nil.
func (d *digest) asOf(at int64) *digest {
	if d == nil || d.upTo <= at {
		return d
	}
	for _, end := range slices.Backward(d.earlier) {
		if end.upTo <= at {
			return &digest{upTo: end.upTo, after: d.after, base: d.base, writes: d.writes[:end.writes]}
		}
	}
	return nil
}

// Digests has those of a node. It is safe for concurrent use. A nil one keeps none.
type Digests struct {
	// room bounds their bytes, and mostWrites the writes of one.
	room, mostWrites int

	mu    sync.Mutex
	all   map[digestName]*digest
	bytes int
	// asked has the timestamp of each fix's latest page.
	asked map[fixName]int64
}

// fixName has more than the job, since a restored cluster may use its number again.
type fixName struct {
	job    uint64
	at, to int64
}

type digestName struct {
	fixName
	key string
}

const (
	// judgedWriteBytes is about the memory that each of a digest's writes takes while its key is judged.
	judgedWriteBytes = 512
	// idleFix is how long after its last page a fix's digests give way to any others.
	idleFix = 5 * time.Minute
)

// NewDigests returns those of a node with so much memory.
func NewDigests(memory int64) *Digests {
	const leastMemory = 256 << 20 // which is a real node's least
	return &Digests{room: int(memory / 64), mostWrites: int(max(memory, leastMemory) / 2 / judgedWriteBytes), all: map[digestName]*digest{}, asked: map[fixName]int64{}}
}

func nameOfFix(q *pb.FixQuery) fixName { return fixName{q.Fix.Job, q.Fix.At, q.To} }

func (d *digest) bytes(key string) int {
	const perEntry = 64
	return perEntry + len(key) + int(unsafe.Sizeof(*d)) + cap(d.writes)*int(unsafe.Sizeof(neededWrite{})) + cap(d.earlier)*int(unsafe.Sizeof(digestEnd{}))
}

// serves reports whether a query is one of a running fix's, which will be asked again.
func (ds *Digests) serves(q *pb.FixQuery) bool {
	return ds != nil && q.Fix.Job != 0 && !q.Tally && !q.Listing
}

// find returns a key's digest, or nil.
func (ds *Digests) find(q *pb.FixQuery, key []byte) *digest {
	if !ds.serves(q) {
		return nil
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.all[digestName{nameOfFix(q), string(key)}]
}

// keepDigest replaces a key's digest with a later one, unless the key is quickly read without.
func (p *page) keepDigest(q *pb.FixQuery, key []byte, d *digest) {
	ds := p.Digests
	if !ds.serves(q) || d.spares <= p.LongChain {
		return
	}
	name := digestName{nameOfFix(q), string(key)}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.asked[name.fixName] = max(ds.asked[name.fixName], p.request.At)
	if old := ds.all[name]; old != nil && old.upTo >= d.upTo && old.after <= d.after {
		return
	} else if old != nil {
		ds.bytes -= old.bytes(name.key)
	}
	if ds.all[name], ds.bytes = d, ds.bytes+d.bytes(name.key); ds.bytes > ds.room {
		ds.shrink(p.request.At)
	}
}

// shrink frees a quarter of the room. The digests of idle fixes go first, and then those that spare the least for their size.
func (ds *Digests) shrink(now int64) {
	maps.DeleteFunc(ds.asked, func(_ fixName, at int64) bool { return at < now-idleFix.Microseconds() })
	type ranked struct {
		digestName
		worth float64
	}
	all := make([]ranked, 0, len(ds.all))
	for name, d := range ds.all {
		r := ranked{digestName: name}
		if ds.asked[name.fixName] != 0 {
			r.worth = float64(d.spares) / float64(d.bytes(name.key))
		}
		all = append(all, r)
	}
	slices.SortFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.worth, b.worth), cmp.Compare(a.job, b.job), cmp.Compare(a.key, b.key))
	})
	for _, r := range all {
		if r.worth > 0 && ds.bytes <= ds.room*3/4 {
			break
		}
		ds.bytes -= ds.all[r.digestName].bytes(r.key)
		delete(ds.all, r.digestName)
	}
}
