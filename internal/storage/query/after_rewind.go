package query

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// afterRewind reads keys as a rewind would leave them, if it committed just after the page's timestamp. A nil one reads them as they are.
//
// It replays each key's chain by the rule that a marker would have. It invents no timestamp, so a real write just
// after the page's cannot show through, and it replays a long chain itself, so it needs no value from a planner.
type afterRewind struct {
	*pb.AfterRewind
	at         int64
	exceptions keys.TransactionSet
	// narrowed is the rule, with the suspects that those are.
	narrowed *pb.Rule
	// one and held keep their memory from key to key. held has a copy of a value, and given does not.
	one         chain.Chain
	held, given mvcc.Stored
	// fixer is set for a fix other than a draft, and err is its failure.
	fixer fixer
	err   error
	// start, if set, is the lowest key that a reverse page may reach, since the fixer lacks the span deletes below it.
	start []byte
}

func (p *page) afterRewind(a *pb.AfterRewind) (*afterRewind, error) {
	previewed := keys.Common(a.GetSpans(), p.request.Spans)
	if len(previewed) == 0 {
		return nil, nil
	}
	r := &afterRewind{AfterRewind: a, at: p.request.At, exceptions: exceptionsOf(a)}
	r.narrowed = chain.NarrowTo(r.exceptions, a.Rule, a.To, r.at)
	if err := p.reader.ReadableIn(previewed, keys.OldestOfFix(a.Fix, a.To)); err != nil {
		return nil, err
	}
	return r, r.readFix(p)
}

// exceptionsOf returns those that the node has loaded for a preview, which may be nil.
func exceptionsOf(a *pb.AfterRewind) keys.TransactionSet {
	if a.GetExceptions() == nil {
		return nil
	}
	return a.Exceptions.Ids[0]
}

// value returns what the present key would hold, and when that was written. It is valid until the cursor is next used.
func (r *afterRewind) value(key []byte, c *mvcc.Cursor) (_ *mvcc.Stored, at int64) {
	if r != nil && r.Fix != nil {
		return r.fixed(key, c)
	}
	v := c.Newest()
	if r == nil || v.At <= r.To || !keys.Has(r.Spans, c.Key()) {
		return c.Load(v), v.At
	}
	if !r.Rule.Selective() {
		return r.rewound(c.Load(c.AsOf(r.To)))
	}
	// The usual damaged key has had one write since, and needs no chain. An undo's roles depend on a rewind's version, so it always does.
	goes := false
	if r.one.Key, r.one.Writes = c.Key(), c.AppendWrites(r.one.Writes[:0], v); len(r.one.Writes) == 1 && r.Rule.Undoes == 0 {
		r.one.Assign(r.To, r.Rule)
		goes = r.decide(&r.one)
	}
	if !goes { // it has probably been built on the damage, and a look beneath would cost the chain a seek back
		r.copyValue(c, v)
	} else if before := c.Before(v); before.At <= r.To {
		return r.rewound(c.Load(before))
	}
	writes := c.Abridged(r.To, r.at, mvcc.ConcernOf(r.To, r.narrowed))
	if writes.Assign(r.To, r.Rule); !r.decide(writes) {
		return &r.held, v.At
	}
	return r.rewound(c.Load(c.Holding(writes.Replay(r.To))))
}

// decide is Chain.Decide, for exceptions that are one set and not a range's pieces.
func (r *afterRewind) decide(c *chain.Chain) (switched bool) {
	for i := range c.Writes {
		w := &c.Writes[i]
		w.Flips = w.On != w.Role.Ends(w.Role.Open() && r.exceptions.Has(w.Unit(c.Key, r.Rule), w.At))
		switched = switched || w.Flips
	}
	return switched
}

func (r *afterRewind) rewound(s *mvcc.Stored) (*mvcc.Stored, int64) {
	r.given.Exists, r.given.Value, r.given.Tag = s.Exists, s.Value, pb.PreviewTag
	return &r.given, r.at
}

// copyValue copies a version while the cursor is there, which saves a seek back.
func (r *afterRewind) copyValue(c *mvcc.Cursor, v mvcc.Version) {
	s := c.Load(v)
	r.held.Exists, r.held.Value, r.held.Tag, r.held.User = s.Exists, append(r.held.Value[:0], s.Value...), s.Tag, s.User
}

// since returns a timestamp after which every key that differs from how it was at from has a version.
func (r *afterRewind) since(from int64) (int64, []mvcc.Selection) {
	switch {
	case r != nil && r.Fix != nil && !r.Rule.Selective():
		return 0, nil
	case r == nil || from <= r.To:
		return from, nil
	case from == r.at && r.Rule.Selective():
		return r.To, []mvcc.Selection{mvcc.SwitchedBy(r.narrowed, r.To, r.at)}
	}
	return r.To, nil
}
