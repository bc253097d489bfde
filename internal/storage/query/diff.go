package query

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func (p *page) diff(q *pb.DiffQuery) error {
	from := q.GetFrom()
	if from > p.request.At {
		return pb.Errorf(pb.Code_INVALID, "the diff starts at %d, after its end at %d", from, p.request.At)
	}
	eval, err := p.evaluate(expr.Changes, q.GetWhere(), q.GetAggregate())
	if err != nil {
		return err
	}
	rewind, err := p.afterRewind(q.GetAfterRewind())
	if err != nil {
		return err
	}
	if err := p.reader.Readable(from); err != nil {
		return err
	}
	since, only := rewind.since(from) // the time before from matters only in the rewind's keys
	out := p.newChanges(q.GetSummary())
	defer out.finish()
	var value []byte
	var never mvcc.Stored
	compare := func(key []byte, c *mvcc.Cursor) bool {
		held, at := rewind.value(key, c)
		is := *held
		value = append(value[:0], is.Value...)
		before, was := mvcc.Version{}, &never
		if c != nil {
			before = c.AsOf(from)
			was = c.Load(before)
		}
		if was.Exists == is.Exists && bytes.Equal(was.Value, value) {
			return true
		}
		if p.full() || eval.exhausted() {
			return false
		}
		if eval != nil {
			if eval.row.SetChange(key, was.Value, was.Exists, value, is.Exists); !eval.lists(key) {
				return true
			}
		}
		out.count(is.Tag, at, effect{before: was.Exists, after: is.Exists})
		if out.wantsChange() {
			is.Value = append([]byte(nil), value...)
			change := &pb.Change{Key: bytes.Clone(key), Before: new(pb.Version), After: is.Version(at)}
			if c != nil {
				change.Before = c.Copy(before)
			}
			out.add(change)
		}
		return true
	}
	if q.GetEstimate() && q.Summary && rewind == nil && eval == nil && p.request.Limit == 0 {
		if done, err := out.estimate(from, false, func(c *mvcc.Cursor, _ bool) { compare(c.Key(), c) }); done || err != nil {
			return err
		}
	}
	return eval.finish(p.eachAfter(rewind, mvcc.Walk{After: since, Only: only}, compare))
}
