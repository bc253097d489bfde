package fix

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// workBytes is about the most memory that one request takes.
	workBytes = 8 << 20
	// workTime is how long a request goes on to further pages.
	workTime = 500 * time.Millisecond
	// A request has so many batches in flight, or so many transactions of other kinds.
	batchesAtOnce, txnsAtOnce = 2, 16
	// A group that has lost claimAfter races claims a turn at its keys. One that has lost mostRaces stays.
	claimAfter, mostRaces = 2, 12
)

// worker serves one FixWork.
type worker struct {
	*Env
	*pb.FixWork

	mu     sync.Mutex
	result *pb.FixResult
}

// Work serves that request.
func (e *Env) Work(ctx context.Context, req *pb.FixWork) (*pb.FixResult, error) {
	working := e.working.Add(1)
	defer e.working.Add(-1)
	if working > 2*workPerNode && int64(working)*workBytes > e.Memory/4 {
		return nil, pb.Errorf(pb.Code_OVERLOADED, "node %d is working on too many fixes", e.Router.Self())
	}
	w := &worker{Env: e, FixWork: req, result: &pb.FixResult{Account: new(pb.FixAccount)}}
	ctx = route.WithOrigin(ctx, &route.Origin{Expires: req.Expires})
	if len(req.Groups) > 0 {
		return w.result, w.replan(ctx, req.Groups, 0, 0)
	}
	return w.result, w.readSpans(ctx)
}

func (w *worker) isPreview() bool { return w.At != 0 }

func (w *worker) newQuery() *pb.FixQuery {
	return &pb.FixQuery{Fix: w.Query.Fix, To: w.Query.To, Rule: w.Query.Rule, Tally: w.Query.Tally, Values: !w.isPreview()}
}

// readSpans works through the first pages of the request's spans. A transaction that one page lacks part of often ends in the next.
func (w *worker) readSpans(ctx context.Context) error {
	var carried []keyRead
	began, spans := w.Runtime.Mono(), w.Spans
	for pages := 0; pages < w.Limits.Pages && len(spans) > 0 && len(carried) <= w.Limits.CarriedKeys && w.Runtime.Mono()-began < workTime; pages++ {
		page, err := w.page(ctx, &pb.Page{Spans: spans, At: w.At, Query: &pb.Page_Fix{Fix: w.newQuery()}})
		if err != nil {
			return err
		}
		if w.result.Resume, spans = page.Resume, keys.Clip(spans, &pb.Span{Start: page.Resume}); !page.More || len(spans) == 0 {
			w.result.Resume, spans = nil, nil
		}
		var closed []keyRead
		closed, carried = split(appendKeys(carried, page))
		if err := w.solve(ctx, closed, page.FixUnchanged, 0, 0); err != nil {
			return err
		}
	}
	for _, k := range carried {
		k.Value, w.result.Open = nil, append(w.result.Open, k.FixKey)
	}
	return nil
}

func appendKeys(read []keyRead, page *pb.PageResult) []keyRead {
	read = slices.Grow(read, len(page.FixKeys))
	for _, k := range page.FixKeys {
		read = append(read, keyRead{k, page.At})
	}
	return read
}

// solve decides some keys that lead to no others, and commits what goes. claim is the owner of the turns that the worker has at them, or 0.
func (w *worker) solve(ctx context.Context, closed []keyRead, unchanged uint64, races int, claim uint64) error {
	s := &solver{account: &pb.FixAccount{Unchanged: unchanged}}
	for _, k := range closed {
		s.add(k)
	}
	s.solve(false)
	groups := s.settle(w.Limits, w.isPreview())
	w.count(func(a *pb.FixAccount) {
		if addAccount(a, s.account); w.isPreview() {
			w.result.Exceptions = append(w.result.Exceptions, s.exceptions...)
		}
	})
	return w.commit(ctx, groups, races, claim)
}

func (w *worker) count(f func(*pb.FixAccount)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f(w.result.Account)
}

// replan reads some groups as they are now, and commits what still goes.
func (w *worker) replan(ctx context.Context, groups []*pb.FixGroup, races int, claim uint64) error {
	q := w.newQuery()
	q.Again, q.First = true, groups[0].First
	var all [][]byte
	for _, g := range groups {
		q.Only, q.First, all = append(q.Only, g.Transactions...), min(q.First, g.First), append(all, g.Keys...)
	}
	q.Only = sorted(q.Only)
	var read []keyRead
	var unchanged uint64
	for page, err := range w.Router.Pages(ctx, &pb.Page{Spans: keys.Points(all), At: w.At, Query: &pb.Page_Fix{Fix: q}}, route.ReadOptions{AsOfNow: true, Pinned: true}) {
		if err != nil {
			return err
		}
		if len(page.Erased) > 0 {
			return w.withoutErased(ctx, groups, page.Erased, races)
		}
		read, unchanged = appendKeys(read, page), unchanged+page.FixUnchanged
	}
	return w.solve(ctx, read, unchanged, races, claim)
}

// withoutErased leaves the groups that have lost a key since they were planned, and goes on with the others.
func (w *worker) withoutErased(ctx context.Context, groups []*pb.FixGroup, erased []*pb.Span, races int) error {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *pb.FixGroup) bool {
		lost := slices.ContainsFunc(g.Keys, func(key []byte) bool { return keys.Has(erased, key) })
		if lost {
			w.count(func(a *pb.FixAccount) {
				countKept(a, pb.FixReason_ERASED_KEY, uint64(keys.TransactionSet(g.Transactions).Len()))
			})
		}
		return lost
	})
	if len(groups) == 0 {
		return nil
	}
	return w.replan(ctx, groups, races, 0)
}

// commit writes some groups. Those of one write share transactions, in which each write stands alone for later rewinds.
func (w *worker) commit(ctx context.Context, groups []*group, races int, claim uint64) error {
	var stale []*pb.FixGroup
	var batches, others [][]*group
	size := 0
	for i, g := range groups {
		switch n := len(batches) - 1; {
		case g.stale:
			stale = append(stale, g.wire())
		case len(g.keys) > 1:
			others = append(others, groups[i:i+1])
		case n >= 0 && len(batches[n]) < w.Limits.BatchWrites && size+int(g.keys[0].Size) <= w.Limits.BatchBytes:
			batches[n], size = append(batches[n], g), size+len(g.keys[0].Key)+int(g.keys[0].Size)
		default:
			batches, size = append(batches, []*group{g}), len(g.keys[0].Key)+int(g.keys[0].Size)
		}
	}
	width, all := batchesAtOnce, append(batches, others...) //nolint:gocritic // batches is not used again
	if len(others) > len(batches) {
		width = max(width, min(txnsAtOnce, batchesAtOnce*w.Limits.BatchWrites/len(others[0][0].keys)))
	}
	err := each(w.Runtime, len(all), width, func(i int) error { return w.send(ctx, all[i], races, claim) })
	if err == nil && len(stale) > 0 {
		err = w.replan(ctx, stale, races, claim)
	}
	return err
}

// each calls f(0) to f(n-1) on some tasks, and starts no more once one has failed.
func each(rt sched.Runtime, n, width int, f func(i int) error) (first error) {
	var mu sync.Mutex
	failure := func(err error) error {
		mu.Lock()
		defer mu.Unlock()
		if first == nil {
			first = err
		}
		return first
	}
	sched.Parallel(rt, n, width, func(i int) {
		if failure(nil) == nil {
			_ = failure(f(i))
		}
	})
	return first
}

// refusals are the errors that a transaction would always meet.
var refusals = map[pb.Code]pb.FixReason{pb.Code_ERASED: pb.FixReason_ERASED_KEY, pb.Code_LIMIT: pb.FixReason_TOO_LARGE, pb.Code_INVALID: pb.FixReason_NOT_NUMBER,
	pb.Code_REFUSED: pb.FixReason_LEFT_KEY}

func refusalOf(err error) (reason pb.FixReason, refused bool) {
	if err != nil {
		reason, refused = refusals[pb.AsError(err).Code]
	}
	return reason, refused
}

// send commits one group, or a batch. If a key has changed, it plans them again.
func (w *worker) send(ctx context.Context, groups []*group, races int, claim uint64) error {
	t := &pb.Txn{Tag: pb.FixTag(w.Query.Fix.Job), User: w.User, Alone: len(groups) > 1, Claim: claim}
	for _, g := range groups {
		g.appendTo(t)
	}
	t.Anchor = groups[0].lead() // an add's key may be busy
	result, err := w.Router.Txn(ctx, t)
	reason, refused := refusalOf(err)
	switch {
	case err == nil && result.Succeeded:
		w.count(func(a *pb.FixAccount) {
			for _, g := range groups {
				g.count(a, result.At)
			}
		})
		return nil
	case err != nil && !refused:
		return err
	case len(groups) > 1: // nothing says which key it was
		parts := 1
		if refused || races > 0 {
			parts = 4
		}
		for part := range slices.Chunk(groups, (len(groups)+parts-1)/parts) {
			if err := w.replan(ctx, wires(part), 1, 0); err != nil {
				return err
			}
		}
		return nil
	case err == nil && races < mostRaces:
		return w.retry(ctx, groups[0], races+1)
	case err == nil:
		reason = pb.FixReason_NOT_WRITTEN
	}
	w.count(func(a *pb.FixAccount) { countKept(a, reason, uint64(len(groups[0].members))) })
	return nil
}

func wires(groups []*group) (all []*pb.FixGroup) {
	for _, g := range groups {
		all = append(all, g.wire())
	}
	return all
}

// retry plans a group again. If it keeps losing races, it first has the writers of its documents wait.
func (w *worker) retry(ctx context.Context, g *group, races int) error {
	var owner uint64
	if races > claimAfter {
		var documents [][]byte
		for _, k := range g.keys {
			if k.put {
				documents = append(documents, k.Key)
			}
		}
		owner = w.Runtime.Uint64() | 1
		claim := &pb.Claim{Owner: owner, Age: w.Query.Fix.At, LifeMs: uint32(races) * 100}
		if _, err := w.Router.Get(ctx, documents, 0, route.ReadOptions{Separately: true, Claim: claim}); err != nil {
			owner = 0 // turns give only fairness
		}
	}
	return w.replan(ctx, wires([]*group{g}), races, owner)
}
