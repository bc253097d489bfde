package query

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// setter computes fields of the rows that matched at a fix's snapshot. One that has changed since must still match, and is computed afresh,
// unless another repair has changed it.
type setter struct {
	*page
	query       *pb.FixQuery
	where       *expr.Expr
	assignments *expr.Assignments
	row         expr.Row
	// These keep their memory from key to key.
	old, output []byte
}

// CheckSet refuses a new fix whose expressions are not valid.
func CheckSet(set *pb.FixSet) error {
	s, err := compileSet(set)
	if err != nil {
		return err
	}
	_, err = expr.Compile(set.Where, expr.Fixes, expr.Condition)
	return cmp.Or(err, s.assignments.Doubt())
}

// SetNeedsGate reports whether a valid fix, which may be nil, must wait for pb.GateExpressions.
func SetNeedsGate(set *pb.FixSet) bool {
	if set == nil {
		return false
	}
	s, err := compileSet(set)
	return err == nil && s.needsGate()
}

func (s *setter) needsGate() bool { return s.where.NeedsGate() || s.assignments.NeedsGate() }

func compileSet(set *pb.FixSet) (s *setter, err error) {
	s = new(setter)
	if s.where, err = expr.CompileAccepted(set.Where, expr.Fixes, expr.Condition); err != nil {
		return nil, err
	} else if s.assignments, err = expr.CompileAssignments(set.Assignments); err != nil {
		return nil, err
	} else if set.Old == 0 && (s.where.UsesOld() || s.assignments.UsesOld()) {
		return nil, pb.Errorf(pb.Code_INVALID, "an expression uses old, so the fix needs the time to read that at: add --old")
	}
	return s, nil
}

func (p *page) newSetter(q *pb.FixQuery, set *pb.FixSet) (*setter, error) {
	s, err := compileSet(set)
	if err != nil {
		return nil, err
	} else if p.BesideOlderNodes && s.needsGate() {
		// An older node has accepted the fix. It must fail and not wait, or it could keep what such a node has computed meanwhile.
		return nil, pb.Errorf(pb.Code_INVALID, "a fix that reads times, writes amounts as strings or puts back a whole value needs cluster version %d, "+
			"since nodes of two releases would compute it differently; finish the upgrade, and run it again", pb.GateExpressions)
	}
	s.page, s.query, s.row.Yield = p, q, p.reader.Yield
	return s, nil
}

func (s *setter) exhausted() bool { return s.row.Spent()/exprStepsPerWork > s.Work }

func (s *setter) judge(c *mvcc.Cursor) (fixed, error) {
	f, present := s.query.Fix, s.beneathOwn(s.query.Fix, c)
	d := s.digestOf(c, present)
	snapshot, repaired := present, mvcc.Version{}
	if present.At > f.At {
		snapshot = c.AsOf(f.At)
	}
	if !d.chosen || !c.Load(snapshot).Exists {
		return fixed{}, nil
	} else if d.repairedAt != 0 && d.repairedAt <= present.At {
		repaired = c.AsOf(d.repairedAt)
	}
	hadOld := false
	if at := f.GetSet().Old; at != 0 {
		old := c.Load(c.AsOf(at))
		s.old, hadOld = append(s.old[:0], old.Value...), old.Exists
	}
	matches, changes, err := s.compute(c, snapshot, hadOld)
	var why *pb.FixConflict
	switch {
	case err != nil:
	case !matches:
		return fixed{}, nil
	case !changes || present == snapshot:
	case repaired.At != 0 && c.Load(repaired).RewoundTo != 0:
		why = conflictWith(c, repaired, pb.FixReason_OVERWRITTEN)
	case repaired.At != 0:
		why = conflictWith(c, repaired, pb.FixReason_EARLIER_FIX)
	default:
		if matches, changes, err = s.compute(c, present, hadOld); err == nil && !matches {
			why = conflictWith(c, present, pb.FixReason_OVERWRITTEN)
		}
	}
	switch {
	case errors.Is(err, expr.ErrTooCostly):
		return fixed{}, err
	case err != nil:
		why = s.explain(c.Load(present), err)
	case why != nil:
	case !changes:
		return fixed{unchanged: true}, nil
	case len(s.output) > keys.MaxValue:
		why = &pb.FixConflict{Reason: pb.FixReason_TOO_LARGE}
	}
	k, claim := newFixKey()
	claim.Transaction, claim.Count, claim.Why, k.Claims = chain.Alone(0, c.Key()), 1, why, append(k.Claims, claim)
	if why != nil {
		claim.State = pb.FixClaim_HELD
	} else {
		k.Exists, k.Value = true, s.output
	}
	return fixed{FixKey: k, changes: why == nil}, nil
}

// digestOf returns the present key's, up to a version at least.
func (s *setter) digestOf(c *mvcc.Cursor, present mvcc.Version) digest {
	q, began := s.query, c.Steps()
	d := digest{upTo: q.Fix.At, chosen: !q.Rule.Selective()}
	if d.chosen && present.At <= q.Fix.At {
		return d
	} else if known := s.Digests.find(q, c.Key()); known != nil {
		d = *known
	} else if !d.chosen {
		d.chosen = s.isChosen(c)
	}
	if d.chosen && d.repairedAt == 0 {
		for v := range c.Sparse(d.upTo, present.At, everyFix) {
			if stored := c.Load(v); pb.FixOfTag(stored.Tag) != 0 || stored.RewoundTo != 0 { // which may have corrected the row already
				d.repairedAt = v.At
			}
		}
	}
	if d.upTo, d.spares = max(d.upTo, present.At), d.spares+c.Steps()-began; d.spares > s.LongChain && c.Err() == nil {
		s.keepDigest(q, c.Key(), new(d))
	}
	return d
}

// isChosen reports whether the present key had a chosen write in force at the snapshot.
func (s *setter) isChosen(c *mvcc.Cursor) bool {
	q := s.query
	return slices.ContainsFunc(c.Abridged(q.To, q.Fix.At, mvcc.Need{After: q.To, UpTo: q.Fix.At, Filter: q.Rule.Filter}).Writes, func(w chain.Write) bool { return w.On && w.At > q.To && w.Chosen(q.Rule.Filter) })
}

// compute leaves in output what the assignments make of a version, if it matches.
func (s *setter) compute(c *mvcc.Cursor, v mvcc.Version, hadOld bool) (matches, changes bool, err error) {
	stored := c.Load(v)
	if !stored.Exists {
		return false, false, nil
	}
	s.row.SetChange(c.Key(), s.old, hadOld, stored.Value, true)
	if matches, err = s.row.Test(s.where); matches && err == nil {
		s.output, changes, err = s.row.Assign(s.output[:0], s.assignments)
	}
	return matches, changes, err
}

func (s *setter) explain(stored *mvcc.Stored, err error) *pb.FixConflict {
	why := &pb.FixConflict{Reason: pb.FixReason_UNJUDGED, Detail: s.row.Explain(err)}
	if parsed := cmp.Or(new(document.Object).Parse(stored.Value), document.ErrNotObject); !errors.Is(parsed, document.ErrNotObject) {
		why.Reason = pb.FixReason_NOT_JSON
	}
	return why
}

func conflictWith(c *mvcc.Cursor, v mvcc.Version, reason pb.FixReason) *pb.FixConflict {
	by := c.Load(v)
	return &pb.FixConflict{Reason: reason, ByAt: v.At, ByTag: by.Tag, ByUser: by.User}
}
