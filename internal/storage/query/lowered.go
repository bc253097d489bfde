package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// maxLoweringsOfKey bounds the writes that a page lists of one key. The ones from the highest numbers are kept.
const maxLoweringsOfKey = 256

// loweredNumbers answers the query of that name.
func (p *page) loweredNumbers(q *pb.PlanQuery) error {
	if len(q.Times) > 0 {
		return p.timesWritten(q)
	}
	if err := p.reader.Readable(q.To); err != nil {
		return err
	}
	w := mvcc.Walk{After: q.To, Chains: true}
	if q.Rule.Selective() {
		w.Only = []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, p.request.At)}
	}
	need := mvcc.ConcernOf(q.To, q.Rule)
	if q.Rule.GetUndoes() == 0 {
		need = mvcc.Need{After: q.To, UpTo: p.request.At, Filter: q.Rule.GetFilter(), Only: func(w *chain.Write) bool { return w.Kind != chain.Add || w.Number < 0 }}
	}
	return p.each(w, func(c *mvcc.Cursor) bool {
		if p.full() {
			return false
		}
		find := loweredByWrites
		if q.Rule.GetUndoes() != 0 {
			find = loweredByUndo
		}
		for _, s := range find(c.Abridged(q.To, p.request.At, need), q) {
			if s.Key = bytes.Clone(c.Key()); q.Rule.GetUndoes() == 0 {
				if newest := c.Load(c.Newest()); keys.Remembers(newest.Exists, newest.Value) {
					drawn, _ := keys.Drawn(newest.Exists, newest.Value)
					s.Was, s.Now = max(s.Was, drawn), &drawn
				}
			}
			p.result.LoweredNumbers, p.size = append(p.result.LoweredNumbers, s), p.size+itemBytes+len(s.Key)
		}
		return true
	})
}

// loweredByWrites returns the chosen writes in force that took a number from above its present one. With a filter, it returns only the worst.
func loweredByWrites(c *chain.Chain, q *pb.PlanQuery) (found []*pb.LoweredNumber) {
	now, filter := c.Current(), q.Rule.GetFilter()
	v, putOnceAt := c.Base, int64(0)
	for i := range c.Writes {
		w, before := &c.Writes[i], v
		if !w.On || w.Kind == chain.Pass {
			continue
		}
		v.Apply(w.Kind, w.At, w.Number, false)
		if w.At > q.To && v.Below(before) && now.Below(before) && (filter.Empty() || chain.Chooses(filter, w.By, w.At) && w.Named(filter)) {
			n := chain.Lowered(w.At, before, now)
			if found = append(found, n); w.Kind == chain.Absent {
				n.PutOnceAt = putOnceAt
			}
		}
		if putOnceAt = 0; w.Kind == chain.Number && before.Kind == chain.Absent {
			putOnceAt = w.At
		}
	}
	if filter.Empty() {
		found = append(found, loweredBySwitches(c, q.To, now)...)
	}
	slices.SortStableFunc(found, func(a, b *pb.LoweredNumber) int { return cmp.Compare(b.Was, a.Was) })
	if filter.Empty() {
		return found[:min(len(found), maxLoweringsOfKey)]
	}
	return found[:min(len(found), 1)]
}

// loweredBySwitches returns the rewinds after a timestamp that took a number from above its present one. One without a filter
// reverses those, and so brings back the records that they took with it. It leaves the chain as it was before them.
func loweredBySwitches(c *chain.Chain, after int64, now chain.Value) (found []*pb.LoweredNumber) {
	for at := c.LastSwitch(); at > after; at = c.LastSwitch() {
		c.Writes = c.Writes[:c.After(at)]
		v := c.Current()
		c.Reopen(at)
		if before := c.Current(); v.Below(before) && now.Below(before) {
			found = append(found, chain.Lowered(at, before, now))
		}
	}
	return found
}

// loweredByUndo returns the least that an undo could leave in a key, if that lowers it.
// Other keys decide which of its transactions come back, so each write that it may switch counts whichever way is worse.
// A counter that may have been lost goes on from its floor only while it has no key, so the undo must not give it one.
func loweredByUndo(c *chain.Chain, q *pb.PlanQuery) []*pb.LoweredNumber {
	before, least, mayExist := c.Current(), c.Base, c.Base.Kind != chain.Absent
	c.Assign(q.To, q.Rule)
	for i := range c.Writes {
		w, with := &c.Writes[i], least
		with.Apply(w.Kind, w.At, w.Number, false)
		if w.Role == chain.StaysOn || w.Role.Open() && least.Kind != chain.Text && (with.Kind == chain.Text || with.Number < least.Number) {
			least = with
		}
		if w.Kind == chain.Absent {
			mayExist = mayExist && w.Role != chain.StaysOn
		} else if w.Kind != chain.Pass {
			mayExist = mayExist || w.Role == chain.StaysOn || w.Role.Open()
		}
	}
	mayBeLost := before.Kind == chain.Absent && keys.CountersBy(&pb.CounterRules{LostDraws: q.LostDraws}).Unusual(c.Key, &pb.Version{})
	if least.Below(before) || mayBeLost && mayExist {
		return []*pb.LoweredNumber{chain.Lowered(q.Rule.Undoes, before, least)}
	}
	return nil
}

// revival answers the query of that name.
func (p *page) revival(q *pb.PlanQuery) error {
	if err := p.reader.Readable(q.To); err != nil {
		return err
	}
	at := p.request.At
	return p.each(mvcc.Walk{After: q.To, Chains: true, Only: []mvcc.Selection{mvcc.SwitchedBy(q.Rule, q.To, at)}}, func(c *mvcc.Cursor) bool {
		if len(p.result.LoweredNumbers) > 0 {
			return false
		}
		writes := c.Abridged(q.To, at, mvcc.ConcernOf(q.To, q.Rule))
		for i, w := range slices.Backward(writes.Writes) {
			if !w.On || w.Kind == chain.Pass {
				continue
			}
			if w.Kind == chain.Absent {
				if writes.Assign(q.To, q.Rule); writes.Writes[i].Role.Open() {
					p.result.LoweredNumbers = []*pb.LoweredNumber{{At: w.At}}
				}
			}
			break
		}
		return true
	})
}

// timesWritten lists those of the query's times at which some key was written.
func (p *page) timesWritten(q *pb.PlanQuery) error {
	seen := map[int64]bool{}
	return p.eachWritten(q.To, func(c *mvcc.Cursor) bool {
		for v := c.AsOf(q.Times[len(q.Times)-1]); v.At >= q.Times[0]; v = c.Before(v) {
			if _, wanted := slices.BinarySearch(q.Times, v.At); wanted && !seen[v.At] {
				seen[v.At], p.result.LoweredNumbers = true, append(p.result.LoweredNumbers, &pb.LoweredNumber{At: v.At})
			}
		}
		return true
	}, mvcc.WrittenAt(q.Times))
}

// A node of release 0.5.0 that plans a rewind leaves it to the ranges to say which keys may be counters. It is told that any may,
// and so refuses unless the cluster or the caller has answered, as a node of this release does.
func anyMayBeCounters(prefix []byte) []*pb.Trend { return []*pb.Trend{{Prefix: prefix, Counting: 1}} }
