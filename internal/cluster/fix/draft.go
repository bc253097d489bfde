package fix

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A draft's transactions were computed in order, each seeing the writes of those before. One commits only if the keys that it
// read are unchanged since its snapshot, and if the earlier ones whose writes it read commit too.
// So must the earlier ones that read a key which it writes, or they would see that write when they are drafted again.
//
//	                 key a              key b
//	transaction 0    reads, puts                        a is unchanged since its snapshot
//	transaction 1                       reads, puts     so is b
//	transaction 2    reads              adds            0 and 1 commit
//
// A key that no transaction reads, puts or deletes is only added to. Adds commute, so others may add to it too.

// maxTouches bounds how often the draft's transactions name or scan the keys that it writes.
const maxTouches = 4 << 20

const maxDraftTxns = 1_000_000

// draft is a DraftContent that has been checked, with the order among its transactions. It is never modified.
type draft struct {
	txns []draftTxn
	// written has the keys that it writes, in order.
	written []*draftKey
	// runs divide the transactions into those that depend on each other. Each is in order.
	runs [][]int
	// points, in order, and scans are the spans of the transactions' snapshots.
	points []draftRead
	scans  scanTree
	byID   map[uint64]int
}

type draftRead struct {
	*pb.Span
	txn int
}

type draftTxn struct {
	*pb.DraftTxn
	// id follows from its contents, and from how many earlier transactions have the same.
	id uint64
	// keys are those of its writes, and run is the index of its own.
	keys []*draftKey
	run  int
	// snapshot has the keys that must be unchanged from since on, and follows has the others that must be unchanged.
	// since is ReadAt, or that of a later transaction which read earlier and follows one of its writes.
	since    int64
	snapshot []*pb.Span
	follows  []dependency
	// awaits has the keys that it is the next to write after an earlier transaction has read them.
	awaits []dependency
}

// dependency is a key that an earlier transaction has written or read.
type dependency struct {
	key []byte
	txn int
}

type draftKey struct {
	key []byte
	// writers are in order.
	writers []draftWrite
	// guarded says that some transaction depends on what the key holds, and added that some adds to it.
	guarded, added bool
}

type draftWrite struct {
	*pb.Write
	txn int
}

func (d *draft) find(key []byte) int {
	i, _ := slices.BinarySearchFunc(d.written, key, func(k *draftKey, key []byte) int { return bytes.Compare(k.key, key) })
	return i
}

// within returns the written keys of a span.
func (d *draft) within(span *pb.Span) []*draftKey {
	if len(span.End) == 0 {
		return d.written[d.find(span.Start):]
	}
	return d.written[d.find(span.Start):d.find(span.End)]
}

func newDraft(content *pb.DraftContent) (*draft, error) {
	if len(content.Transactions) > maxDraftTxns {
		return nil, pb.Errorf(pb.Code_LIMIT, "the draft has %d transactions; the limit is %d", len(content.Transactions), maxDraftTxns)
	}
	d, byKey := &draft{txns: make([]draftTxn, len(content.Transactions)), byID: map[uint64]int{}}, map[string]*draftKey{}
	repeats := map[uint64]uint64{}
	for i, t := range content.Transactions {
		if err := checkDraftTxn(t); err != nil {
			return nil, pb.Errorf(pb.AsError(err).Code, "transaction %d of the draft: %v", i+1, err)
		}
		var named [][]byte
		var written []*draftKey
		for _, w := range t.Writes {
			k := byKey[string(w.Key)]
			if k == nil {
				k = &draftKey{key: w.Key}
				byKey[string(w.Key)], d.written = k, append(d.written, k)
			}
			written, k.added = append(written, k), k.added || w.Kind == pb.Write_ADD
			if k.writers = append(k.writers, draftWrite{w, i}); w.Kind != pb.Write_ADD {
				named = append(named, w.Key)
			}
		}
		d.txns[i] = draftTxn{DraftTxn: t, keys: written, since: t.ReadAt, snapshot: keys.Normalize(slices.Concat(keys.Points(append(named, t.ReadKeys...)), t.ReadSpans))}
		digest := binary.BigEndian.Uint64(keys.Digest(&pb.Txn{Conditions: []*pb.Condition{{At: t.ReadAt, Value: t.Nonce}}, Then: t.Writes, Reads: d.txns[i].snapshot}))
		d.txns[i].id, d.byID[digest+repeats[digest]] = digest+repeats[digest], i
		repeats[digest]++
	}
	slices.SortFunc(d.written, func(a, b *draftKey) int { return bytes.Compare(a.key, b.key) })
	if err := d.markGuarded(); err != nil {
		return nil, err
	}
	d.order()
	return d, nil
}

func checkDraftTxn(t *pb.DraftTxn) error {
	whole := &pb.Txn{Then: t.Writes}
	for _, key := range t.ReadKeys {
		if err := keys.CheckKey(key); err != nil {
			return err
		}
	}
	for _, span := range t.ReadSpans {
		if err := keys.CheckSpans([]*pb.Span{span}); err != nil {
			return err
		}
	}
	switch {
	case len(t.Writes) == 0:
		return pb.Errorf(pb.Code_INVALID, "it writes nothing")
	case slices.ContainsFunc(t.Writes, keys.DeletesSpan):
		return pb.Errorf(pb.Code_INVALID, "a fix cannot delete a span: read the span, and delete its keys")
	}
	return keys.CheckTxn(whole)
}

func (d *draft) markGuarded() error {
	touches := 0
	for _, t := range d.txns {
		for _, span := range t.snapshot {
			met := d.within(span)
			if touches += len(met); touches > maxTouches {
				return pb.Errorf(pb.Code_LIMIT, "the draft's transactions read the keys that it writes over %d times: have each read only the keys that it needs", maxTouches)
			}
			for _, k := range met {
				k.guarded = true
			}
		}
	}
	return nil
}

// order finds what each transaction follows, and puts together those that touch one guarded key.
func (d *draft) order() {
	parents := make([]int, len(d.txns))
	for i := range parents {
		parents[i] = i
	}
	root := func(i int) int {
		for parents[i] != i {
			parents[i] = parents[parents[i]]
			i = parents[i]
		}
		return i
	}
	var scans []draftRead
	for i := range d.txns {
		t := &d.txns[i]
		var added, followed [][]byte
		for _, w := range t.Writes {
			if w.Kind == pb.Write_ADD && d.written[d.find(w.Key)].guarded {
				added = append(added, w.Key)
			}
		}
		t.snapshot = keys.Union(t.snapshot, keys.Points(added))
		for _, span := range t.snapshot {
			for _, k := range d.within(span) {
				parents[root(i)] = root(k.writers[0].txn)
				n, writes := slices.BinarySearchFunc(k.writers, i, func(w draftWrite, i int) int { return w.txn - i })
				if !writes && n < len(k.writers) {
					next := &d.txns[k.writers[n].txn]
					next.awaits = append(next.awaits, dependency{k.key, i})
				}
				if n > 0 {
					t.follows, followed = append(t.follows, dependency{k.key, k.writers[n-1].txn}), append(followed, k.key)
					first := &d.txns[k.writers[0].txn]
					first.since = min(first.since, t.ReadAt)
				}
			}
		}
		t.snapshot = keys.Subtract(t.snapshot, keys.Points(followed))
		for _, span := range t.snapshot {
			if keys.IsPoint(span) {
				d.points = append(d.points, draftRead{span, i})
			} else {
				scans = append(scans, draftRead{span, i})
			}
		}
	}
	slices.SortStableFunc(d.points, func(a, b draftRead) int { return bytes.Compare(a.Start, b.Start) })
	d.scans = newScanTree(scans)
	index := map[int]int{}
	for i := range d.txns {
		if _, known := index[root(i)]; !known {
			index[root(i)], d.runs = len(d.runs), append(d.runs, nil)
		}
		d.txns[i].run = index[root(i)]
		d.runs[d.txns[i].run] = append(d.runs[d.txns[i].run], i)
	}
}

// checkWithin refuses a draft that reaches outside its fix. Whoever may see the fix's spans can read the refusal, so it quotes no key.
func (d *draft) checkWithin(s Spec) error {
	if !d.liesIn(s.named()) {
		return pb.Errorf(pb.Code_INVALID, "the draft names a key that is outside the fix's keys")
	} else if i := slices.IndexFunc(d.txns, func(t draftTxn) bool { return t.ReadAt < s.To || t.ReadAt > s.Fix.At }); i >= 0 {
		return pb.Errorf(pb.Code_INVALID, "transaction %d of the draft was read outside the fix's times", i+1)
	}
	return nil
}

// liesIn reports whether a set has every key that the draft reads or writes.
func (d *draft) liesIn(set []*pb.Span) bool {
	outside := keys.Subtract([]*pb.Span{keys.All()}, set)
	return !slices.ContainsFunc(d.scans.scans, func(scan draftRead) bool { return len(keys.Overlapping(outside, scan.Span)) > 0 }) &&
		!slices.ContainsFunc(outside, func(gap *pb.Span) bool {
			points := d.pointsFrom(gap.Start)
			return len(d.within(gap)) > 0 || len(points) > 0 && keys.Below(points[0].Start, gap.End)
		})
}

// pointsFrom returns the reads of single keys from one on.
func (d *draft) pointsFrom(key []byte) []draftRead {
	i, _ := slices.BinarySearchFunc(d.points, key, func(r draftRead, key []byte) int { return bytes.Compare(r.Start, key) })
	return d.points[i:]
}

// scanned reports whether a transaction has read a span that meets a set.
func (t *draftTxn) scanned(set []*pb.Span) bool {
	return slices.ContainsFunc(t.ReadSpans, func(span *pb.Span) bool { return len(keys.Overlapping(set, span)) > 0 })
}

// obstacle returns why a transaction stays whatever the data is. dated is needed only if it has scanned erased keys.
func (t *draftTxn) obstacle(leave, erased []*pb.Span, dated keys.Erasures) *pb.FixConflict {
	for _, w := range t.Writes {
		if keys.Has(erased, w.Key) {
			return &pb.FixConflict{Reason: pb.FixReason_ERASED_KEY}
		} else if keys.Has(leave, w.Key) {
			return &pb.FixConflict{Reason: pb.FixReason_LEFT_KEY, Key: w.Key}
		}
	}
	if slices.ContainsFunc(t.ReadKeys, func(key []byte) bool { return keys.Has(erased, key) }) ||
		t.scanned(erased) && t.scanned(keys.Union(dated.HiddenSince(t.ReadAt))) {
		return &pb.FixConflict{Reason: pb.FixReason_ERASED_KEY}
	}
	return nil
}

// heldBy returns why a transaction stays for an earlier one's sake, if it does.
func (t *draftTxn) heldBy(whys []*pb.FixConflict) *pb.FixConflict {
	for _, earlier := range t.follows {
		if whys[earlier.txn] != nil {
			return &pb.FixConflict{Reason: pb.FixReason_WITH_TRANSACTION, Key: earlier.key, Detail: fmt.Sprintf("it builds on transaction %d of the draft", earlier.txn+1)}
		}
	}
	for _, earlier := range t.awaits {
		if why := whys[earlier.txn]; why != nil && why.Reason != pb.FixReason_EARLIER_FIX {
			return &pb.FixConflict{Reason: pb.FixReason_WITH_TRANSACTION, Key: earlier.key, Detail: fmt.Sprintf("it would change what transaction %d of the draft has to read", earlier.txn+1)}
		}
	}
	return nil
}

// effect returns one write that does to a key what the transactions that go do, or nil.
func (k *draftKey) effect(stays func(txn int) bool) (all *pb.Write) {
	for _, w := range k.writers {
		switch {
		case stays(w.txn):
		case all == nil || w.Kind != pb.Write_ADD:
			all = w.Write
		case all.Kind == pb.Write_ADD:
			all = &pb.Write{Kind: pb.Write_ADD, Key: k.key, Amount: all.Amount + w.Amount}
		default:
			value, _ := keys.After(all.Kind == pb.Write_PUT, all.Value, w.Write)
			all = &pb.Write{Key: k.key, Value: value}
		}
	}
	return all
}
