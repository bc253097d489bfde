package fix

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

const (
	// workBytes is about the most memory that one request takes.
	workBytes = 8 << 20
	// workTime is how long a request goes on to further pages.
	workTime = 500 * time.Millisecond
)

// worker serves one FixWork.
type worker struct {
	*Env
	*pb.FixWork
	stager *stager
	result *pb.FixResult
	// links is nil unless the request guesses. It has those of the shared keys that the present page has staged.
	links map[string][]byte
}

// Work serves that request.
func (e *Env) Work(ctx context.Context, req *pb.FixWork) (*pb.FixResult, error) {
	working := e.working.Add(1)
	defer e.working.Add(-1)
	if working > 2*workPerNode && int64(working)*workBytes > e.Memory/4 && !req.Query.Fenced {
		return nil, pb.Errorf(pb.Code_OVERLOADED, "node %d is working on too many fixes", e.Router.Self())
	}
	w := &worker{Env: e, FixWork: req, stager: e.newStager(req.Stage, req.User), result: &pb.FixResult{Account: new(pb.FixAccount)}}
	var err error
	switch {
	case req.Withdraw:
		err = w.withdraw(ctx)
	case req.Refresh:
		err = w.refresh(ctx)
	case len(req.Components) > 0:
		err = w.replan(ctx, req.Components)
	case req.Since != 0:
		err = w.follow(ctx)
	default:
		err = w.readSpans(ctx)
	}
	if err != nil {
		return nil, err
	}
	return w.result, w.stager.flush(ctx)
}

func (w *worker) newQuery() *pb.FixQuery {
	return &pb.FixQuery{Fix: w.Query.Fix, To: w.Query.To, Rule: w.Query.Rule, Tally: w.Query.Tally, Fenced: w.Query.Fenced, SeesErased: w.Query.SeesErased, Values: w.stager != nil}
}

// readPage reads the first page of some spans. It returns the part that the page covers, and the rest.
func (w *worker) readPage(ctx context.Context, spans []*pb.Span, at int64, q *pb.FixQuery) (page *pb.PageResult, covered, rest []*pb.Span, err error) {
	if q.Fix.GetRestore() != nil {
		page, err = w.restoredPage(ctx, spans, at, q)
	} else {
		page, err = w.page(ctx, &pb.Page{Spans: spans, At: at, Query: &pb.Page_Fix{Fix: q}})
	}
	if err == nil {
		err = w.noteErased(page.Erased)
	}
	if err != nil || !page.More {
		return page, spans, nil, err
	}
	return page, keys.Clip(spans, &pb.Span{End: page.Resume}), keys.Clip(spans, &pb.Span{Start: page.Resume}), nil
}

func (w *worker) endAt(rest []*pb.Span) {
	if len(rest) > 0 {
		w.result.Resume = rest[0].Start
	}
}

// readSpans works through the first pages of the request's spans. A transaction that one page lacks part of often ends in the next.
func (w *worker) readSpans(ctx context.Context) error {
	var carried, closed []*pb.FixKey
	began, spans := w.Runtime.Mono(), w.Spans
	if w.stager != nil && guesses(w.Query.Fix) {
		w.links = map[string][]byte{}
	}
	for pages := 0; pages < w.Limits.Pages && len(spans) > 0 && len(carried) <= w.Limits.CarriedKeys && w.Runtime.Mono()-began < workTime; pages++ {
		page, covered, rest, err := w.readPage(ctx, spans, w.At, w.newQuery())
		if err != nil {
			return err
		}
		w.noteConcerned(page, covered)
		spans, w.result.Account.Unchanged = rest, w.result.Account.Unchanged+page.FixUnchanged
		closed, carried = split(append(carried, page.FixKeys...))
		if stale := w.solve(closed, false); len(stale) > 0 {
			err = w.replan(ctx, stale)
		}
		if w.noteMisguessed(closed); err == nil {
			err = w.stager.flush(ctx)
		}
		if err != nil {
			return err
		}
	}
	w.endAt(spans)
	for _, k := range carried {
		w.guess(k)
		w.open(k)
	}
	return nil
}

func (w *worker) open(k *pb.FixKey) { k.Value, w.result.Open = nil, append(w.result.Open, k) }

func (w *worker) noteConcerned(page *pb.PageResult, covered []*pb.Span) {
	if n := len(page.FixKeys); page.FixUnchanged > 0 || w.Backup != nil {
		w.result.Concerned = hullOf(w.result.Concerned, keys.Hull(covered))
	} else if n > 0 {
		w.result.Concerned = hullOf(w.result.Concerned, &pb.Span{Start: page.FixKeys[0].Key, End: keys.Next(page.FixKeys[n-1].Key)})
	}
}

// hullOf returns a span that encloses two, of which the second does not come first. Either may be nil.
func hullOf(first, second *pb.Span) *pb.Span {
	if first == nil {
		return second
	} else if second == nil {
		return first
	}
	return &pb.Span{Start: first.Start, End: second.End}
}

// solve decides some keys that lead to no others, counts them, and stages the puts that go. It returns the components that are stale.
func (w *worker) solve(closed []*pb.FixKey, again bool) (stale []*pb.FixComponent) {
	s := &solver{table: new(table), account: w.result.Account, again: again, withValues: w.stager != nil}
	for _, k := range closed {
		s.add(k)
	}
	s.solve(false)
	if w.stager == nil {
		stale = s.settle(w.Limits, func(*component) {})
		w.result.Exceptions = append(w.result.Exceptions, s.exceptions...)
		return stale
	}
	return s.settle(w.Limits, func(g *component) {
		var links []byte
		if again || shared(g.keys[0].source) {
			wire := g.wire()
			links, w.result.Components = chain.AppendLink(nil, linkOf(wire, 0)), append(w.result.Components, wire)
		}
		for _, k := range g.keys {
			if !k.put {
				continue
			}
			if w.stager.put(k.source.Key, k.source.Value, k.exists, links); w.links != nil && links != nil {
				w.links[string(k.name)] = links
			}
		}
	})
}

// readComponents reads the keys of some components, as if no other transaction were chosen.
func (w *worker) readComponents(ctx context.Context, components []*pb.FixComponent) (read []*pb.FixKey, _ error) {
	q := w.newQuery()
	q.Again, q.First = true, components[0].First
	var all [][]byte
	for _, g := range components {
		q.Only, q.First = append(q.Only, g.Transactions...), min(q.First, g.First)
		for write := range writesOf(g) {
			all = append(all, bytes.Clone(write.key))
		}
	}
	q.Only = sorted(q.Only)
	for page, err := range w.Router.Pages(ctx, &pb.Page{Spans: keys.Points(all), At: w.At, Query: &pb.Page_Fix{Fix: q}}, route.ReadOptions{Pinned: true}) {
		if err == nil && len(page.Erased) > 0 && !q.SeesErased {
			err = errErased
		}
		if err = cmp.Or(err, w.noteErased(page.GetErased())); err != nil {
			return nil, err
		}
		read = append(read, page.FixKeys...)
	}
	return read, nil
}

// replan solves some components afresh. If they have been staged, it retracts the puts that no longer go.
func (w *worker) replan(ctx context.Context, components []*pb.FixComponent) error {
	for stale := components; len(stale) > 0; { // each has fewer members than it had
		read, err := w.readComponents(ctx, stale)
		if err != nil {
			return err
		}
		stale = w.solve(w.withoutErased(read), true)
	}
	if w.Since == 0 {
		return nil
	}
	staged := w.staged()
	for _, g := range components {
		for write := range writesOf(g) {
			if write.kind != pb.Write_ADD && !staged[string(write.key)] {
				w.stager.retract(bytes.Clone(write.key))
			}
		}
	}
	return nil
}

// staged returns the keys that await the stager's flush.
func (w *worker) staged() map[string]bool {
	staged := make(map[string]bool, len(w.stager.versions))
	for _, v := range w.stager.versions {
		staged[string(v.key)] = true
	}
	return staged
}

// refresh stages some of the puts of components that have been solved.
func (w *worker) refresh(ctx context.Context) error {
	read, err := w.readComponents(ctx, w.Components)
	if err != nil {
		return err
	}
	for _, g := range w.Components {
		links := chain.AppendLink(nil, linkOf(g, 0))
		for write := range writesOf(g) {
			i, found := slices.BinarySearchFunc(read, write.key, func(k *pb.FixKey, key []byte) int { return bytes.Compare(k.Key, key) })
			if !found || !asPlanned(read[i], write) {
				w.result.Broken = append(w.result.Broken, unitOf(g))
				break
			}
			w.stager.put(read[i].Key, read[i].Value, read[i].Exists, links)
		}
	}
	return nil
}

// asPlanned reports whether a key's writes still go as they did, though they may give it another value.
func asPlanned(k *pb.FixKey, planned write) bool {
	free := 0
	for _, c := range k.Claims {
		if c.State == pb.FixClaim_HELD || c.State == pb.FixClaim_OFF {
			return false
		}
		if c.State == pb.FixClaim_FREE {
			free++
		}
	}
	return free == planned.claims && kindOf(k.Exists) == planned.kind
}

// follow plans again the first page of some keys that have changed. It leaves those that are shared to the coordinator.
func (w *worker) follow(ctx context.Context) error {
	q := w.newQuery()
	q.Again = !slices.ContainsFunc(w.Spans, func(s *pb.Span) bool { return !keys.IsPoint(s) })
	if q.Again && w.Backup == nil && w.Policy().Allows(pb.GateFixEarlier) {
		q.Earlier = w.Since
	}
	page, covered, rest, err := w.readPage(ctx, w.Spans, w.At, q)
	if err != nil {
		return err
	}
	w.endAt(rest)
	var own []*pb.FixKey
	for _, k := range page.FixKeys {
		if shared(k) {
			w.open(k)
		} else {
			own = append(own, k)
		}
	}
	w.result.Account.Unchanged = page.FixUnchanged
	w.solve(own, false) // none is stale, since no other key has a say
	// A round that failed may have staged any of the others.
	done := w.staged()
	for _, k := range page.FixKeys {
		if !done[string(k.Key)] && !shared(k) {
			w.stager.retract(k.Key)
		}
		done[string(k.Key)] = true
	}
	for _, key := range w.Changed {
		switch {
		case done[string(key)] || !keys.Has(covered, key):
		case w.Query.Fix.GetRevert() != nil:
			w.result.Unconcerned = append(w.result.Unconcerned, key)
		default:
			w.stager.retract(key)
		}
	}
	return w.uncount(ctx, covered, q.Again, page.FixEarlier)
}

// uncount takes out of the account what the keys of some spans were counted as, but for those that are shared.
// It reads them, unless it is given the page.
func (w *worker) uncount(ctx context.Context, spans []*pb.Span, again bool, read *pb.PageResult) (err error) {
	before := w.counter()
	q := before.newQuery()
	if read != nil {
		before.countOwn(read)
		spans = nil
	}
	for q.Again = again; len(spans) > 0; {
		var page *pb.PageResult
		if page, _, spans, err = w.readPage(ctx, spans, w.Since, q); err != nil {
			return err
		}
		before.countOwn(page)
	}
	addAccount(w.result.Account, negated(before.result.Account))
	return nil
}

// counter returns a worker that has an account of its own, and stages nothing.
func (w *worker) counter() *worker {
	return &worker{Env: w.Env, FixWork: w.FixWork, result: &pb.FixResult{Account: new(pb.FixAccount)}}
}

// countOwn counts a page's keys, but for those that are shared. It uses the page up.
func (w *worker) countOwn(page *pb.PageResult) {
	w.result.Account.Unchanged += page.FixUnchanged
	w.solve(slices.DeleteFunc(page.FixKeys, shared), false)
}
