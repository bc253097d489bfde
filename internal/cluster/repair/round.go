package repair

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A round reads the spans and the left keys from one timestamp to another, and counts their writes once all its pages are in.
// A page brings its census along if that is small, or if the range could not cheaply find it again. Otherwise it says only
// how many writes it has, and when. Once the round has many censuses, it passes them on to other nodes: see cached_pages.go.
//
// A round with few writes is counted here, in the census's last slice. A larger one is cut into slices. Its checksum usually
// gives the totals, and otherwise each slice is counted by some node. That node is given the slice's share of the censuses that came along, and reads the rest from the ranges.
type round struct {
	since, at int64
	sources   []*source
	// given has the parts whose censuses came along, as the slices number them.
	given []*part
	// sent is the size of all the censuses that came along, but for those that have been cached.
	sent int64
	caching
	// helpers lead the ranges of the other parts.
	helpers []uint32
	// checksum is that of all its writes. summedWhole says that it has given the totals, so the slices have none of their own.
	checksum    chain.Checksum
	summedWhole bool
	// caches says that its slices are to be cached as they are counted.
	caches bool
}

// source is one reading of some spans, and the parts in which it found writes that count.
type source struct {
	Reading
	since          int64
	tally, remains bool
	// spanDeletes says that it counts only those, and that a slice cannot read it again.
	spanDeletes bool
	parts       []*part
}

// gathering is what a part has for its round.
type gathering struct {
	source *source
	// census is nil once the round has been counted.
	census *pb.Census
	// entered is how many writes count, and when is their time.
	entered uint64
	when    period
	// omitted says that slices read its census from the ranges. whole says that prints has every write.
	omitted, whole bool
	// cached is where slices may find its census, though it is omitted.
	cached address
}

// beginRound starts one that reads up to a timestamp. It returns nil if the last reading, which was inside a fence, has left the
// keys at different timestamps. Some transactions have then been counted in part, so the census's last slice must take the rest.
func (p *Plan) beginRound(at int64) *round {
	since := p.read[0].At
	if slices.ContainsFunc(p.read, func(r Reading) bool { return r.At != since }) || p.readsLeft() && p.leftRead != since {
		return nil
	}
	if since == 0 && p.Rule.GetUndoes() == 0 { // the writes that an undo switches are older than its To
		since = p.To
	}
	return &round{since: since, at: at}
}

// newSource notes a reading that has begun.
func (p *Plan) newSource(r Reading, q *pb.ChainsQuery) *source {
	s := &source{Reading: r, since: max(q.Since, q.To), tally: q.Tally, remains: q.Remains, spanDeletes: q.SpanDeletes}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.round != nil {
		p.round.sources = append(p.round.sources, s)
	}
	return s
}

// gather takes a page's census. Outside a round it is counted at once.
func (p *Plan) gather(part *part, s *source, c *pb.Census, cached address) error {
	part.gathering = gathering{source: s, census: c, entered: c.GetEntered(), when: period{c.GetFirstEntered(), c.GetLastEntered()}, omitted: c.GetOmitted()}
	if p.census.lastChosen = max(p.census.lastChosen, c.GetLastChosen()); part.entered == 0 {
		return nil
	}
	p.noteFalls(part, c)
	if p.located += censusBytes(c); p.round == nil {
		return p.countWhole(part)
	}
	p.round.checksum.Merge(c.Checksum, c.Entered)
	c.Checksum = nil
	if s.parts, part.cached = append(s.parts, part), cached; cached.id != 0 {
		p.omit(part)
		return nil
	}
	// Slices would read the page's versions again, but that is better than having no room for the plan.
	if p.round.sent += censusBytes(c); !s.spanDeletes && p.round.sent > givenRoom(p.env) {
		p.omit(part)
	}
	return nil
}

// givenRoom returns how many bytes of censuses a round may keep.
func givenRoom(e *Env) int64 { return min(e.Memory/3, e.GivenBytes) }

func censusBytes(c *pb.Census) int64 { return int64(len(c.Writes) + 4*len(c.Alone) + 8*len(c.Samples)) }

// omit forgets the writes of a part's census.
func (p *Plan) omit(part *part) {
	p.located -= censusBytes(part.census)
	part.census, part.omitted = &pb.Census{Samples: part.census.Samples}, true
	p.located += censusBytes(part.census)
}

// keepAlone counts a part's writes that are transactions by themselves. A census has no times for those, so they are in no slice.
// counted says that the totals have them already.
func (p *Plan) keepAlone(part *part, counted bool) {
	if !counted {
		p.census.unsliced.add(totals{concerned: part.census.Concerned, returning: part.census.Returning})
	}
	p.addPrints(part, part.census.Alone)
}

func (p *Plan) addPrints(part *part, prints []uint32) {
	if p.Rule.Selective() {
		p.located += part.prints.add(&p.prints, prints)
	}
}

func (p *Plan) dropCensus(part *part) {
	p.located -= censusBytes(part.census)
	part.census = nil
}

// countWhole counts a part in the census's last slice, and keeps a fingerprint of every write.
func (p *Plan) countWhole(part *part) error {
	defer p.dropCensus(part)
	p.keepAlone(part, false)
	prints := make([]uint32, 0, part.entered)
	err := p.census.open().take(part.census.Writes, p.To, func(writes []chain.Counted) []chain.Counted {
		for i := range writes {
			prints = append(prints, chain.Print(writes[i].Txn, writes[i].Held))
		}
		return writes
	})
	p.addPrints(part, prints)
	part.whole = true
	return err
}

// endRound counts the writes of a round whose pages are all in.
func (p *Plan) endRound(ctx context.Context, r *round) error {
	var all []*part
	var omitted []*pb.Span
	var packed uint64
	for _, s := range r.sources {
		p.omitTogether(s.parts)
		for _, part := range s.parts {
			all, packed = append(all, part), packed+part.entered-uint64(len(part.census.Alone))
			if part.omitted {
				omitted = append(omitted, part.span)
			}
		}
	}
	if len(omitted) == 0 && packed <= p.env.SliceWrites {
		for _, part := range all {
			if err := p.countWhole(part); err != nil {
				return err
			}
		}
		return p.recharge(ctx)
	}
	size := p.env.SliceWrites
	if len(omitted) > 0 {
		var err error
		if r.helpers, err = p.env.leadersOf(ctx, keys.Normalize(omitted)); err != nil {
			return err
		}
		size = p.env.sliceWrites(packed, len(omitted), len(r.helpers)+1)
	}
	cut := r.cut(all, packed, int((packed+size-1)/size))
	p.census.cut(cut)
	r.summedWhole = !r.caches && p.sumWhole(r, all, cut)
	if err := p.deal(r, all, cut); err != nil {
		return err
	} else if r.summedWhole {
		return p.recharge(ctx)
	}
	return p.sumSlices(ctx, r, cut)
}

// sumWhole reports whether it has summed a round by its checksum. That cannot say when the short transactions were made, and a
// repair is refused for them or must name them. An undo only has to know that there may be some in a slice.
func (p *Plan) sumWhole(r *round, parts []*part, cut []*slice) bool {
	txns, shown := r.checksum.Transactions()
	if r.checksum = (chain.Checksum{}); !shown || txns.Short > 0 && (p.Rule.GetUndoes() == 0 || txns.Short < txns.All) {
		return false
	}
	var when period
	for _, part := range parts {
		when.include(part.when)
	}
	for _, s := range cut {
		if s.others = new(others); txns.Short > 0 && when.meets(s.after, s.upTo) {
			s.others.short, s.others.whenShort = txns.Short, period{max(when.first, s.after+1), min(when.last, s.upTo)}
		}
	}
	p.census.unsliced.add(totals{concerned: txns.All, returning: txns.Returning})
	return true
}

// sliceWrites returns the size of the slices for some writes, which lie in so many pages of so many nodes.
//
// Each slice asks for every page again, which costs a range as much as pageWrites writes. With n slices, counting takes
// the time of writes/n writes where a slice is counted, and of n*pages/nodes pages on every node. Their sum is least when
// they are equal. There are also no more slices than keep the nodes busy.
func (e *Env) sliceWrites(writes uint64, pages, nodes int) uint64 {
	const pageWrites = 512
	asking := min(pageWrites, e.SliceWrites) * uint64(pages)
	quickest := uint64(math.Sqrt(float64(writes) * float64(asking) / float64(nodes)))
	return min(max(e.SliceWrites, writes/uint64(slicesPerNode*nodes), min(asking, quickest)), e.mostSliceWrites())
}

// mostSliceWrites bounds a slice by the memory of the node that counts it, which is taken to be like this one.
func (e *Env) mostSliceWrites() uint64 {
	const memoryForAWrite, mostGrowth = 1024, 32
	return min(max(uint64(e.Memory)/memoryForAWrite, e.SliceWrites), mostGrowth*e.SliceWrites)
}

// leadersOf returns the other nodes that lead the ranges of some spans. The oldest come last, as they tend to have duties to all.
func (e *Env) leadersOf(ctx context.Context, spans []*pb.Span) ([]uint32, error) {
	router, ok := e.Router.(wideRouter)
	if !ok {
		return e.peers(), nil
	}
	division, err := persist(ctx, e.Runtime, func(ctx context.Context) (*route.Division, error) { return router.Divide(ctx, spans) })
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(division.Nodes(), func(node uint32) bool { return node == e.Node })
	slices.Reverse(nodes)
	return nodes, nil
}

// omitTogether sorts the parts of a source. Those that share a key, because its writes filled several pages, are then all omitted
// or none is. Slices read whole keys, and would otherwise count some of its writes twice.
func (p *Plan) omitTogether(parts []*part) {
	slices.SortStableFunc(parts, func(a, b *part) int { return bytes.Compare(a.span.Start, b.span.Start) })
	for len(parts) > 0 {
		n, hull := 1, parts[0].span
		for ; n < len(parts) && keys.Overlap(hull, parts[n].span); n++ {
			if !keys.Encloses(hull, parts[n].span) {
				hull = &pb.Span{Start: hull.Start, End: parts[n].span.End}
			}
		}
		if slices.ContainsFunc(parts[:n], func(part *part) bool { return part.omitted }) {
			for _, part := range parts[:n] {
				if p.omit(part); n > 1 {
					part.cached = address{}
				}
			}
		}
		parts = parts[n:]
	}
}

// cut returns at most n slices that tile the round's time, with about as many writes each. It goes by the ranges' samples,
// or if those are too few, takes the writes to be evenly spread.
func (r *round) cut(parts []*part, writes uint64, n int) (cut []*slice) {
	const samplesForASlice = 4
	var samples []int64
	var when period
	for _, part := range parts {
		samples = append(samples, part.census.Samples...)
		when.include(part.when)
	}
	slices.Sort(samples)
	for i, after := 1, r.since; i <= n; i++ {
		upTo := when.first + int64(float64(when.last-when.first)*float64(i)/float64(n))
		if i == n {
			upTo = r.at
		} else if len(samples) >= samplesForASlice*n {
			upTo = samples[i*len(samples)/n]
		}
		if upTo = min(upTo, r.at); upTo > after {
			cut, after = append(cut, &slice{after: after, upTo: upTo, round: r, writes: writes / uint64(n)}), upTo
		}
	}
	return cut
}

// deal divides among some slices the censuses that came along. The sources keep only their other parts.
func (p *Plan) deal(r *round, parts []*part, cut []*slice) error {
	for _, part := range parts {
		if !part.omitted {
			p.keepAlone(part, r.summedWhole)
			r.given, p.located = append(r.given, part), p.located-int64(len(part.census.Writes))
		}
	}
	hands, errs := make([][][]byte, min(sifters, len(r.given))), make([]error, sifters)
	sched.Parallel(p.env.Runtime, len(hands), sifters, func(h int) {
		hand, ofPart := make([][]byte, len(cut)), make([][]byte, len(cut))
		for i := h; i < len(r.given) && errs[h] == nil; i += len(hands) {
			p.env.Runtime.Yield()
			errs[h] = dealWrites(ofPart, r.given[i].census.Writes, p.To, cut)
			r.given[i].census.Writes = nil // or they would all be in memory twice
			for j, writes := range ofPart {
				if len(writes) > 0 {
					hand[j], ofPart[j] = appendGiven(hand[j], i, writes), writes[:0]
				}
			}
		}
		for j := range hand {
			hand[j] = slices.Clone(hand[j]) // without its room to grow
		}
		hands[h] = hand
	})
	var dealt int64
	for h, hand := range hands {
		if errs[h] != nil {
			return errs[h]
		}
		for j, given := range hand {
			if len(given) > 0 {
				cut[j].given, dealt = append(cut[j].given, given), dealt+int64(cap(given))
			}
		}
	}
	// A helper is sent a copy of its slices' shares, and the node's other messages wait behind those.
	const sentShare = 16
	if p.located += dealt; dealt > 0 {
		r.helpers = r.helpers[:min(int64(len(r.helpers)), 1+p.env.Memory/sentShare*int64(len(cut))/dealt/slicesPerNode)]
	}
	for _, part := range parts {
		p.dropCensus(part)
	}
	for _, s := range r.sources {
		s.parts = slices.DeleteFunc(s.parts, func(part *part) bool { return !part.omitted })
	}
	return nil
}

// dealWrites adds each of some packed writes to the list of its slice.
func dealWrites(lists [][]byte, packed []byte, origin int64, cut []*slice) error {
	for len(packed) > 0 {
		w, rest := chain.CutCounted(packed, origin)
		i := sort.Search(len(cut), func(i int) bool { return w.At <= cut[i].upTo })
		if i == len(cut) || w.At <= cut[0].after {
			return errMalformedCensus
		}
		lists[i], packed = append(lists[i], packed[:len(packed)-len(rest)]...), rest
	}
	return nil
}
