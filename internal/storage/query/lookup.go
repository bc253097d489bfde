package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A page of a lookup has the first rows, in the index's order, of the keys that one segment of postings answers for. It reads the row of
// each posting, and judges it as a scan would. If there is no segment, or too many of its postings lead nowhere, it scans the rows and sorts them.
//
// A page never ends at a posting that led nowhere. That would tell the caller of a value that it may have no right to: another
// tenant's, an erased one, or one from the past.

const (
	// readWork is what reading a row by its key costs, in steps.
	readWork = 12
	// A lookup first spends Limits.Work divided by firstShare on postings that lead nowhere, and then as much on a scan, in case its spans are small.
	// Each further try may spend tryGrowth times more, and the last try with postings mostWaste times Limits.Work.
	firstShare, tryGrowth, mostWaste = 64, 8, 16
	// foundRowBytes is the size of a row that has been found, apart from its bytes.
	foundRowBytes = 32
)

type lookup struct {
	*page
	query     *pb.RowsQuery
	selection *expr.Selection
	where     *expr.Expr
	after     *afterRewind
	row       expr.Row
	position  []byte // of the present row

	found []foundRow
	// listed counts those of them that could be judged.
	listed uint64
	// through, if set, is the last position that the page answers for.
	through []byte
	scanned uint64
	err     error
}

type foundRow struct {
	position, value []byte
	keyBytes        int
	at              int64
	tag             string
	// unjudged, if set, says why the row is only counted.
	unjudged string
}

func (p *page) lookUp(q *pb.RowsQuery) error {
	l := &lookup{page: p, query: q, row: expr.Row{Yield: p.reader.Yield}}
	var errs [3]error
	l.selection, errs[0] = expr.Select(q.Lookup)
	l.where, errs[1] = expr.Compile(q.Where, expr.Values, expr.Condition)
	l.after, errs[2] = p.afterRewind(q.AfterRewind)
	if err := cmp.Or(errs[:]...); err != nil {
		return err
	}
	if q.Lookup.Bytes > 0 {
		p.Bytes = min(p.Bytes, int(q.Lookup.Bytes))
	}
	segment, end := p.reader.Segment(q.Lookup.On, p.request.Spans[0].Start)
	if len(end) > 0 && keys.Below(end, keys.Hull(p.spans()).End) {
		p.end = end
	}
	if !l.canFollow(segment) {
		l.scan()
		return l.finish(false)
	}
	for work, most := max(p.Work/firstShare, 3*readWork), p.Work; ; work *= tryGrowth {
		p.Work = most
		if work >= most {
			if l.follow(segment, mostWaste*most, true) {
				return l.finish(false)
			}
			l.scan()
			return l.finish(true)
		}
		if l.follow(segment, work, false) {
			return l.finish(false)
		}
		p.Work = work
		if l.scan(); l.err != nil || bytes.Equal(p.result.Resume, p.end) {
			return l.finish(false)
		}
	}
}

// asOf returns the timestamp as of which the stored versions have the rows' values, or 0 if a rewind may bring back any earlier ones.
func (l *lookup) asOf() int64 {
	if l.after != nil || l.reader.Rewinds(l.request.At) {
		return 0
	}
	return l.request.At
}

// canFollow reports whether every value that the page may read has its postings. A fix that is only previewed has none, and nor has a rewind's sum.
func (l *lookup) canFollow(segment *mvcc.Segment) bool {
	can := segment != nil && !l.query.Lookup.Scan && (l.after == nil || l.after.Fix == nil)
	if can && l.asOf() == 0 {
		l.err = segment.Each([]*pb.Span{keys.Prefix(expr.NumericTuple)}, false, 0, func(mvcc.Posting) bool {
			can = false
			return false
		})
	}
	return can
}

// follow answers from the postings, unless they waste more than some work. If it is the last try, any progress will do.
func (l *lookup) follow(segment *mvcc.Segment, allowed int, last bool) (answered bool) {
	l.restart()
	spans, asOf := l.spans(), l.asOf()
	positions := l.selection.Positions(keys.Hull(spans))
	if after := l.query.Lookup.After; len(after) > 0 && l.query.Reverse {
		positions = keys.Clip(positions, &pb.Span{End: after})
	} else if len(after) > 0 {
		positions = keys.Clip(positions, &pb.Span{Start: keys.Next(after)})
	}
	var reached []byte
	work, wasted, yieldAt, late, spent := 0, 0, 0, false, l.row.Spent()
	answered = true
	err := segment.Each(positions, l.query.Reverse, asOf, func(p mvcc.Posting) bool {
		if work >= yieldAt+l.Work/128 {
			l.reader.Yield()
			yieldAt, late = work, l.reader.Late()
		}
		tired := late || work+(l.row.Spent()-spent)/exprStepsPerWork > l.Work
		if reached != nil && (l.isFull() || tired) {
			l.through = reached
			return false
		} else if wasted > allowed || late && last {
			answered = false
			return false
		}
		if work++; p.Until != 0 && p.Until <= asOf || !keys.Has(spans, p.Key) {
			wasted++
			return true
		}
		v, at := l.read(p.Key)
		work += readWork + len(v.Value)>>10
		if placed, doubt := l.place(p.Key, v); placed && bytes.Equal(l.position, p.Position) {
			reached = append(reached[:0], l.position...)
			l.take(len(p.Key), v, at, doubt)
		} else {
			wasted += 1 + readWork + len(v.Value)>>10
			segment.Stale(p)
		}
		return l.err == nil
	})
	l.err = cmp.Or(l.err, err)
	l.endAt(nil)
	return answered || l.err != nil
}

// read returns what a key holds, which is valid until the next read.
func (l *lookup) read(key []byte) (v *mvcc.Stored, at int64) {
	v = new(mvcc.Stored)
	if l.after == nil {
		l.err = l.reader.Visit(key, func(h *mvcc.History) {
			newest := h.AsOf(l.request.At)
			v, at = h.Load(newest), newest.At
		})
		return v, at
	}
	l.err = l.reader.EachOf([][]byte{key}, 0, l.request.At, func(c *mvcc.Cursor) {
		var given *mvcc.Stored
		given, at = l.after.value(key, c)
		v.Exists, v.Value, v.Tag = given.Exists, bytes.Clone(given.Value), given.Tag
	})
	return v, at
}

// scan answers from the rows, for as many keys as its work allows.
func (l *lookup) scan() {
	l.restart()
	spent := l.row.Spent()
	err := l.eachAfter(l.after, mvcc.Walk{Live: l.after == nil}, func(key []byte, c *mvcc.Cursor) bool {
		if l.err != nil || (l.row.Spent()-spent)/exprStepsPerWork > l.Work {
			return false
		}
		l.scanned++
		v, at := l.after.value(key, c)
		placed, doubt := l.place(key, v)
		if after := l.query.Lookup.After; !placed || len(after) > 0 && l.compare(l.position, after) <= 0 || l.through != nil && l.compare(l.position, l.through) > 0 {
			return true
		}
		if l.take(len(key), v, at, doubt); l.size > 2*l.Bytes || l.request.Limit > 0 && l.listed/2 > l.request.Limit {
			l.keepFirst()
		}
		return true
	})
	l.err = cmp.Or(l.err, err)
	l.keepFirst()
}

// keepFirst sorts what has been found, and lets go of what does not fit in the page.
func (l *lookup) keepFirst() {
	slices.SortFunc(l.found, func(a, b foundRow) int { return l.compare(a.position, b.position) })
	all := l.found
	l.found, l.listed, l.size = l.found[:0], 0, 0
	for i, row := range all {
		if l.isFull() {
			l.through = all[i-1].position
			break
		}
		l.add(row)
	}
}

func (l *lookup) compare(a, b []byte) int {
	if l.query.Reverse {
		a, b = b, a
	}
	return bytes.Compare(a, b)
}

func (l *lookup) restart() { l.found, l.listed, l.size, l.through = nil, 0, 0, nil }

func (l *lookup) isFull() bool {
	return l.size >= l.Bytes || l.request.Limit > 0 && l.listed >= l.request.Limit
}

// place moves to a row and sets its position, unless the selection leaves it out. doubt says why it cannot be judged.
func (l *lookup) place(key []byte, v *mvcc.Stored) (placed bool, doubt error) {
	if !v.Exists || l.err != nil {
		return false, nil
	}
	l.row.SetValue(key, v.Value)
	tuple, doubt := l.row.Place(l.selection)
	if errors.Is(doubt, expr.ErrTooCostly) {
		l.err = doubt
	}
	l.position = append(append(l.position[:0], tuple...), key...)
	return tuple != nil, doubt
}

// take adds the present row, unless the query's own filter leaves it out.
func (l *lookup) take(keyBytes int, v *mvcc.Stored, at int64, doubt error) {
	passes, err := l.row.Test(l.where)
	if errors.Is(err, expr.ErrTooCostly) {
		l.err = err
	}
	if !passes && err == nil {
		return
	}
	row := foundRow{position: bytes.Clone(l.position), keyBytes: keyBytes, at: at, tag: v.Tag}
	if doubt = cmp.Or(doubt, err); doubt != nil {
		row.unjudged = l.row.Explain(doubt)
	} else if !l.query.KeysOnly {
		row.value = bytes.Clone(v.Value)
	}
	l.add(row)
}

func (l *lookup) add(row foundRow) {
	if l.found, l.size = append(l.found, row), l.size+foundRowBytes+len(row.position)+len(row.value); row.unjudged == "" {
		l.listed++
	}
}

func (l *lookup) finish(gaveUp bool) error {
	result, rest := l.result, &pb.LookupPage{Through: l.through, GaveUp: gaveUp, Scanned: l.scanned}
	if l.listed > 0 {
		result.Rows, result.Count = make([]byte, 0, l.size), l.listed
	}
	for _, row := range l.found {
		n := len(row.position) - row.keyBytes
		if key := row.position[n:]; row.unjudged != "" {
			result.Unjudged = rows.AddUnjudged(result.Unjudged, &pb.Unjudged{Count: 1, Key: key, Reason: row.unjudged})
		} else {
			result.Rows, rest.Tuples = rows.Append(result.Rows, key, row.at, row.tag, row.value), rows.AppendField(rest.Tuples, row.position[:n])
		}
	}
	if rest.SizeVT() > 0 { // a node's answer for many ranges names only those that have something to say
		result.Lookup = rest
	}
	return l.err
}
