package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// listing is what a plan needs to list its transactions. Each page asks only the ranges that its own transactions wrote in,
// and those read only their keys, so all the pages together go over the listed writes once.
type listing struct {
	// listed and exceptions are in commit order.
	listed     spill.List[transaction]
	exceptions spill.List[node]
	// marked has in order the ledgers with adds that build on others, and the long ones in which nothing does.
	marked []*ledger
}

func (p *Plan) list() *listing {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listing != nil {
		return p.listing
	}
	l := &listing{listed: spill.Make[transaction](p.tables, 0), exceptions: spill.Make[node](p.tables, 0)}
	exceptions := func(yield func(node) bool) {
		for n := range p.exceptions.all() {
			if !yield(p.node(n)) {
				return
			}
		}
	}
	for n := range sorted(p, exceptions, func(a, b node) int { return inCommitOrder(a.transaction, b.transaction) }) {
		if l.exceptions.Push(n); !p.cuts {
			l.listed.Push(n.transaction)
		}
	}
	if p.cuts {
		for t := range sorted(p, func(yield func(transaction) bool) { eachCutOrKept(p, yield) }, inCommitOrder) {
			l.listed.Push(t)
		}
	}
	l.marked = slices.DeleteFunc(slices.Clone(p.kept), func(l *ledger) bool { return len(l.marks) == 0 && (l.put || !l.long) })
	slices.SortFunc(l.marked, byKey)
	p.listing = l
	return l
}

// eachCutOrKept yields those of a rewind that cuts, some of them twice.
func eachCutOrKept(p *Plan, yield func(transaction) bool) {
	for t := range p.fates.all() {
		if !yield(t) {
			return
		}
	}
	if p.account.Outside > 0 {
		p.wroteOutside()(yield)
	}
}

// Transactions returns a page of the transactions that are kept, discarded or cut, and whether more follow.
func (p *Plan) Transactions(ctx context.Context, q *pb.TransactionsQuery) (page []*pb.Transaction, more bool, err error) {
	listed := &p.list().listed
	skip := min(q.GetSkip(), uint64(listed.Len()))
	rest := uint64(listed.Len()) - skip
	next := make([]transaction, min(rest, cmp.Or(q.GetLimit(), p.env.ListingLength), p.env.ListingLength))
	listed.Read(int(skip), next)
	for ; len(next) > 0 && tablesFailed(p) == nil; next = next[:len(next)/2] {
		if page, err = p.withWrites(ctx, next); !errors.Is(err, errEnough) {
			return page, uint64(len(page)) < rest, cmp.Or(tablesFailed(p), err)
		}
	}
	return nil, false, tablesFailed(p)
}

// named is a transaction that a page lists, or else an exception that the ranges must know of.
type named struct {
	transaction
	exception bool
}

// whereToList returns what the parts of the spans, and those of the keys left, must be told to list some transactions.
// The exceptions are those of the same time, and for each the one that made it so, which may be its cause.
func (p *Plan) whereToList(ctx context.Context, page []transaction) (switched, left *atlas[named], err error) {
	more := &whereabouts{prints: new(spill.List[uint32])}
	// One that is cut by a write elsewhere is no exception, and has not been noted. Those that have may not have been sought in the left keys.
	if p.account.Cut > 0 || len(p.leftParts) > 0 {
		if err = p.lookUp(ctx, page, true, more, func(entry) {}); err != nil {
			return nil, nil, err
		}
	}
	all, s := map[uint32][]named{}, newSieve(3*uint64(len(page)))
	name := func(t transaction, exception bool) {
		if print := chain.Fingerprint(t.txn); !slices.Contains(all[print], named{t, exception}) {
			s.add(t.txn)
			all[print] = append(all[print], named{t, exception})
		}
	}
	for _, t := range page {
		name(t, false)
	}
	exceptions := &p.list().exceptions
	for i := sort.Search(exceptions.Len(), func(i int) bool { return exceptions.Get(i).at >= page[0].at }); i < exceptions.Len(); i++ {
		node := exceptions.Get(i)
		if node.at > page[len(page)-1].at {
			break
		}
		if name(node.transaction, true); node.by != root {
			name(p.node(node.by).transaction, true)
		}
	}
	where := func(parts []*part) *atlas[named] {
		return sift(p, parts, allWrites, s, func(list []named, print uint32) []named { return append(list, all[print]...) })
	}
	return where(slices.Concat(p.parts, more.parts)), where(slices.Concat(p.leftParts, more.leftParts)), nil
}

// askWrites returns the query for the listed transactions of a stretch.
func (p *Plan) askWrites(stretch *pb.Span, found []named, left bool) *pb.PlanQuery {
	var listed, marks []uint64
	var exceptions []chain.Exception
	q := &pb.PlanQuery{To: p.To, Rule: p.outward.narrow(p.Rule), Rulings: p.rulings.within(stretch), Ties: p.rulings.heeded}
	for _, n := range found {
		if n.exception {
			exceptions = append(exceptions, n.transaction.exception())
		} else {
			listed, q.Times = append(listed, n.txn&^chain.Returning), append(q.Times, n.at)
		}
	}
	for _, l := range within(p.list().marked, stretch) {
		if marks = append(marks, l.marks...); len(l.marks) == 0 {
			marks = append(marks, chain.OnlyAdded(l.key))
		}
	}
	slices.Sort(q.Times)
	q.Times, q.Exceptions = slices.Compact(q.Times), []*pb.Exceptions{chain.Piece(chain.Sort(exceptions), nil)}
	q.Writes = &pb.WritesQuery{Transactions: chain.List(listed), First: q.Times[0], Last: q.Times[len(q.Times)-1], Left: left, Marked: chain.List(marks)}
	return q
}

// withWrites lists the first few of some transactions, or fails with errEnough if they are too large together.
func (p *Plan) withWrites(ctx context.Context, listed []transaction) ([]*pb.Transaction, error) {
	byTxn, size, last := make(map[transaction][]*pb.ListedWrite, len(listed)), 0, listed[len(listed)-1].at
	switched, left, err := p.whereToList(ctx, listed)
	if err != nil {
		return nil, err
	}
	defer switched.free()
	defer left.free()
	wanted := func(a *atlas[named], spans []*pb.Span) [][]*pb.Span {
		return slices.DeleteFunc(a.stretches(spans, math.MaxInt), func(stretch []*pb.Span) bool {
			return !slices.ContainsFunc(a.within(keys.Hull(stretch)), func(n named) bool { return !n.exception })
		})
	}
	inSpans := wanted(switched, p.Spans)
	if p.Rule.Undoes != 0 { // its census has only the writes that it sets out to switch
		inSpans = [][]*pb.Span{p.Spans}
	}
	err = p.askAll(ctx, slices.Concat(inSpans, wanted(left, p.listedLeft())), func(i int, stretch *pb.Span) *pb.PlanQuery {
		if i < len(inSpans) {
			return p.askWrites(stretch, switched.within(stretch), false)
		}
		return p.askWrites(stretch, left.within(stretch), true)
	}, func(result *pb.PageResult) error {
		if result.FirstWrite != 0 {
			last = min(last, result.FirstWrite-1)
		}
		for _, w := range result.Writes {
			t := transaction{w.Transaction, w.Version.At}
			byTxn[t], size = append(byTxn[t], w), size+w.SizeVT()
		}
		if size > p.env.ListingBytes && len(listed) > 1 {
			return errEnough
		}
		return nil
	})
	page := make([]*pb.Transaction, 0, len(listed))
	for _, t := range listed {
		if t.at > last {
			break
		}
		standing := p.fates.of(t)
		fate := standing.fate
		if p.discards() {
			fate = pb.Transaction_DISCARDED
		} else if p.cuts && !standing.listed() {
			fate = pb.Transaction_CUT
		}
		page = append(page, &pb.Transaction{At: t.at, Fate: fate, LeftGone: p.leftGone.Load(), Writes: inKeyOrder(byTxn[transaction{t.txn &^ chain.Returning, t.at}])})
	}
	p.markErasedWrites(page)
	return page, err
}

// inKeyOrder sorts a transaction's writes, and joins the pieces in which pages have left a span delete.
func inKeyOrder(writes []*pb.ListedWrite) (sorted []*pb.ListedWrite) {
	slices.SortFunc(writes, func(a, b *pb.ListedWrite) int {
		if order := bytes.Compare(a.Key, b.Key); order != 0 || a.Span == b.Span {
			return order
		} else if a.Span {
			return -1
		}
		return 1
	})
	var span *pb.ListedWrite
	for _, w := range writes {
		if w.Span && span != nil && span.On == w.On && bytes.Equal(span.End, w.Key) {
			span.End, span.Cause = w.End, cmp.Or(span.Cause, w.Cause)
			continue
		}
		if sorted = append(sorted, w); w.Span {
			span = w
		}
	}
	return sorted
}
