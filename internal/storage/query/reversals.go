package query

import (
	"math"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// This file reads which adds the fixes have reversed in a key. Package chain has the rule.

var anyFix = &pb.Filter{TagPrefixes: []string{pb.FixTagPrefix}}

// everyFix keeps a fix's add from being merged with others.
var everyFix = mvcc.Need{UpTo: math.MaxInt64, Filter: anyFix}

func isFixsAdd(w *chain.Write) bool {
	return w.Kind == chain.Add && strings.HasPrefix(w.By.Tag, pb.FixTagPrefix)
}

// tieAdds applies the rule to a chain that has been assigned its roles. The chain that it returns takes that one's place.
func (p *page) tieAdds(c *mvcc.Cursor, writes *chain.Chain) (*chain.Chain, []chain.Tie) {
	firstOpen, matters := int64(math.MaxInt64), false
	for i := range writes.Writes {
		w := &writes.Writes[i]
		if w.Kind != chain.Add {
			continue
		}
		if matters = (w.At > firstOpen || w.Role == chain.Returns) && isFixsAdd(w); matters {
			break
		} else if w.Role >= chain.Goes {
			firstOpen = min(firstOpen, w.At)
		}
	}
	if !matters {
		return writes, nil
	}
	writes = writes.Clone() // reading the key's versions may replay it again
	return writes, writes.Tie(p.reversalsAt(c, timesOfFixesAdds(writes.Writes)))
}

func timesOfFixesAdds(writes []chain.Write) (times []int64) {
	for i := range writes {
		if isFixsAdd(&writes[i]) {
			times = append(times, writes[i].At)
		}
	}
	return slices.Compact(times)
}

// reversalsAt returns what the present key's versions at some timestamps reverse. Each is a fix's add.
func (p *page) reversalsAt(c *mvcc.Cursor, times []int64) (all []chain.Reversal) {
	for _, at := range times {
		s := c.Load(c.AsOf(at))
		client, links := s.Client, slices.Clone(s.Links)
		reversals, whole := chain.ReversalsOf(at, client, links)
		if all = append(all, reversals...); !whole {
			all = append(all, p.unexplained(c, at, client, links)...)
		}
	}
	return all
}

// unexplained is for a version that does not list all that it reverses. A link of a revert is named after one of its
// transactions, and as a rule has no other. If that one's add is its exact opposite, it is taken to reverse only that.
func (p *page) unexplained(c *mvcc.Cursor, at int64, client uint64, links []byte) (found []chain.Reversal) {
	amounts := map[uint64]int64{}
	for l := range chain.Links(links) {
		amounts[l.Unit] = l.Amount
	}
	var writes []chain.Write
	after := p.reader.Threshold()
	for v := range c.Sparse(after, at-1, mvcc.Need{After: after, UpTo: at - 1}) {
		writes = c.AppendWrites(writes[:0], v)
		for _, w := range writes {
			if amount, named := amounts[w.Txn]; named && w.Kind == chain.Add && amount == -w.Number {
				delete(amounts, w.Txn)
			}
		}
		if len(amounts) == 0 {
			return nil
		}
	}
	for l := range chain.Links(links) {
		if _, left := amounts[l.Unit]; left {
			found = append(found, chain.Reversal{By: chain.TxnOf(at, client, l.Unit), Of: chain.AnyAdd})
		}
	}
	return found
}

// mayReverse reports whether some of the present key's writes include a fix's add that is not known to reverse nothing.
func mayReverse(c *mvcc.Cursor, writes []chain.Write) bool {
	return slices.ContainsFunc(timesOfFixesAdds(writes), func(at int64) bool {
		s := c.Load(c.AsOf(at))
		reversals, _ := chain.ReversalsOf(at, s.Client, s.Links)
		return len(reversals) > 0
	})
}

// tiedWrites returns the two ends of each tie that the planner has to follow.
func tiedWrites(c *chain.Chain, ties []chain.Tie) (ends []chain.Write) {
	for _, t := range ties {
		if c.Writes[t.From].Role.Open() {
			ends = append(ends, c.Writes[t.From], c.Writes[t.To])
		}
	}
	return ends
}

// packTies sends those of the present key's ties whose earlier end is among some of its writes.
func (c *chainsPage) packTies(key []byte, among []chain.Write) {
	var ends []chain.Write
	for pair := range slices.Chunk(c.tied, 2) {
		if at := min(pair[0].At, pair[1].At); len(among) > 0 && among[0].At <= at && at <= among[len(among)-1].At {
			ends = append(ends, pair...)
		}
	}
	if len(ends) > 0 {
		c.pack(chain.Tied, &chain.Chain{Key: key, Writes: ends})
	}
}

// causesByTies returns, by their transactions, the writes of a decided chain that a tie makes exceptions, each with the other end.
func causesByTies(c *chain.Chain, ties []chain.Tie) map[uint64]*chain.Write {
	found := make(map[uint64]*chain.Write, len(ties))
	for _, t := range ties {
		if from := &c.Writes[t.From]; !from.Role.Open() || hasMoved(from) {
			found[c.Writes[t.To].Txn] = from
		}
	}
	return found
}

// noteReversed marks the chosen adds of the present key that another fix has reversed.
func (r *reverter) noteReversed(c *mvcc.Cursor) {
	first := slices.IndexFunc(r.past, func(w pastWrite) bool { return w.chosen && w.Kind == chain.Add })
	if first < 0 || r.query.Tally {
		return
	}
	var times []int64
	var on map[uint64]*chain.Write
	for i := first + 1; i < len(r.past); i++ {
		if w := &r.past[i].Write; w.On && isFixsAdd(w) {
			if on == nil {
				on = map[uint64]*chain.Write{}
			}
			times, on[w.Txn] = append(times, w.At), w
		}
	}
	if on == nil {
		return
	}
	by := map[uint64]*chain.Write{}
	for _, reversal := range r.reversalsAt(c, slices.Compact(times)) {
		if w := on[reversal.By]; w != nil {
			by[reversal.Of] = w
		}
	}
	for i := range r.past {
		w := &r.past[i]
		if unknown := by[chain.AnyAdd]; by[w.Txn] != nil && w.Kind == chain.Add {
			w.reversedBy = new(*by[w.Txn])
		} else if unknown != nil && w.MayBeReversed(unknown.At) {
			w.reversedBy = new(*unknown)
		}
	}
}
