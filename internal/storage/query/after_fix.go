package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// readFix prepares to read keys as a revert, or a fix that sets fields, would leave them.
func (r *afterRewind) readFix(p *page) (err error) {
	if r.Fix == nil || r.Fix.GetDraft() != nil {
		return nil
	}
	q, rows := &pb.FixQuery{Fix: r.Fix, To: r.To, Rule: r.Rule}, p.request.GetRows()
	r.fixer, err = p.newFixer(q, r.exceptions.Has)
	// A fixer that cannot hold all the span deletes takes the first, and ends the page. In reverse, the page needs the last.
	for err == nil && p.end != nil && rows.GetReverse() && rows.Lookup == nil {
		r.start, p.end = p.end, nil
		p.request = &pb.Page{Spans: keys.Clip(p.request.Spans, &pb.Span{Start: r.start}), At: p.request.At, Limit: p.request.Limit, Query: p.request.Query}
		r.fixer, err = p.newFixer(q, r.exceptions.Has)
	}
	return err
}

// fixed is value for a fix. c is nil for a key that only a draft has ever written.
func (r *afterRewind) fixed(key []byte, c *mvcc.Cursor) (_ *mvcc.Stored, at int64) {
	present := new(mvcc.Stored)
	if r.fixer != nil && keys.Has(r.Spans, key) {
		var k fixed
		if k, r.err = r.fixer.judge(c); k.changes {
			present.Exists, present.Value = k.Exists, k.Value
			return r.rewound(present)
		}
	}
	if c != nil {
		present, at = c.Load(c.Newest()), c.Newest().At
	}
	if i, found := slices.BinarySearchFunc(r.Drafted, key, func(w *pb.Write, key []byte) int { return bytes.Compare(w.Key, key) }); found {
		value, exists := keys.After(present.Exists, present.Value, r.Drafted[i])
		return r.rewound(&mvcc.Stored{Exists: exists, Value: value})
	}
	return present, at
}

// eachAfter is each for a query that reads through r, which may be nil. It also visits, without a cursor, the keys that a draft would create.
func (p *page) eachAfter(r *afterRewind, w mvcc.Walk, visit func(key []byte, c *mvcc.Cursor) bool) error {
	if r == nil || r.Fix == nil {
		return p.each(w, func(c *mvcc.Cursor) bool { return visit(c.Key(), c) })
	}
	pending := slices.DeleteFunc(slices.Clone(r.Drafted), func(w *pb.Write) bool { return !keys.Has(p.request.Spans, w.Key) })
	direction := 1
	if w.Reverse {
		direction = -1
		slices.Reverse(pending)
	}
	// Of the keys that only the draft has, declined is the one that visit did not take, and taken is the last that it did.
	var declined, taken []byte
	// catchUp visits the pending keys that come before one, or all of them if it is nil.
	catchUp := func(next []byte) bool {
		for ; len(pending) > 0 && declined == nil; pending = pending[1:] {
			key := pending[0].Key
			if order := direction * bytes.Compare(key, next); next != nil && order > 0 {
				break
			} else if next != nil && order == 0 {
				continue
			}
			if visit(key, nil) {
				taken = key
			} else {
				declined = key
			}
		}
		return declined == nil
	}
	err := p.each(w, func(c *mvcc.Cursor) bool {
		return catchUp(c.Key()) && (r.fixer == nil || !r.fixer.exhausted()) && visit(c.Key(), c) && r.err == nil
	})
	if err != nil || r.err != nil {
		return cmp.Or(err, r.err)
	}
	switch resume := p.result.Resume; {
	case resume == nil && r.start != nil:
		p.endAt(r.start)
	case resume != nil && w.Reverse && taken != nil && keys.Below(taken, resume): // the pass knows only of the last stored key
		p.endAt(taken)
	}
	if resume := p.result.Resume; resume != nil { // the page answers for the keys below it, or in reverse for the others
		pending = slices.DeleteFunc(pending, func(d *pb.Write) bool { return bytes.Compare(d.Key, resume) < 0 == w.Reverse })
	}
	if catchUp(nil) {
		return nil
	}
	if w.Reverse {
		declined = keys.Point(declined).End
	}
	p.endAt(declined)
	return nil
}
