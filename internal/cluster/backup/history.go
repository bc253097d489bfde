package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A search goes through the versions that some files have of some spans, and a finder makes its answer of them.

const (
	// chartBytes bounds the buckets of one answer.
	chartBytes = 16 << 20
	// An activity keeps count of the deletions of up to countedDeletions transactions, and reports the largest.
	countedDeletions, reportedDeletions = 1 << 14, 100
	// footprintSpans is the most that a footprint lists.
	footprintSpans = 10_000
)

// A finder's methods are called one at a time. What they are given is valid only during the call.
type finder interface {
	// version returns errEnough if it wants no more of this file. A key's versions come newest first.
	version(*pb.KeyVersion) error
	answer(*pb.BackupFindings)
}

var errEnough = errors.New("enough")

// Search serves SearchBackup.
func (j *Jobs) Search(ctx context.Context, req *pb.SearchBackup) (*pb.BackupFindings, error) {
	from, err := j.open(req.Url)
	if err != nil {
		return nil, err
	}
	erased, err := j.erasedFrom(ctx, from)
	if err != nil {
		return nil, err
	}
	s := &search{from: from, budget: j.cfg.Budget, spans: keys.Subtract(req.Spans, erased)}
	switch {
	case req.GetActivity() != nil:
		s.finder = &activityFinder{ActivityQuery: req.GetActivity(), deletions: map[uint64]*pb.BackupDeletion{}}
	case req.GetFootprint() != nil:
		s.footprint = &footprintFinder{transactionSet: transactionsOf(req.GetFootprint())}
		s.finder = s.footprint
	case req.GetDeletions() != nil:
		s.finder = &deletionsFinder{DeletionsQuery: req.GetDeletions(), found: map[uint64]*pb.BackupDeletion{}}
	case req.GetOthers() != nil:
		s.finder = &othersFinder{transactionSet: transactionsOf(req.GetOthers())}
	default:
		s.finder = &historyFinder{room: j.pageRoom()}
	}
	errs := make([]error, len(req.Parts))
	sched.Parallel(j.rt, len(errs), inspectWidth, func(i int) {
		if err := s.read(ctx, req.Parts[i]); !errors.Is(err, errEnough) {
			errs[i] = err
		}
	})
	out := &pb.BackupFindings{Page: &pb.PageResult{Erased: keys.Common(erased, req.Spans)}}
	s.finder.answer(out)
	return out, cmp.Or(errs...)
}

type search struct {
	from   Destination
	budget *budget.Budget
	spans  []*pb.Span

	mu     sync.Mutex
	finder finder
	// footprint is the finder, if that also wants span deletes.
	footprint *footprintFinder
}

func (s *search) read(ctx context.Context, part *pb.BackupPart) error {
	spans := keys.Clip(s.spans, part.File.Span)
	if len(spans) == 0 {
		return nil
	}
	file, err := s.from.openFile(ctx, part.File)
	if err != nil {
		return err
	}
	file.work = s.budget.Begin(budget.Scan)
	wanted := func(e *pb.BackupIndex_Entry) bool {
		return e.Kind == pb.BackupIndex_VERSIONS && len(keys.Overlapping(spans, e.Span)) > 0 || e.Kind == pb.BackupIndex_SPAN_DELETES && s.footprint != nil
	}
	return file.eachBlock(ctx, wanted, func(block *pb.BackupBlock, _ int) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, d := range block.SpanDeletes {
			if s.footprint.chooses(d.By) {
				s.footprint.add(keys.Clip(spans, &pb.Span{Start: d.Start, End: d.End})...)
			}
		}
		for _, v := range block.Versions {
			if v.At <= part.After || v.At > part.UpTo || !keys.Has(spans, v.Key) {
				continue
			}
			if err := s.finder.version(v); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// transactionOf returns a version's pb.Version.Transaction. A rewind's has none, and nor has one that several transactions of a fix made.
func transactionOf(v *pb.KeyVersion) uint64 {
	if v.RewoundTo != 0 || len(v.Links) > 0 || strings.HasPrefix(v.Tag, pb.RewindTagPrefix) {
		return 0
	}
	txn := chain.TxnOf(v.At, v.Client, v.Sequence)
	if v.Alone {
		return chain.Alone(txn, v.Key)
	}
	return txn
}

func versionOf(v *pb.KeyVersion) *pb.Version {
	return &pb.Version{
		At: v.At, Exists: v.Exists, Value: slices.Clone(v.Value), Tag: strings.Clone(v.Tag), User: strings.Clone(v.User),
		Added: v.Added, Amount: v.Amount, Transaction: transactionOf(v),
	}
}

// historyFinder keeps the newest versions of one key, as many as there is room for.
type historyFinder struct {
	versions   []*pb.Version
	size, room int
	// dropped is the timestamp of the newest version that had no room.
	dropped int64
}

func (h *historyFinder) version(v *pb.KeyVersion) error {
	if v.At <= h.dropped {
		return errEnough
	}
	if h.versions, h.size = append(h.versions, versionOf(v)), h.size+len(v.Value)+rowOverhead; h.size > 2*h.room {
		h.trim()
	}
	return nil
}

func (h *historyFinder) trim() {
	slices.SortFunc(h.versions, func(a, b *pb.Version) int { return cmp.Compare(b.At, a.At) })
	h.size = 0
	for i, v := range h.versions {
		if h.size >= h.room {
			h.versions, h.dropped = slices.Delete(h.versions, i, len(h.versions)), v.At
			return
		}
		h.size += len(v.Value) + rowOverhead
	}
}

func (h *historyFinder) answer(out *pb.BackupFindings) {
	h.trim()
	out.Page.Versions, out.Page.More = h.versions, h.dropped != 0
}

// activityFinder counts writes by time and writer, and deletions by transaction.
type activityFinder struct {
	*pb.ActivityQuery
	chart     rows.Chart
	deletions map[uint64]*pb.BackupDeletion
}

func (a *activityFinder) version(v *pb.KeyVersion) error {
	// As strings, the chart would keep the block's memory.
	if rows.AddWrites(&a.chart, uint32((v.At-a.From-1)/a.Width), []byte(v.Tag), []byte(v.User), 1, v.At, v.At); a.chart.Bytes > chartBytes {
		return pb.Errorf(pb.Code_LIMIT, "the backups have too many tags in that time for one chart: use wider buckets, fewer keys or a shorter time")
	}
	if v.Exists || v.Alone {
		return nil
	}
	switch txn := transactionOf(v); {
	case txn == 0:
	case a.deletions[txn] != nil:
		a.deletions[txn].Keys++
	default:
		if len(a.deletions) == countedDeletions { // a span's keys come in a row, so a large deletion is soon among those that stay
			for _, d := range a.largestDeletions()[countedDeletions/2:] {
				delete(a.deletions, d.By.Transaction)
			}
		}
		a.deletions[txn] = &pb.BackupDeletion{By: versionOf(v), Keys: 1}
	}
	return nil
}

func (a *activityFinder) largestDeletions() []*pb.BackupDeletion {
	return slices.SortedFunc(maps.Values(a.deletions), func(x, y *pb.BackupDeletion) int {
		return cmp.Or(cmp.Compare(y.Keys, x.Keys), cmp.Compare(y.By.At, x.By.At), cmp.Compare(x.By.Transaction, y.By.Transaction))
	})
}

func (a *activityFinder) answer(out *pb.BackupFindings) {
	out.Page.Buckets, out.Deletions = a.chart.Buckets, a.largestDeletions()[:min(len(a.deletions), reportedDeletions)]
}

// footprintFinder gathers the keys and spans that some transactions wrote. A file has a span delete before the versions that it made.
type footprintFinder struct {
	transactionSet
	// written is a set, and latest has yet to join it.
	written, latest []*pb.Span
}

func (f *footprintFinder) add(spans ...*pb.Span) {
	for _, s := range spans {
		f.latest = append(f.latest, s.CloneVT())
	}
	if len(f.latest) > len(f.written)/8 {
		f.written, f.latest = keys.Normalize(append(f.written, f.latest...)), nil
	}
}

func (f *footprintFinder) version(v *pb.KeyVersion) error {
	if len(f.written) > footprintSpans {
		return errEnough
	} else if f.chooses(v) && !keys.Has(f.written, v.Key) {
		f.add(keys.Point(v.Key))
	}
	return nil
}

func (f *footprintFinder) answer(out *pb.BackupFindings) {
	if out.Page.More = len(f.written) > footprintSpans; !out.Page.More {
		out.Written = keys.Normalize(append(f.written, f.latest...))
	}
}
