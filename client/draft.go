package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"strconv"
	"sync"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Draft collects transactions without committing them, so that they can be previewed, and then committed and undone as one fix.
// Each reads from one snapshot, and sees the writes of those drafted before it. It is safe for concurrent use.
//
// A transaction commits only if no key that it read, put or deleted has been written since its snapshot, other than by the
// draft. That includes keys that it found absent, and spans that it scanned. If one is left out, so are the later ones that read
// its writes, or that write what it read. An add has no condition, which suits busy balances.
type Draft struct {
	c *Client
	// nonce tells its functions' transactions from those of another draft, which may have read the same at the same timestamp.
	nonce string

	mu      sync.Mutex
	content pb.DraftContent
	// steps has one for each transaction, in order, and between them those that make none in this draft.
	steps []draftStep
	bytes int
	// written has what the first indexed transactions make of each key.
	written *btree.BTreeG[*draftedKey]
	indexed int

	draftProgress
}

// DraftFunc reads what it needs, and returns the writes of one transaction, or none. It may be run again, so it should have no
// other effects. The writes are puts, deletes and adds.
type DraftFunc func(r *DraftReader) ([]Write, error)

// draftedKey is a put or a deletion, or else just the amount that is added to what the cluster has.
type draftedKey struct {
	key   []byte
	write *pb.Write
	// adds says that there are adds after write, though they may sum to 0.
	added int64
	adds  bool
	// by is the position of the last transaction that wrote it.
	by int
}

// Draft returns an empty draft.
func (f Fixes) Draft() *Draft {
	return &Draft{
		c: f.c, nonce: strconv.FormatUint(f.c.rt.Uint64(), 36), draftProgress: draftProgress{committing: new(sync.Mutex)},
		written: btree.NewG(16, func(a, b *draftedKey) bool { return bytes.Compare(a.key, b.key) < 0 }),
	}
}

// Len returns the number of transactions.
func (d *Draft) Len() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.content.Transactions)
}

// Update drafts what Client.Update would commit.
func (d *Draft) Update(ctx context.Context, keys [][]byte, f func(current []Version) ([]Write, error)) error {
	keys = each(keys, bytes.Clone) // Rest may run it again
	return d.Transact(ctx, func(r *DraftReader) ([]Write, error) {
		current, err := r.Get(keys...)
		if err != nil {
			return nil, err
		}
		return f(current)
	})
}

// Transact runs f, and adds its transaction to the draft. It returns f's error, and then adds nothing.
func (d *Draft) Transact(ctx context.Context, f DraftFunc) error {
	for {
		r, err := d.run(ctx, f)
		if stale, err := d.conclude(r, f, err); !stale {
			return err
		}
	}
}

// run runs a function once, and leaves its transaction in the reader.
func (d *Draft) run(ctx context.Context, f DraftFunc) (*DraftReader, error) {
	r := &DraftReader{ctx: ctx, draft: d, position: d.Len(), txn: DraftTxn{Nonce: d.nonce}}
	writes, err := f(r)
	if cmp.Or(r.err, err) == nil && len(writes) > 0 && r.txn.ReadAt == 0 {
		r.txn.ReadAt, r.err = d.c.Now(ctx)
	}
	r.txn.Writes = writes
	return r, cmp.Or(r.err, err)
}

// conclude adds what a function returned, unless another has meanwhile drafted a write to something that it read.
func (d *Draft) conclude(r *DraftReader, f DraftFunc, failed error) (stale bool, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, span := range slices.Concat(each(r.txn.Reads, Key), r.txn.ReadSpans) {
		if slices.ContainsFunc(d.within(span), func(k draftedKey) bool { return k.by >= r.position }) {
			return true, nil
		}
	}
	if failed != nil {
		return false, failed
	} else if len(r.txn.Writes) == 0 {
		d.steps = append(d.steps, draftStep{f, footprintOf(r.txn), stepSilent})
		return false, nil
	}
	return false, d.add(r.txn, f)
}

// DraftTxn is one transaction of a draft.
type DraftTxn struct {
	// ReadAt is the snapshot that it read Reads and ReadSpans from.
	ReadAt    Timestamp
	Reads     [][]byte
	ReadSpans []Span
	Writes    []Write
	// Nonce is any text. Transactions that agree in every field count as one, which commits once, so give each draft a random one.
	Nonce string
}

// Append adds a transaction that was computed elsewhere. It must have taken the earlier ones' writes into account.
func (d *Draft) Append(t DraftTxn) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.add(t, nil)
}

func (d *Draft) add(t DraftTxn, f DraftFunc) error {
	txn, err := Txn{If: each(t.Reads, Absent), Then: t.Writes, Reads: t.ReadSpans}.wire()
	switch {
	case err != nil:
	case t.ReadAt <= 0:
		err = errorf(ErrInvalid, "a drafted transaction needs the timestamp that it read at")
	case len(t.Writes) == 0:
		err = errorf(ErrInvalid, "a drafted transaction needs a write")
	case slices.ContainsFunc(t.Writes, func(w Write) bool { return w.kind == pb.Write_DELETE_SPAN }):
		err = errorf(ErrInvalid, "a fix cannot delete a span; scan it, and delete its keys")
	default:
		err = keys.CheckTxn(txn)
	}
	if err != nil {
		return failure(context.Background(), err)
	}
	wire := (&pb.DraftTxn{ReadAt: int64(t.ReadAt), ReadKeys: t.Reads, ReadSpans: txn.Reads, Writes: txn.Then, Nonce: []byte(t.Nonce)}).CloneVT()
	size := (&pb.DraftContent{Transactions: []*pb.DraftTxn{wire}}).SizeVT()
	if d.bytes+size > keys.MaxDraftBytes {
		return errLargeDraft()
	}
	d.content.Transactions, d.bytes = append(d.content.Transactions, wire), d.bytes+size
	d.steps = append(d.steps, draftStep{f, footprintOf(draftTxnOf(wire)), stepDrafted})
	return nil
}

// within returns what the draft has written in a span. The caller holds mu.
func (d *Draft) within(span Span) (found []draftedKey) {
	for ; d.indexed < len(d.content.Transactions); d.indexed++ {
		for _, w := range d.content.Transactions[d.indexed].Writes {
			k := &draftedKey{key: w.Key, write: w, by: d.indexed}
			if earlier, _ := d.written.ReplaceOrInsert(k); w.Kind == pb.Write_ADD {
				if k.write, k.added, k.adds = nil, w.Amount, true; earlier != nil {
					k.write, k.added = earlier.write, earlier.added+w.Amount
				}
			}
		}
	}
	d.written.AscendGreaterOrEqual(&draftedKey{key: span.Start}, func(k *draftedKey) bool {
		inside := span.Contains(k.key)
		if inside {
			found = append(found, *k)
		}
		return inside
	})
	return found
}

// DraftReader reads for one run of a DraftFunc, on one goroutine. A value that the draft has written has an At of 0.
// After any error, the transaction is not drafted, whatever the function returns.
type DraftReader struct {
	ctx   context.Context //nolint:containedctx // it lasts for one call of Transact
	draft *Draft
	// position is how many transactions the draft had at first.
	position int
	txn      DraftTxn
	erased   []Span
	err      error
}

// Get returns a version for each key, in the same order. An absent key is not an error.
func (r *DraftReader) Get(keys ...[]byte) ([]Version, error) {
	versions, at, err := r.draft.c.GetMany(r.ctx, keys, cmp.Or(r.txn.ReadAt, AsOfNow))
	if err != nil {
		return nil, r.fail(err)
	}
	r.txn.ReadAt, r.txn.Reads = at, append(r.txn.Reads, each(keys, bytes.Clone)...)
	for i, key := range keys {
		for _, drafted := range r.drafted(Key(key)) {
			if versions[i], err = drafted.over(versions[i]); err != nil {
				return nil, r.fail(err)
			}
		}
	}
	return versions, nil
}

// Scan returns the rows of a span, in key order. Any later write there leaves the transaction out, so keep the span narrow.
// It leaves out erased keys, as Client.Scan does.
func (r *DraftReader) Scan(span Span) ([]Row, error) {
	listing := r.draft.c.Scan(r.ctx, []Span{span}, ScanOptions{At: cmp.Or(r.txn.ReadAt, AsOfNow)})
	rows, err := listing.Collect()
	if err != nil {
		return nil, r.fail(err)
	}
	r.txn.ReadAt, r.txn.ReadSpans = listing.At(), append(r.txn.ReadSpans, Span{bytes.Clone(span.Start), bytes.Clone(span.End)})
	r.erased = append(r.erased, listing.Erased()...)
	for _, drafted := range r.drafted(span) {
		var v Version
		i, found := slices.BinarySearchFunc(rows, drafted.key, func(row Row, key []byte) int { return bytes.Compare(row.Key, key) })
		if found {
			v = Version{Exists: true, Value: rows[i].Value}
			rows = slices.Delete(rows, i, i+1)
		}
		if v, err = drafted.over(v); err != nil {
			return nil, r.fail(err)
		} else if v.Exists {
			rows = slices.Insert(rows, i, Row{Key: bytes.Clone(drafted.key), Value: v.Value})
		}
	}
	return rows, nil
}

// Erased returns the spans that its scans have left out, because they have been erased.
func (r *DraftReader) Erased() []Span { return r.erased }

func (r *DraftReader) fail(err error) error {
	r.err = cmp.Or(r.err, err)
	return err
}

func (r *DraftReader) drafted(span Span) []draftedKey {
	r.draft.mu.Lock()
	defer r.draft.mu.Unlock()
	return r.draft.within(span)
}

// over returns what the key holds after the draft, given what it holds in the cluster.
func (k draftedKey) over(stored Version) (Version, error) {
	v := Version{Exists: stored.Exists, Value: stored.Value}
	if k.write != nil {
		if v = (Version{Exists: k.write.Kind == pb.Write_PUT, Value: bytes.Clone(k.write.Value)}); !k.adds {
			return v, nil
		}
	}
	n, isNumber := keys.Number(v.Exists, v.Value)
	sum, fits := keys.Add(n, k.added)
	if !isNumber || !fits {
		return Version{}, errorf(ErrInvalid, "the draft adds to the key %q, which holds no number or would overflow", k.key)
	}
	return Version{Exists: true, Value: keys.NumberValue(sum)}, nil
}

// All yields the transactions so far, in order. They share the draft's memory.
func (d *Draft) All() iter.Seq[DraftTxn] {
	return func(yield func(DraftTxn) bool) {
		for _, t := range d.transactions() {
			if !yield(draftTxnOf(t)) {
				return
			}
		}
	}
}

func draftTxnOf(t *pb.DraftTxn) DraftTxn {
	write := func(w *pb.Write) Write { return Write{kind: w.Kind, key: w.Key, value: w.Value, amount: w.Amount} }
	return DraftTxn{Timestamp(t.ReadAt), t.ReadKeys, spansOf(t.ReadSpans), each(t.Writes, write), string(t.Nonce)}
}

func (d *Draft) transactions() []*pb.DraftTxn {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clip(d.content.Transactions)
}
