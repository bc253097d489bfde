package rangemap

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Usable reports whether a route says enough to be learned.
func Usable(route *pb.Route) bool {
	rg := route.GetRange()
	return rg.GetId() != 0 && len(rg.Members) > 0 && keys.Below(rg.Span.GetStart(), rg.Span.GetEnd())
}

// Learn takes whatever in some usable routes is newer than what is known: a higher generation, or else a higher term.
// yields, unless it is nil, says of an entry's note whether the entry gives way even to an older route.
//
// It returns the notes of the entries that have a new leader, or that it has replaced, which lose them.
func (m *Map[N]) Learn(routes []*pb.Route, yields func(*N) bool) (affected []*N) {
	for len(routes) > 0 {
		n := 1
		for n < len(routes) && follows(routes[n], routes[n-1]) {
			n++
		}
		if n > 1 || yields != nil || !m.hear(routes[0], &affected) {
			run := listOf(routes[:n])
			affected = append(affected, m.merge(run, yields)...)
			drafts.Put(run)
		}
		routes = routes[n:]
	}
	return affected
}

func follows(route, previous *pb.Route) bool {
	end := previous.Range.Span.GetEnd()
	return len(end) > 0 && bytes.Equal(route.Range.Span.GetStart(), end)
}

// hear learns a route that can only have news of its leader, as most refusals do. It reports false for any other.
func (m *Map[N]) hear(route *pb.Route, affected *[]*N) bool {
	rg, heard := route.Range, leadOf(route.Leader, route.Term)
	same := func(e Entry[N]) bool {
		return e.Known() && e.ID() == rg.Id && e.Generation() == rg.Generation && bytes.Equal(e.End(), rg.Span.GetEnd())
	}
	if e := m.Find(rg.Span.GetStart()); !same(e) || !heard.isNewsTo(e.lead()) {
		return same(e)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.Find(rg.Span.GetStart())
	if same(e) && heard.isNewsTo(e.lead()) {
		if e.b.setLead(e.i, heard); e.Note() != nil && heard.node() != 0 {
			*affected = append(*affected, e.Note())
		}
	}
	return same(e)
}

// listOf returns a list of all keys, in which only those of some routes that follow on from each other are known.
func listOf(routes []*pb.Route) *list {
	l := newDraft()
	if len(routes[0].Range.Span.GetStart()) > 0 {
		l.add(nil, nil, 0)
	}
	for _, route := range routes {
		l.add(route.Range.Span.GetStart(), nil, leadOf(route.Leader, route.Term))
		l.data = appendRecord(l.data, route.Range)
	}
	if end := routes[len(routes)-1].Range.Span.GetEnd(); len(end) > 0 {
		l.add(end, nil, 0)
	}
	l.add(nil, nil, 0)
	return l
}

// merge is Learn for a list of all keys. It replaces the blocks that hold the keys for which the list has routes.
func (m *Map[N]) merge(run *list, yields func(*N) bool) (affected []*N) {
	m.mu.Lock()
	defer m.mu.Unlock()
	blocks := *m.blocks.Load()
	from, to := 0, len(blocks)
	if len(run.record(0)) == 0 {
		from = blockOf(blocks, run.key(1))
	}
	if last := run.len() - 1; len(run.record(last)) == 0 {
		to = blockOf(blocks, run.key(last)) + 1
	}
	g := merger[N]{out: newDraft(), run: run, next: run.search(blocks[from].start), yields: yields}
	defer drafts.Put(g.out)
	for _, b := range blocks[from:to] {
		for i := range b.len() {
			g.cover(Entry[N]{b, i})
		}
	}
	if !g.reshaped {
		g.keepBlocks(blocks[from:to])
		return g.affected
	}
	last := blocks[to-1]
	g.out.add(last.key(last.len()), nil, 0)
	m.blocks.Store(new(slices.Concat(blocks[:from], g.blocks(), blocks[to:])))
	return g.affected
}

// merger writes one list from old entries and a run of new ones, giving each key to whichever has the newer route.
type merger[N any] struct {
	out, run *list
	yields   func(*N) bool
	// next is the run's entry that holds the first key that is not yet covered.
	next int
	// growing says that out's last entry is that one, and may take more keys.
	growing bool
	// reshaped says that out differs from the old entries in more than their leaders.
	reshaped bool
	kept     []keptNote[N]
	affected []*N
}

type keptNote[N any] struct {
	index int // in out
	note  *N
}

// cover gives out the keys of an old entry, a piece for each of the run's entries that it meets.
func (g *merger[N]) cover(old Entry[N]) {
	note, end := old.Note(), old.End()
	yields := note != nil && g.yields != nil && g.yields(note)
	// stays says that out's last entry is the old one, and whole that it has lost no key so far.
	stays, whole := false, true
	for key := old.Start(); ; {
		fresh := g.run.record(g.next)
		switch {
		case len(fresh) > 0 && (yields || !old.Known() || fresh.generation() > old.Generation()):
			if stays {
				g.markOutdated()
			}
			g.takeFresh(key, old)
			stays, whole = false, false
		case !stays:
			if g.growing {
				g.markOutdated()
			}
			if g.keepOld(key, old); !whole {
				g.markOutdated()
			}
			stays, g.growing = true, false
		}
		key = g.run.key(g.next + 1)
		order := compareEnds(key, end)
		if order <= 0 {
			g.next, g.growing = g.next+1, false
		}
		if order >= 0 {
			break
		}
	}
	if note == nil {
		return
	}
	last := len(g.out.slots) - 1
	if whole {
		g.kept = append(g.kept, keptNote[N]{last, note})
	}
	if now := g.out.lead(last); !whole || now != old.lead() && now.node() != 0 {
		g.affected = append(g.affected, note)
	}
}

// takeFresh gives the run's entry the keys from key on. It keeps the old leader if that was heard of in a later term.
func (g *merger[N]) takeFresh(key []byte, old Entry[N]) {
	if g.growing {
		return
	}
	fresh, to := g.run.record(g.next), g.run.lead(g.next)
	if old.Known() && old.lead().term() > to.term() && old.ID() == fresh.id() && old.Generation() < fresh.generation() && fresh.has(old.Leader()) {
		to = old.lead()
	}
	if g.out.add(key, fresh, to); !bytes.Equal(key, g.run.key(g.next)) {
		g.markOutdated()
	}
	g.growing, g.reshaped = true, true
}

// keepOld gives an old entry the keys from key on. It takes the run's word on the leader if that is news.
func (g *merger[N]) keepOld(key []byte, old Entry[N]) {
	fresh, to := g.run.record(g.next), old.lead()
	if heard := g.run.lead(g.next); len(fresh) > 0 && heard.isNewsTo(to) && fresh.id() == old.ID() {
		to = heard
	}
	g.out.add(key, old.record(), to)
}

// markOutdated marks out's last entry, unless it has no route.
func (g *merger[N]) markOutdated() {
	if at := int(g.out.slots[len(g.out.slots)-1].record); at < len(g.out.data) {
		g.out.data[at] = 1
	}
}

// compareEnds orders two ends of spans, of which an empty one is the highest.
func compareEnds(a, b []byte) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	return bytes.Compare(a, b)
}

// keepBlocks gives the old blocks out's leaders.
func (g *merger[N]) keepBlocks(blocks []*block[N]) {
	next := 0
	for _, b := range blocks {
		for i := range b.len() {
			if to := g.out.lead(next + i); to != b.lead(i) {
				b.setLead(i, to)
			}
		}
		next += b.len()
	}
}

// blocks cuts out into blocks of about one size.
func (g *merger[N]) blocks() []*block[N] {
	n := g.out.len()
	blocks := make([]*block[N], (n+blockEntries-1)/blockEntries)
	for i := range blocks {
		from, to := n*i/len(blocks), n*(i+1)/len(blocks)
		b := &block[N]{list: g.out.part(from, to)}
		for b.start = b.key(0); len(g.kept) > 0 && g.kept[0].index < to; g.kept = g.kept[1:] {
			Entry[N]{b, g.kept[0].index - from}.setNote(g.kept[0].note)
		}
		blocks[i] = b
	}
	return blocks
}
