package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// One request searches at most so many files, and takes no more once it has so many bytes. It may take searchTime.
	searchedFiles, searchedBytes, searchTime = 256, 32 << 20, 5 * time.Minute
	// searchWidth is how many nodes search at once.
	searchWidth = 32
	// incrementCost is the bytes that take about as long to read as an increment's manifest and files take to open.
	incrementCost = 256 << 10
)

// backupWalk goes back in time through the backups of some spans. Chains overlap, so each stretch of time is taken from just one.
type backupWalk struct {
	*BackupHistory
	spans []*pb.Span
	// The time that is left. Whoever ranges over the stretches may move upTo.
	after, upTo int64
	// withBase has a full backup give the versions from before its own history too.
	withBase bool
	// began is upTo at the start.
	began int64
}

// stretches yields the files of one stretch after another.
func (w *backupWalk) stretches(ctx context.Context) iter.Seq2[*pb.BackupParts, error] {
	return func(yield func(*pb.BackupParts, error) bool) {
		for w.began = w.upTo; w.upTo > w.after; {
			w.report(ctx, w.upTo)
			stretch, err := w.next(ctx)
			if err == nil {
				w.upTo = stretch.After
			}
			if (err != nil || len(stretch.Parts) > 0) && (!yield(stretch, err) || err != nil) {
				return
			}
		}
	}
}

func (w *backupWalk) report(ctx context.Context, reached int64) {
	if report, _ := ctx.Value(progressKey{}).(func(Progress)); report != nil {
		report(Progress{Step: "going back through the backups", Done: uint64(w.began - reached), Total: uint64(w.began - w.after)})
	}
}

// next returns the stretch that ends at upTo, which has no files if no chain holds it.
func (w *backupWalk) next(ctx context.Context) (*pb.BackupParts, error) {
	var newest, older *pb.BackupChain // older has the time in its increments
	gapFrom := w.after
	for _, c := range w.chains {
		if c.Newest.At < w.upTo {
			gapFrom = max(gapFrom, c.Newest.At)
		} else if c.From < w.upTo {
			if newest = c; c.Newest.Full < w.upTo {
				older = c
			}
		}
	}
	if newest == nil {
		w.Gaps = append(w.Gaps, Interval{Timestamp(gapFrom), Timestamp(w.upTo)})
		return &pb.BackupParts{After: gapFrom}, nil
	}
	stretch, err := w.list(ctx, newest)
	if err != nil || newest == older {
		return stretch, err
	} else if older != nil && w.prefersIncrements(stretch, older) {
		return w.list(ctx, older)
	}
	for _, p := range stretch.Parts {
		if w.withBase {
			p.After = 0
		}
	}
	return stretch, nil
}

// prefersIncrements weighs a full backup, which has all the keys that did not change too, against the many small files of the chain before.
func (w *backupWalk) prefersIncrements(full *pb.BackupParts, older *pb.BackupChain) bool {
	var whole uint64 // of the other files it reads only some blocks
	for _, p := range full.Parts {
		if keys.Covers(w.spans, p.File.Span) {
			whole += p.File.Size
		}
	}
	share := min(float64(w.upTo-full.After)/float64(older.Newest.At-older.Newest.Full), 1)
	return float64(whole) > share*float64(older.Increments*incrementCost+older.Bytes-min(older.Bytes, whole))
}

func (w *backupWalk) list(ctx context.Context, c *pb.BackupChain) (*pb.BackupParts, error) {
	list := &pb.ListBackupFiles{Url: w.url, Spans: w.spans, Chain: c.Newest.Full, After: w.after, UpTo: w.upTo}
	resp, err := w.c.ask(ctx, &pb.Request{Op: &pb.Request_ListBackupFiles{ListBackupFiles: list}})
	if err == nil && (resp.GetBackupParts() == nil || resp.GetBackupParts().After >= w.upTo) {
		err = errorf(nil, "a node's list of the backup's files goes no further back")
	}
	return resp.GetBackupParts(), err
}

// ask has one of the nodes search, or a seed if that cannot be reached.
func (w *backupWalk) ask(ctx context.Context, node int, search *pb.SearchBackup) (*pb.BackupFindings, error) {
	ctx, cancel := w.c.rt.WithTimeout(ctx, searchTime)
	defer cancel()
	search.Url, search.Spans = w.url, w.spans
	resp, _, err := w.c.rescue().askAmong(ctx, append([]string{w.nodes[node%len(w.nodes)]}, w.seeds...), &pb.Request{Op: &pb.Request_SearchBackup{SearchBackup: search}})
	return resp.GetBackupFindings(), failure(ctx, err)
}

// search deals each stretch's files out to the nodes, and yields their answers to a query in no order.
func (w *backupWalk) search(ctx context.Context, query *pb.SearchBackup) iter.Seq2[*pb.BackupFindings, error] {
	return func(yield func(*pb.BackupFindings, error) bool) {
		width, asked := min(len(w.nodes), searchWidth), 0
		for stretch, err := range w.stretches(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			batches, done := dealParts(stretch.Parts, width), 0
			for wave := range slices.Chunk(batches, width) {
				found, errs := make([]*pb.BackupFindings, len(wave)), make([]error, len(wave))
				sched.Parallel(w.c.rt, len(wave), width, func(i int) {
					found[i], errs[i] = w.ask(ctx, asked+i, &pb.SearchBackup{Parts: wave[i], Query: query.Query})
				})
				for i := range wave {
					if w.noteErased(found[i]); !yield(found[i], errs[i]) || errs[i] != nil {
						return
					}
				}
				asked, done = asked+len(wave), done+len(wave)
				w.report(ctx, stretch.After+(stretch.Parts[0].UpTo-stretch.After)/int64(len(batches))*int64(len(batches)-done))
			}
		}
	}
}

// dealParts divides parts into batches, at least one for each of some nodes if there are enough.
func dealParts(parts []*pb.BackupPart, nodes int) (batches [][]*pb.BackupPart) {
	most := min(searchedFiles, (len(parts)+nodes-1)/nodes)
	for len(parts) > 0 {
		n, size := 0, uint64(0)
		for ; n < min(len(parts), most) && size < searchedBytes; n++ {
			size += parts[n].File.GetSize()
		}
		batches, parts = append(batches, parts[:n]), parts[n:]
	}
	return batches
}
