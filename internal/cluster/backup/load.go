package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/store"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// memoryPerRange is the share of a node's memory that each range being loaded stands for. More at once hide the store's latency.
const memoryPerRange = 256 << 20

// Loader fills a founder's replicas from a backup. The replicas of a range all read the same files, and so start out equal.
type Loader struct {
	From   Destination
	Source *pb.RestoreSource
	// Version is the new cluster's.
	Version uint32

	done, bytes atomic.Uint64
	patience    Patience
	files       *store.Restoring
	// chain has only the files that this node needs.
	chain []*pb.BackupManifest
}

// Progress may be called at any time.
func (l *Loader) Progress() *pb.RestoreProgress {
	return &pb.RestoreProgress{ReplicasDone: l.done.Load(), Bytes: l.bytes.Load(), Trouble: l.patience.Trouble()}
}

// Load durably creates the replicas of some ranges in an empty store folder. After an error that folder must be emptied.
// It waits out any outage of the store, since giving up would lose hours of work.
func (l *Loader) Load(ctx context.Context, cfg store.Config, ranges []*pb.Range) (err error) {
	l.patience.reached.Store(true) // by the node that made the plan
	l.From = l.From.With(&l.patience)
	var own []*pb.Span
	for _, r := range ranges {
		if r.Id != pb.MetaRange {
			own = append(own, r.Span)
		}
	}
	own = keys.Normalize(own)
	if l.chain, err = l.From.manifestsUpTo(ctx, l.Source.Id, func(f *pb.BackupFile) bool { return len(keys.Overlapping(own, f.Span)) > 0 }); err != nil {
		return err
	}
	if l.files, err = store.OpenToRestore(cfg); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.files.Close()) }()

	ctx, cancel := cfg.Runtime.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[error]
	sched.Parallel(cfg.Runtime, len(ranges), int(min(max(cfg.Memory/memoryPerRange, 2), 32)), func(i int) {
		if err := l.loadRange(ctx, ranges[i]); err != nil && first.CompareAndSwap(nil, &err) {
			cancel()
		}
	})
	if failed := first.Load(); failed != nil {
		return *failed
	}
	return l.files.Finish(l.Source.Clock)
}

// rangeLoad is the loading of one replica.
type rangeLoad struct {
	*Loader
	ctx  context.Context
	span *pb.Span
	out  *mvcc.Restorer
	// superseded has, for each span delete that a rewind switched, the keys whose piece a later backup has already given.
	superseded map[pb.CommitKey][]*pb.Span
}

func (l *Loader) loadRange(ctx context.Context, desc *pb.Range) error {
	batch := l.files.Engine.NewBatch()
	if desc.Id == pb.MetaRange {
		replica.Bootstrap(batch, desc)
		return batch.Commit()
	}
	out, err := l.files.NewRestorer(desc, l.Source.At, l.Version)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	defer out.Close()
	if err := (&rangeLoad{l, ctx, desc.Span, out, map[pb.CommitKey][]*pb.Span{}}).run(); err != nil {
		return err
	}
	full := l.chain[0]
	// Rewinds from before the backup's history may have left no trace. The range must not claim that there were none,
	// or it would tell the sender of an old idempotency key that a write which was taken back is still in force.
	out.Rewound = max(out.Rewound, full.From)
	replica.BootstrapRestored(batch, desc, out, thresholdsOf(full), l.Source)
	l.done.Add(1)
	return batch.Commit()
}

// thresholdsOf returns where each key's history starts in a full backup.
func thresholdsOf(full *pb.BackupManifest) mvcc.Thresholds {
	return mvcc.Thresholds{Highest: full.From, Pinned: full.Pinned.GetParts()}
}

// run loads the full backup's versions and receipts first, since only the first copy can go straight to tables. The increments
// follow from the newest back, and the full backup's span deletes come last, so that the latest state of each is the one kept.
func (r *rangeLoad) run() error {
	full := r.chain[0]
	fullFiles, err := r.open(full)
	if err == nil {
		err = r.load(full, fullFiles, pb.BackupIndex_VERSIONS, pb.BackupIndex_RECEIPTS)
	}
	for i := len(r.chain) - 1; i > 0 && err == nil; i-- {
		var files []*fileReader
		if files, err = r.open(r.chain[i]); err == nil {
			err = r.load(r.chain[i], files, pb.BackupIndex_VERSIONS, pb.BackupIndex_RECEIPTS, pb.BackupIndex_SPAN_DELETES)
		}
	}
	if err == nil {
		err = r.load(full, fullFiles, pb.BackupIndex_SPAN_DELETES)
	}
	if err != nil {
		return err
	}
	return r.out.Finish()
}

// open opens a backup's files that have keys of the range.
func (r *rangeLoad) open(m *pb.BackupManifest) (files []*fileReader, _ error) {
	first := sort.Search(len(m.Files), func(i int) bool { return keys.Below(r.span.Start, m.Files[i].Span.GetEnd()) })
	for _, f := range m.Files[first:] {
		if !keys.Overlap(f.Span, r.span) {
			break
		}
		file, err := r.From.openFile(r.ctx, f)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// load stores one kind of block from all of a backup's files, and then the next kind.
func (r *rangeLoad) load(m *pb.BackupManifest, files []*fileReader, kinds ...pb.BackupIndex_Kind) error {
	for _, kind := range kinds {
		for _, file := range files {
			within := keys.Intersect(file.Span, r.span)
			wanted := func(e *pb.BackupIndex_Entry) bool { return e.Kind == kind && keys.Overlap(e.Span, within) }
			err := file.eachBlock(r.ctx, wanted, func(block *pb.BackupBlock, size int) error {
				r.bytes.Add(uint64(size))
				if err := cmp.Or(r.ctx.Err(), r.files.CheckRoom()); err != nil {
					return err
				}
				return r.store(m, block, within)
			})
			if err != nil {
				return err
			}
		}
	}
	return r.out.EndCopy()
}

// store keeps what a block has within a span, up to the moment being restored.
func (r *rangeLoad) store(m *pb.BackupManifest, block *pb.BackupBlock, within *pb.Span) (err error) {
	for _, v := range block.Versions {
		if err == nil && v.At <= r.Source.At && keys.Contains(within, v.Key) && !keys.Has(r.Source.Erased, v.Key) {
			keys.BlankPremises(v.Premises, r.Source.Erased)
			err = r.out.AddVersion(v, m.From)
		}
	}
	var erased []*pb.Span
	if len(block.Receipts) > 0 {
		erased = keys.ErasedReceipts(r.Source.Erased)
	}
	for _, receipt := range block.Receipts {
		if err == nil && receipt.At <= r.Source.At && keys.Contains(within, receipt.Anchor) && !keys.Has(erased, receipt.Anchor) {
			err = r.out.AddReceipt(receipt)
		}
	}
	for _, piece := range block.SpanDeletes {
		if err == nil && piece.By.At <= r.Source.At {
			err = r.storeSpanDelete(m, piece, within)
		}
	}
	return err
}

func (r *rangeLoad) storeSpanDelete(m *pb.BackupManifest, piece *pb.DeletedSpan, within *pb.Span) error {
	commit := piece.By.Commit()
	spans := keys.Subtract(keys.Clip([]*pb.Span{{Start: piece.Start, End: piece.End}}, within), r.superseded[commit])
	if later := slices.IndexFunc(piece.Switched, func(at int64) bool { return at > r.Source.At }); later >= 0 {
		piece.Switched, piece.BackTo = piece.Switched[:later], piece.BackTo[:min(later, len(piece.BackTo))]
	}
	for _, span := range spans {
		piece.Start, piece.End = span.Start, span.End
		if err := r.out.AddSpanDelete(piece); err != nil {
			return err
		}
		if commit.At <= m.From && !m.Id.IsFull() { // an earlier backup has it too
			r.superseded[commit] = keys.Normalize(append(r.superseded[commit], span.CloneVT()))
		}
	}
	return nil
}
