package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// fixer works out what a fix does to one key after another, as of a page's timestamp.
type fixer interface {
	// judge returns the zero fixed for a key that the fix does not concern. The result is valid until the next call.
	judge(c *mvcc.Cursor) (fixed, error)
	// exhausted reports whether the page must end, however little it has found.
	exhausted() bool
}

// fixed is what a fix does to a key.
type fixed struct {
	// FixKey lacks its key, and shares its value.
	*pb.FixKey
	// changes says that some claim goes, and unchanged that the row matches and needs no write.
	changes, unchanged bool
}

// newFixer may move the page's end. stays, if set, names the transactions that stay for other keys' sake.
func (p *page) newFixer(q *pb.FixQuery, stays func(txn uint64, at int64) bool) (fixer, error) {
	if set := q.Fix.GetSet(); set != nil {
		return p.newSetter(q, set)
	} else if q.Fix.GetRestore() != nil {
		return nil, pb.Errorf(pb.Code_INVALID, "the data cannot be read as a restore would leave it; list its changes instead")
	}
	return p.newReverter(q, stays)
}

// walkOfFix returns a pass over every key that a fix may concern.
func (p *page) walkOfFix(q *pb.FixQuery) mvcc.Walk {
	if q.Again || !q.Rule.Selective() {
		return mvcc.Walk{Live: !q.Again && p.request.At == q.Fix.At}
	}
	return mvcc.Walk{After: q.To, Only: []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, q.Fix.At)}}
}

func (p *page) fix(q *pb.FixQuery) error {
	if q.Changes.GetWritten() {
		return p.fixWritten(q)
	} else if q.Changes != nil {
		return p.fixChanges(q)
	} else if p.request.At < max(q.Fix.At, q.Earlier) {
		return pb.Errorf(pb.Code_UNAVAILABLE, "the range has yet to reach the fix's snapshot")
	} else if err := p.reader.Readable(keys.OldestOfFix(q.Fix, q.To)); err != nil {
		return err
	}
	var stays func(txn uint64, at int64) bool
	if only := keys.TransactionSet(q.Only); len(only) > 0 {
		stays = func(txn uint64, at int64) bool { return !only.Has(txn, at) }
	} else if q.Exceptions != nil {
		stays = keys.TransactionSet(q.Exceptions.Ids[0]).Has
	}
	f, err := p.newFixer(q, stays)
	if err != nil {
		return err
	}
	earlier, err := p.newEarlier(q, stays)
	if err != nil {
		return err
	}
	var failure error
	err = p.each(p.walkOfFix(q), func(c *mvcc.Cursor) bool {
		if p.full() || f.exhausted() || earlier != nil && earlier.full() {
			return false
		} else if q.Again { // a fixer comes back to the newest versions, and a seek costs more than all else
			c.Remember()
		}
		if failure = p.takeFixed(q, c, f); failure == nil && earlier != nil {
			failure = earlier.takeFixed(earlier.query, c, earlier.fixer)
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// earlierPage is a page's keys as of pb.FixQuery.Earlier. It shares the page's pass.
type earlierPage struct {
	page
	query *pb.FixQuery
	fixer fixer
}

// newEarlier returns nil unless the query asks for one. It may move the page's end.
func (p *page) newEarlier(q *pb.FixQuery, stays func(txn uint64, at int64) bool) (e *earlierPage, err error) {
	if q.Earlier == 0 {
		return nil, nil
	}
	p.result.FixEarlier = new(pb.PageResult)
	e = &earlierPage{page: page{Limits: p.Limits, reader: p.reader, request: &pb.Page{Spans: p.spans(), At: q.Earlier}, result: p.result.FixEarlier}, query: q.CloneVT()}
	e.query.Values = false
	if e.fixer, err = e.newFixer(e.query, stays); e.end != nil {
		p.end = e.end
	}
	return e, err
}

// takeFixed judges the present key, and gives the page what the fix does to it.
func (p *page) takeFixed(q *pb.FixQuery, c *mvcc.Cursor, f fixer) error {
	k, err := f.judge(c)
	switch {
	case err != nil:
	case k.unchanged:
		p.result.FixUnchanged++
	case k.FixKey == nil:
		c.Miss()
	case q.Listing:
		p.listFixed(q, c, k)
	default:
		p.addFixed(q, c, k)
	}
	return err
}

// claimBytes is about what a claim takes in memory.
const claimBytes = 96

func (p *page) addFixed(q *pb.FixQuery, c *mvcc.Cursor, k fixed) {
	value := k.Value
	if k.Key, k.Value, k.Size = bytes.Clone(c.Key()), nil, uint32(len(value)); q.Values && k.changes {
		k.Value = bytes.Clone(value)
	}
	p.result.FixKeys, p.result.Count = append(p.result.FixKeys, k.FixKey), p.result.Count+1
	p.size += itemBytes + len(k.Key) + len(k.Value) + claimBytes*len(k.Claims)
}

// listFixed lists a key as a change. For a fix that has committed, the page is as of that, and lists what it wrote.
func (p *page) listFixed(q *pb.FixQuery, c *mvcc.Cursor, k fixed) {
	change := &pb.Change{Rewound: k.changes}
	if i := slices.IndexFunc(k.Claims, func(claim *pb.FixClaim) bool { return claim.Why != nil }); i >= 0 {
		change.Why = k.Claims[i].Why
	}
	before, after := c.Newest(), mvcc.Version{}
	if q.Fix.Job != 0 {
		if isOwn(q.Fix, c.Load(before)) {
			before, after = c.Before(before), before
		}
		if change.Rewound = after.At != 0; k.changes && !change.Rewound && change.Why == nil {
			change.Why = &pb.FixConflict{Reason: pb.FixReason_NOT_WRITTEN}
		}
	}
	if change.Conflict = change.Why != nil; !change.Conflict && (!change.Rewound || q.ConflictsOnly) {
		return
	}
	change.Key, change.Before = bytes.Clone(c.Key()), c.Copy(before)
	switch {
	case after.At != 0:
		change.After = c.Copy(after)
	case change.Rewound:
		change.After = &pb.Version{At: p.request.At, Exists: k.Exists, Value: bytes.Clone(k.Value), Tag: pb.PreviewTag}
	default:
		change.After = change.Before
	}
	change.Unchanged = change.Rewound && change.Before.Exists == change.After.Exists && bytes.Equal(change.Before.Value, change.After.Value)
	p.result.Count++
	p.newChanges(false).add(change)
}

// fixWritten lists what a fix that committed at the page's timestamp wrote, from its versions alone.
func (p *page) fixWritten(q *pb.FixQuery) error {
	return p.eachWritten(q.To, func(c *mvcc.Cursor) bool {
		if !isOwn(q.Fix, c.Load(c.Newest())) {
			return true
		} else if p.full() {
			return false
		}
		p.listFixed(q, c, fixed{FixKey: new(pb.FixKey)})
		return true
	}, mvcc.WrittenAt([]int64{p.request.At}))
}

// newFixKey returns a key with room for its first claim, since most have just one.
func newFixKey() (*pb.FixKey, *pb.FixClaim) {
	room := new(struct {
		key    pb.FixKey
		claim  pb.FixClaim
		claims [1]*pb.FixClaim
	})
	room.key.Claims = room.claims[:0]
	return &room.key, &room.claim
}

// isOwn reports whether a version is one that a fix wrote.
func isOwn(f *pb.Fix, s *mvcc.Stored) bool { return f.GetJob() != 0 && pb.FixOfTag(s.Tag) == f.Job }

// beneathOwn returns the present key's newest version as of the page's timestamp that a fix did not write.
func (p *page) beneathOwn(f *pb.Fix, c *mvcc.Cursor) mvcc.Version {
	v := c.Newest()
	if v.At > p.request.At {
		v = c.AsOf(p.request.At)
	}
	if f.Job != 0 && v.At > f.At && isOwn(f, c.Load(v)) {
		return c.Before(v)
	}
	return v
}
