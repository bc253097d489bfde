package mvcc

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// restoreBatch is the size at which a Restorer commits what it has.
const restoreBatch = 1 << 20

// Restorer fills an empty range from copies of its history, before any replica runs on the engine.
//
// It first takes a full copy's versions and then its receipts, in order, and writes them straight to tables.
// After the first EndCopy it takes anything in any order, through batches. So any number of increments can
// follow without being merged in memory. It is for one goroutine, and must be closed.
type Restorer struct {
	// Bytes estimates the range's size. LastWrite and Rewound are the latest timestamps of any change, and of any rewind.
	Bytes              uint64
	LastWrite, Rewound int64
	// Deletions counts those that have not been looked at for dead spans.
	Deletions int

	engine     *Engine
	desc       *pb.Range
	sorted     *Incoming // nil after the sorted part
	batch      *Batch
	index      indexBuilder
	key, value []byte
}

// NewRestorer begins to restore a range of users' keys. Of the index's plan it takes all but After: see AddVersion.
func (e *Engine) NewRestorer(desc *pb.Range, index ChangeIndexPlan) (*Restorer, error) {
	in, err := e.NewIncoming(desc.Id, User, desc.Span)
	return &Restorer{engine: e, desc: desc, sorted: in, batch: e.NewBatch(), index: indexBuilder{ChangeIndexPlan: index, rangeID: desc.Id}}, err
}

// AddVersion stores a version of a copy whose time starts after from. One at or below that may be in another copy too.
func (r *Restorer) AddVersion(v *pb.KeyVersion, from int64) error {
	stored := StoredOf(v)
	if v.At > from && r.index.add(v.Key, v.At, &stored) {
		b := r.engine.NewBatch() // the sorted part uses its own as scratch
		b.check(r.index.endRun(b.batch))
		if err := b.Commit(); err != nil {
			return err
		}
	}
	if r.LastWrite = max(r.LastWrite, v.At); v.RewoundTo != 0 {
		r.Rewound = max(r.Rewound, v.At)
	}
	if !v.Exists {
		r.Deletions++
	}
	r.key = appendSuffix(appendPrefix(r.key[:0], regionUser, v.Key), v.At)
	r.value = append(stored.appendHeader(r.value[:0]), v.Value...)
	if r.Bytes += uint64(len(r.key) + len(r.value)); r.sorted != nil {
		return r.sorted.add(r.key, r.value)
	}
	// The version with which a copy begins a key lacks Switched. If it replaced one that has it, a filtered rewind would turn into a plain one.
	if v.Base && v.RewoundTo != 0 {
		if _, found, err := r.engine.db.Get(r.key); err == nil {
			return found.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
	}
	r.batch.check(r.batch.batch.Set(r.key, r.value, nil))
	return r.commitIfFull()
}

// AddReceipt stores the receipt of an idempotency key.
func (r *Restorer) AddReceipt(receipt *pb.KeyReceipt) error {
	r.Bytes, r.LastWrite = r.Bytes+receiptSize(receipt), max(r.LastWrite, receipt.At)
	if r.batch.AddReceipt(receipt); r.sorted == nil {
		return r.commitIfFull()
	}
	defer r.batch.batch.Reset()
	encoded := r.batch.batch.Reader()
	_, key, value, _, err := encoded.Next()
	return errors.Join(err, r.sorted.add(key, value))
}

// AddSpanDelete stores a piece of a span delete's record. It must come after the sorted part, and only once.
func (r *Restorer) AddSpanDelete(piece *pb.DeletedSpan) error {
	r.Rewound = slices.Max(append([]int64{r.Rewound}, piece.Switched...))
	r.LastWrite = max(r.LastWrite, r.Rewound, piece.By.At)
	r.batch.CopySpanDelete(r.desc.Id, piece)
	return r.commitIfFull()
}

func (r *Restorer) commitIfFull() error {
	if r.batch.Len() < restoreBatch {
		return nil
	}
	return r.batch.Commit()
}

// EndCopy makes what has been added visible. It must follow each copy, and the first call ends the sorted part.
func (r *Restorer) EndCopy() error {
	in := r.sorted
	switch r.sorted = nil; {
	case in == nil:
	case len(in.paths) > 0:
		r.Deletions = 0
		_, err := in.Commit(r.desc.Span)
		return err
	default: // Commit would flush the engine for each small range
		r.batch.check(errors.Join(r.batch.batch.Apply(&in.small, nil), r.batch.batch.Apply(&in.beside, nil)))
	}
	return r.batch.Commit()
}

// Finish follows the last EndCopy. It stores the rest of the index.
func (r *Restorer) Finish() error {
	r.index.finish(r.batch, r.LastWrite)
	return r.batch.Commit()
}

// Close discards whatever EndCopy has not been called for.
func (r *Restorer) Close() {
	if r.sorted != nil {
		r.sorted.Abort()
	}
}
