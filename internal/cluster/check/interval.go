package check

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// roundTimeout bounds one round of pages, in which every range is asked once.
	roundTimeout = 20 * time.Second
	// listWidth is how many nodes are asked at once for pages that list something, and so may be large.
	listWidth = 64
)

// errTooWide says that an interval has more than fits in memory, and that a shorter one may do.
var errTooWide = errors.New("the window has too many changes")

// interval is a check's changes after one timestamp and up to another. Without from, it is the check's rows as of to.
type interval struct {
	*Service
	check    *pb.Check
	from, to int64
	filter   *pb.Filter
	// erased gathers the keys that were erased after from. The interval lacks their changes.
	erased route.Erased
}

func (w *interval) query() *pb.CheckQuery {
	return &pb.CheckQuery{Rule: w.check.Rule, Seed: uint64(w.check.Added)}
}

// read passes on every page of the answer to a query, one at a time and in no order.
func (w *interval) read(ctx context.Context, spans []*pb.Span, q *pb.CheckQuery, take func(*pb.PageResult) error) error {
	if w.from != 0 {
		return w.poll(route.WithErased(ctx, &w.erased), spans, q, take)
	}
	scan := &pb.Page{Spans: spans, At: w.to, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Check: q}}}
	for page, err := range w.Router.Pages(ctx, scan, route.ReadOptions{Unordered: true}) {
		if err == nil {
			err = take(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// poll asks each node once for all its ranges, and then for what their pages have left.
func (w *interval) poll(ctx context.Context, rest []*pb.Span, q *pb.CheckQuery, take func(*pb.PageResult) error) error {
	var mu sync.Mutex
	versions := &pb.Page_Versions{Versions: &pb.VersionsQuery{From: w.from, Filter: w.filter, Check: q}}
	question := route.Question{
		Request: func(spans []*pb.Span) *pb.Request {
			return &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: w.to, Query: versions}}}
		},
		Take: func(a route.Answer) error {
			page := a.Response.GetPage()
			if page == nil {
				return a.Err
			}
			mu.Lock()
			defer mu.Unlock()
			if page.More {
				if bytes.Compare(page.Resume, a.Spans[0].Start) <= 0 {
					return pb.Errorf(pb.Code_INTERNAL, "a page of a check made no progress")
				}
				rest = append(rest, keys.Clip(a.Spans, &pb.Span{Start: page.Resume})...)
			}
			return take(page)
		},
	}
	if !q.AddsUp() {
		question.Width = listWidth
	}
	for ; len(rest) > 0; rest = keys.Normalize(rest) {
		round, cancel := w.Runtime.WithTimeout(ctx, roundTimeout)
		division, err := w.Router.Divide(round, rest)
		if rest = nil; err == nil {
			err = w.Router.Ask(round, division, question)
		}
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// total adds up the interval with some bits of buckets. It also returns how many versions or rows that took.
func (w *interval) total(ctx context.Context, bucketBits uint32) (_ *pb.CheckFindings, judged uint64, _ error) {
	var sum rows.Findings
	q := w.query()
	q.BucketBits = bucketBits
	err := w.read(ctx, w.check.Spans, q, func(page *pb.PageResult) error {
		judged += page.Count
		if sum.Add(page.Findings); sum.Bytes() > w.limits.steps && w.isDivisible() {
			return errTooWide
		}
		return nil
	})
	return sum.Message(), judged, err
}

func (w *interval) isDivisible() bool { return w.from != 0 && w.to-w.from > 1 }

// imbalances passes on the steps that do not cancel in some buckets of keys.MaxBucketBits. All of a group's come together, in commit order.
func (w *interval) imbalances(ctx context.Context, buckets []uint32, take func([]*pb.Break) error) error {
	if len(buckets) == 0 {
		return nil
	}
	q := w.query()
	q.BucketBits, q.ListBuckets = keys.MaxBucketBits, make([]byte, 1<<keys.MaxBucketBits/8)
	for _, bucket := range buckets {
		q.ListBuckets[bucket/8] |= 1 << (bucket % 8)
	}
	var sum rows.Steps
	err := w.read(ctx, w.check.Spans, q, func(page *pb.PageResult) error {
		for _, b := range page.Findings.GetExcuses() {
			sum.Excuse(b)
		}
		for _, b := range page.Findings.GetSteps() {
			amount, err := amountOf(b)
			if err != nil {
				return err
			}
			sum.Add(b.CloneVT(), amount) // b holds on to its whole response
		}
		if sum.Bytes > w.limits.steps && (len(buckets) > 1 || w.isDivisible()) {
			return errTooWide
		}
		return nil
	})
	if errors.Is(err, errTooWide) && len(buckets) > 1 {
		sum = rows.Steps{}
		if err = w.imbalances(ctx, buckets[:len(buckets)/2], take); err == nil {
			err = w.imbalances(ctx, buckets[len(buckets)/2:], take)
		}
		return err
	}
	if err != nil {
		return err
	}
	steps, err := w.withoutErased(ctx, sum.Left())
	if err != nil {
		return err
	}
	return take(steps)
}

// withoutErased leaves out the steps of the commits that wrote keys which have been erased since. What is left of those need not cancel.
func (w *interval) withoutErased(ctx context.Context, steps []*pb.Break) (whole []*pb.Break, _ error) {
	erased := keys.Common(w.erased.Spans(), w.check.Spans)
	if len(erased) == 0 || len(steps) == 0 {
		return steps, nil
	}
	cut := map[pb.CommitKey]bool{}
	for _, b := range steps {
		cut[b.Commit()] = false
	}
	q := w.query()
	q.OnlyCommits = true
	err := w.read(ctx, erased, q, func(page *pb.PageResult) error {
		for _, b := range page.Findings.GetExcuses() {
			if _, asked := cut[b.Commit()]; asked {
				cut[b.Commit()] = true
			}
		}
		return nil
	})
	// Only a pin keeps such an interval readable, and it does not keep the erased versions.
	if w.from < w.Known().Policy.GetHorizon() {
		return nil, keys.TooOld(w.from, w.Known().Policy.Horizon, 0)
	}
	for _, b := range steps {
		if !cut[b.Commit()] {
			whole = append(whole, b)
		}
	}
	return whole, err
}

func amountOf(b *pb.Break) (*apd.Decimal, error) {
	amount, _, err := apd.NewFromString(b.Amount)
	return amount, err
}

// pacer chooses the widths of successive intervals, in microseconds.
type pacer struct{ width int64 }

func newPacer() pacer { return pacer{time.Second.Microseconds()} }

// passed sets the next width after an interval that had some versions, so that a quiet day is crossed in a few.
func (p *pacer) passed(w *interval, versions uint64) {
	const mostGrowth = 8
	growth := min(float64(w.limits.versions)/float64(versions+1), mostGrowth)
	if width := w.to - w.from; width == p.width || growth < 1 {
		p.width = max(1, int64(float64(width)*growth))
	}
}

// failed narrows the next interval after one has failed. If the changes just after its start can never be read, it returns the time to go on from.
func (p *pacer) failed(w *interval, err error) (skipTo int64) {
	refusal := pb.AsError(err)
	if refusal.Code != pb.Code_TOO_OLD || refusal.InGap && w.isDivisible() { // what comes before a gap can still be read
		p.width = max(1, (w.to-w.from)/2)
		return 0
	}
	if *p = newPacer(); refusal.InGap || refusal.RestoredTo != 0 {
		return max(refusal.Earliest, w.from+1)
	}
	// The edge of the history moves on meanwhile.
	return max(refusal.Earliest+min((w.Clock.Now()-refusal.Earliest)/8, time.Second.Microseconds()), w.from+1)
}
