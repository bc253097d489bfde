package repair

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Each write since a rewind makes an exception of its undo, so under traffic every round has new ones, the fence's too. To look them
// up, every range goes through the index of all that the rewind switched, or through the versions if it has restarted since.
// For hundreds of gigabytes that takes longer than a fence may.
//
// So an undo whose reading was slow has each slice cached by the node that sums it. That node keeps a fingerprint of every
// transaction for each page that it wrote in, and if the undo cuts, its entry. A look-up is then one question to that node.
// A slice that has been lost is counted and cached again, and one that was refused is looked up in the ranges.

// worthCaching reports whether the slices of a round are, given how long its reading took. With no exception, none is looked up.
func worthCaching(p *Plan, reading time.Duration) bool {
	return p.Rule.GetUndoes() != 0 && p.env.hasCaches() && reading >= p.env.SlowReading && p.firm.count() > 1
}

// askCaches does the tasks whose slices are cached, as lookUp does the others. It returns those that it could not.
func askCaches(ctx context.Context, p *Plan, tasks []*task, where *whereabouts, take func(entry)) (lost []*task, err error) {
	done := make([]bool, len(tasks))
	err = p.parallel(ctx, len(tasks), p.env.stagers(), func(ctx context.Context, i int) error {
		t, s := tasks[i], tasks[i].slices[0]
		p.mu.Lock()
		cached := s.cached
		p.mu.Unlock()
		ask := &pb.UseCache{To: p.To, At: s.round.at, Slice: cached.id}
		ask.Wanted, ask.WantedTimes = columns(t.wanted)
		count := p.env.askCache(ctx, cached.node, cachePatience, ask).GetCount()
		if done[i] = count != nil; !done[i] {
			return nil
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for e := range unpackEntries(count.Entries) {
			take(e)
		}
		return where.add(t, count.Finds)
	})
	for i, t := range tasks {
		if !done[i] {
			lost = append(lost, t)
		}
	}
	return lost, err
}

// cachedSlice has the finds of all a slice's transactions, and perhaps their entries.
type cachedSlice struct {
	// The prints of the finds lie in one list, and those of each have an end there.
	finds  []*pb.SliceCount_Find
	prints spill.List[uint32]
	ends   []int
	table  slots
}

func (s *cachedSlice) sizes() (bulk, rest int64) {
	return int64(s.table.entries.Len()*entryBytes + 4*s.prints.Len()), int64(len(s.finds) * partBytes)
}

func (s *cachedSlice) moveTo(disk *spill.Store) {
	s.prints.MoveTo(disk)
	s.table.entries.MoveTo(disk)
}

// cacheSlice returns the id under which it has cached a slice that has been counted whole, or 0.
func (c *counting) cacheSlice() uint64 {
	s := &cachedSlice{finds: c.everywhere}
	if c.req.CacheEntries {
		s.table.entries = spill.Make[entry](nil, c.table.used*5/4+1)
		for e := range c.table.entries.All() {
			if e.flags &^= wasFound; e.at != 0 { // which sum has set on those that it sent
				s.table.place(e)
			}
		}
	}
	for _, find := range s.finds {
		s.prints.Append(find.Prints)
		s.ends, find.Prints = append(s.ends, s.prints.Len()), nil
	}
	req := c.req
	what := &pb.CountSlice{To: req.To, Rule: req.Rule, At: req.At, After: req.After, UpTo: req.UpTo, Sources: req.Sources, Given: req.Given, CacheEntries: req.CacheEntries}
	encoded, _ := what.MarshalVT() // it fails on nothing
	return c.keepInCache(req.At, xxhash.Sum64(encoded), s)
}

func (s *cachedSlice) lookUp(txns []uint64, times []int64) *pb.SliceCount {
	count, wanted := new(pb.SliceCount), want(txns)
	for i, txn := range txns {
		if e := s.table.get(transaction{txn, times[i]}); e.at != 0 {
			count.Entries = e.appendTo(count.Entries)
		}
	}
	start := 0
	for i, all := range s.finds {
		var prints []uint32
		for piece := range s.prints.Pieces(start, s.ends[i]) {
			for _, print := range piece {
				if wanted.has(print) {
					prints = append(prints, print)
				}
			}
		}
		if start = s.ends[i]; len(prints) > 0 {
			count.Finds = append(count.Finds, &pb.SliceCount_Find{Span: all.Span, Source: all.Source, Part: all.Part, Prints: prints})
		}
	}
	return count
}
