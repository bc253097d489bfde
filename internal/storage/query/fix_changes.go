package query

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// fixChanges lists what has happened to the page's keys since a fix read them.
func (p *page) fixChanges(q *pb.FixQuery) error {
	if err := p.reader.Readable(q.To); err != nil {
		return err
	}
	var deletes mvcc.SpanPage
	walk := mvcc.Walk{Live: q.Changes.All}
	if !q.Changes.All {
		limits := p.reader.SpanLimits(p.Bytes)
		limits.Oldest = 0
		var err error
		if deletes, err = p.reader.FirstSpanDeletes(p.request.Spans, q.To, p.request.At, nil, limits); err != nil {
			return err
		}
		if p.end = deletes.End; !q.Changes.Values {
			walk.After, walk.OnlyWindow = q.To, true
		}
	}
	err := p.each(walk, func(c *mvcc.Cursor) bool {
		if p.size >= p.Bytes {
			return false
		}
		change, newest := &pb.KeyChange{Key: bytes.Clone(c.Key())}, c.Load(c.Newest())
		if q.Changes.Values {
			if change.Last = writingOf(c.Newest(), newest); newest.Exists || change.Last.At > q.To {
				change.Exists, change.Value = newest.Exists, bytes.Clone(newest.Value)
				if !q.Changes.All && newest.RewoundTo != 0 && change.Last.At > q.To {
					readRewound(c, change, q.To)
				}
				p.addChange(change)
			}
			return true
		}
		number, isNumber := keys.Number(newest.Exists, newest.Value)
		if change.Number, change.Text = number, !isNumber; !q.Changes.All {
			p.readChange(q, c, change)
		}
		p.addChange(change)
		return true
	})
	for _, d := range deletes.Found {
		made, switches := d.Writes[0], q.Changes.Switches
		if q.Changes.Values && !switches && (made.At <= q.To || !made.On) { // for a node of release 0.6.0
			continue
		}
		by := &pb.Writing{At: max(made.At, d.LastSwitch()), Tag: made.By.Tag, User: made.By.User}
		for _, span := range keys.Common(d.Spans(&pb.Span{End: p.result.Resume}), p.request.Spans) {
			change := &pb.KeyChange{Key: span.Start, End: span.End, Span: true, Last: by, Replaced: by}
			if switches {
				by.At, change.SwitchedAt, change.Off = made.At, d.LastSwitch(), !made.On
			}
			p.addChange(change)
		}
	}
	return err
}

func (p *page) addChange(change *pb.KeyChange) {
	p.result.KeyChanges, p.result.Count, p.size = append(p.result.KeyChanges, change), p.result.Count+1, p.size+itemBytes+change.SizeVT()
}

func (p *page) readChange(q *pb.FixQuery, c *mvcc.Cursor, change *pb.KeyChange) {
	if v := p.beneathOwn(q.Fix, c); v.At > q.To {
		change.Last = writingOf(v, c.Load(v))
	}
	for v := range c.Sparse(q.To, p.request.At, everyFix) {
		s := c.Load(v)
		if isOwn(q.Fix, s) {
			change.OwnUnits = appendUnits(change.OwnUnits, s)
			continue
		} else if q.Changes.Units {
			change.Units = appendUnits(change.Units, s)
		} else if change.Replaced == nil && pb.FixOfTag(s.Tag) != 0 { // a revert must read the key again, since that fix may have reversed the same adds
			change.Replaced = writingOf(v, s)
		}
		if change.Replaced == nil && !s.Added {
			change.Replaced = writingOf(v, s)
		}
		if change.Replaced != nil && !q.Changes.Units {
			return
		}
	}
}

// readRewound lists the changes after a timestamp of a key that ends in a rewind's version, with what each rewind switched.
func readRewound(c *mvcc.Cursor, change *pb.KeyChange, after int64) {
	var all []*pb.Writing
	for v := c.Newest(); v.At > after && len(all) <= pb.MostEarlier; v = c.Before(v) {
		s := c.LoadSettled(v)
		w := &pb.Writing{At: v.At, Tag: s.Tag, User: s.User, RewoundTo: s.RewoundTo, Switched: bytes.Clone(s.Switched), Shared: chain.ManyLinks(s.Links)}
		if len(w.Switched) > 0 && undoesPlainRewind(c, v, w.RewoundTo) { // that does not list what it switched, so the lists would not cancel
			w.RewoundTo, w.Switched = c.Before(v).At-1, nil
		}
		all = append(all, w)
	}
	change.Last, change.Earlier = all[0], all[1:]
}

// undoesPlainRewind reports whether a rewind's version directly follows a plain rewind's, goes back to before that, and has the value from before it.
func undoesPlainRewind(c *mvcc.Cursor, v mvcc.Version, to int64) bool {
	plain := c.Before(v)
	if s := c.LoadSettled(plain); plain.At <= to || s.RewoundTo == 0 || len(s.Switched) > 0 {
		return false
	}
	is := *c.Load(v)
	is.Value = bytes.Clone(is.Value)
	was := c.Load(c.Before(plain))
	return is.Exists == was.Exists && bytes.Equal(is.Value, was.Value)
}

func writingOf(v mvcc.Version, s *mvcc.Stored) *pb.Writing {
	return &pb.Writing{At: v.At, Tag: s.Tag, User: s.User}
}

func appendUnits(units []uint64, s *mvcc.Stored) []uint64 {
	for rest := s.Links; len(rest) > 0; {
		var l chain.Link
		l, rest = chain.CutLink(rest)
		units = append(units, l.Unit)
	}
	return units
}
