package fix

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// table has the chosen transactions that wrote several keys. A coordinator may have millions, so it has no pointer for each:
// an invoice and an add take under 100 bytes. A transaction is a row, which leads to a list of its claims, and each of those to its key.
//
//	key     name | exists | guessable | size | 1 + its index in sources, or 0
//	claim   the transaction's claim before, or 0 | key | goes by a put | amount | why it is held
type table struct {
	rows [][]txnRow
	// index has 1 + a row, by open addressing. Ids are hashes already.
	index   []txnRef
	records [][]byte
	// sources are the keys of which more is needed than a record has.
	sources []*pb.FixKey
	// others has the members of a component but for the one that names it.
	others map[txnRef][]txnRef
	// staleKeys have a value that was worked out as if a transaction went that stays.
	staleKeys map[recordRef]bool
	scratch   []byte
}

// txnRef is a row, and stands for a component too. recordRef is a chunk and a place in it, and is never 0.
type (
	txnRef    int32
	recordRef uint32
)

const (
	rowsPerChunk = 1 << 15
	chunkBits    = 20
	// mostTableBytes keeps references within their bits.
	mostTableBytes = 1<<32 - 64<<chunkBits
)

type txnRow struct {
	id uint64
	at int64
	// claims is the last of those that are free or held. If the row is given, it is an index in ledger.given.
	claims recordRef
	// unseen counts the writes that have yet to be added.
	unseen    int32
	component txnRef
	is        txnFlags
}

type txnFlags uint16

const (
	// Some write of the transaction is so.
	hasFree txnFlags = 1 << iota
	hasHeld
	hasOff
	hasPut
	// hasOther is for a write that is neither free nor held.
	hasOther
	// contended says that its fate may depend on other transactions'.
	contended
	// grouped says that component is set. going is set only in the row that names a component, for as long as that is part of the plan.
	grouped
	going
	// given is for the members of a component that a worker has solved.
	given
)

func (t *table) row(n txnRef) *txnRow { return &t.rows[n/rowsPerChunk][n%rowsPerChunk] }

func (t *table) len() txnRef {
	if len(t.rows) == 0 {
		return 0
	}
	return txnRef((len(t.rows)-1)*rowsPerChunk + len(t.rows[len(t.rows)-1]))
}

func (t *table) bytes() int64 {
	const sourceBytes = 400
	return int64(t.len())*int64(unsafe.Sizeof(txnRow{})) + 4*int64(len(t.index)) + sourceBytes*int64(len(t.sources)) + t.recordBytes()
}

func (t *table) recordBytes() int64 {
	if len(t.records) == 0 {
		return 0
	}
	return int64(len(t.records)-1)<<chunkBits + int64(len(t.records[len(t.records)-1]))
}

// slot returns the place in the index that has a transaction, or else the one for it.
func (t *table) slot(id uint64) *txnRef {
	mask := uint64(len(t.index) - 1)
	for i := id * 0x9e3779b97f4a7c15 >> 32; ; i++ {
		if slot := &t.index[i&mask]; *slot == 0 || t.row(*slot-1).id == id {
			return slot
		}
	}
}

func (t *table) find(id uint64) (n txnRef, found bool) {
	if len(t.index) == 0 {
		return 0, false
	}
	n = *t.slot(id)
	return n - 1, n != 0
}

// addRow returns a new row. It replaces any other of that transaction in the index.
func (t *table) addRow(r txnRow) txnRef {
	n := t.len()
	if int(n) >= len(t.index)*3/4 {
		t.index = make([]txnRef, max(2*len(t.index), 64))
		for old := range n {
			*t.slot(t.row(old).id) = old + 1
		}
	}
	if n%rowsPerChunk == 0 {
		t.rows = append(t.rows, make([]txnRow, 0, min(int(n), rowsPerChunk)))
	}
	t.rows[n/rowsPerChunk] = append(t.rows[n/rowsPerChunk], r)
	*t.slot(r.id) = n + 1
	return n
}

// store copies scratch to a new record.
func (t *table) store() recordRef {
	if n := len(t.records); n == 0 {
		t.records = [][]byte{{0}}
	} else if len(t.records[n-1])+len(t.scratch) > 1<<chunkBits {
		t.records = append(t.records, make([]byte, 0, 1<<chunkBits))
	}
	n := len(t.records) - 1
	at := recordRef(n<<chunkBits + len(t.records[n]))
	t.records[n] = append(t.records[n], t.scratch...)
	return at
}

func (t *table) record(at recordRef) rows.Fields {
	return rows.Fields{Rest: t.records[at>>chunkBits][at&(1<<chunkBits-1):]}
}

func appendBool(b []byte, is bool) []byte {
	if is {
		return append(b, 1)
	}
	return append(b, 0)
}

// addKey keeps k itself only if told to, or if it has later writers.
func (t *table) addKey(k *pb.FixKey, keep bool) recordRef {
	source := 0
	if keep || len(k.LaterWriters) > 0 {
		t.sources = append(t.sources, k)
		source = len(t.sources)
	}
	t.scratch = appendBool(appendBool(rows.AppendField(t.scratch[:0], k.Key), k.Exists), isGuessable(k))
	t.scratch = binary.AppendUvarint(binary.AppendUvarint(t.scratch, uint64(k.Size)), uint64(source))
	return t.store()
}

func (t *table) key(at recordRef) componentKey {
	in := t.record(at)
	k := componentKey{record: at, name: slices.Clip(in.Bytes()), exists: in.Uvarint() != 0, guessable: in.Uvarint() != 0, size: int(in.Uvarint())}
	if source := in.Uvarint(); source != 0 {
		k.source = t.sources[source-1]
	}
	return k
}

func (t *table) addClaim(r *txnRow, key recordRef, c *pb.FixClaim) {
	why, _ := c.Why.MarshalVT() // it has no field that can fail
	t.scratch = binary.LittleEndian.AppendUint32(binary.AppendUvarint(t.scratch[:0], uint64(r.claims)), uint32(key))
	t.scratch = rows.AppendField(binary.AppendVarint(appendBool(t.scratch, !c.Add || c.Created), c.Amount), why)
	r.claims = t.store()
}

// eachClaim gives f each of a transaction's keys, with the packed reason if it is held there.
func (t *table) eachClaim(r *txnRow, f func(k componentKey, why []byte)) {
	for at := r.claims; at != 0; {
		in := t.record(at)
		at = recordRef(in.Uvarint())
		k := t.key(recordRef(binary.LittleEndian.Uint32(in.Fixed(4))))
		k.put, k.amount, k.claims = in.Uvarint() != 0, in.Varint(), 1
		f(k, in.Bytes())
	}
}

// load fills g with a component. Any number of tasks may call it while the table does not change.
func (t *table) load(g *component, n txnRef) {
	*g = component{ref: n, members: g.members[:0], keys: g.keys[:0], first: t.row(n).at}
	take := func(r *txnRow) {
		g.members, g.first = g.members.Append(r.id, r.at), min(g.first, r.at)
		t.eachClaim(r, func(k componentKey, _ []byte) {
			if !k.put && len(t.others[n]) > 0 {
				k.adders = []uint64{r.id}
			}
			g.keys = append(g.keys, k)
		})
	}
	take(t.row(n))
	for _, other := range t.others[n] {
		take(t.row(other))
	}
	g.members = sorted(g.members)
	slices.SortFunc(g.keys, func(a, b componentKey) int { return bytes.Compare(a.name, b.name) })
	merged := g.keys[:1]
	for _, k := range g.keys[1:] {
		if last := &merged[len(merged)-1]; last.record == k.record {
			last.put, last.amount, last.claims = last.put || k.put, last.amount+k.amount, last.claims+1
			last.adders = append(last.adders, k.adders...)
		} else {
			merged = append(merged, k)
		}
	}
	g.keys = merged
	g.stale = len(t.staleKeys) > 0 && slices.ContainsFunc(merged, func(k componentKey) bool { return k.put && t.staleKeys[k.record] })
}
