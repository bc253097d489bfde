package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A chunk's summary names its writers, and notes which keys had nothing but small adds in it. So the summaries alone show how far back
// a busy key has had only adds that nobody needs, and a walk down its versions can leap there. That reads a summary for about 600 adds.

// addsNote is that part of a summary. A chunk from before format 4 has the zero one, and so is never leapt over.
type addsNote struct {
	// all says that the chunk has nothing else. Otherwise busy has the hashes (8 bytes) of such keys that have at least busyChanges.
	all  bool
	busy []byte
}

const (
	busyChanges = 8
	// leapAfter is how many adds a walk steps over before each try, which may cost two seeks.
	leapAfter = 32
)

// noteOf returns the note of changes that are in the order of keys.
func noteOf(changes []change) addsNote {
	note := addsNote{all: true}
	for first, end := 0, 0; first < len(changes); first = end {
		onlyAdds := true
		for ; end < len(changes) && bytes.Equal(changes[end].key, changes[first].key); end++ {
			onlyAdds = onlyAdds && isSmallAdd(changes[end].facts)
		}
		if note.all = note.all && onlyAdds; onlyAdds && end-first >= busyChanges {
			note.busy = binary.LittleEndian.AppendUint64(note.busy, xxhash.Sum64(changes[first].key))
		}
	}
	if note.all {
		note.busy = nil
	}
	return note
}

func isSmallAdd(facts []byte) bool {
	if len(facts) == 0 || chain.Kind(facts[0]&factKind) != chain.Add {
		return false
	}
	var w chain.Write
	result, ok := readFacts(facts, 0, nil, &w)
	return ok && IsSmallAdd(w.Number, result)
}

func (n addsNote) encode() []byte {
	head := []byte{0, 0}
	if n.all {
		head[1] = 1
	}
	return rows.AppendField(head, n.busy)
}

func (n addsNote) names(hash uint64) bool {
	for rest := n.busy; len(rest) >= 8; rest = rest[8:] {
		if binary.LittleEndian.Uint64(rest) == hash {
			return true
		}
	}
	return false
}

// obstacles are the chunks after some time that some walk may be unable to leap over. A reader keeps them from key to key.
type obstacles struct {
	after   int64
	filters []*pb.Filter
	// guarded says that premises are obstacles too.
	guarded bool
	chunks  []obstacle
}

type obstacle struct {
	interval
	// chosen says that a filter matches one of its writers. It then stops every key, and may stand for several chunks.
	chosen            bool
	firstKey, lastKey []byte
	addsNote
}

// interval is the timestamps from earliest to latest.
type interval struct{ earliest, latest int64 }

// obstaclesFor returns those after a timestamp, for at least the filters of some needs.
func (r *Reader) obstaclesFor(after int64, needs []Need) (*obstacles, error) {
	o, known := cmp.Or(r.obstacles, &obstacles{after: math.MaxInt64}), true
	filters, guarded := o.filters, o.guarded
	for _, n := range needs {
		known, guarded = known && (guarded || !n.Guarded), guarded || n.Guarded
		if n.Filter != nil && !slices.ContainsFunc(filters, n.Filter.SameWriters) {
			filters, known = append(slices.Clip(filters), n.Filter), false
		}
	}
	if known && o.after <= after {
		return o, nil
	}
	o, c := &obstacles{after: min(after, o.after), filters: filters, guarded: guarded}, chunks{reader: r}
	adjacent := false
	err := c.each(everything[0], o.after, math.MaxInt64, func(s *summary) bool {
		next := obstacle{interval: interval{s.earliest, s.latest}, chosen: slices.ContainsFunc(filters, s.hasWriter)}
		next.chosen = next.chosen || guarded && slices.ContainsFunc(s.runs, func(run Run) bool { return run.premises != noPremises })
		switch last := len(o.chunks) - 1; {
		case next.chosen && adjacent:
			o.chunks[last].interval = interval{min(o.chunks[last].earliest, s.earliest), s.latest}
		case next.chosen:
			o.chunks = append(o.chunks, next)
		case !s.adds.all:
			next.firstKey, next.lastKey, next.busy = bytes.Clone(s.firstKey), bytes.Clone(s.lastKey), bytes.Clone(s.adds.busy)
			o.chunks = append(o.chunks, next)
		}
		adjacent = next.chosen
		return true
	})
	if err == nil {
		r.obstacles = o
	}
	return o, err
}

func (s *summary) hasWriter(f *pb.Filter) bool {
	return slices.ContainsFunc(s.runs, func(run Run) bool { return f.Matches(string(run.Tag), string(run.User), run.First) })
}

// of returns the times, in order and apart, in which a key may have had anything but adds that no filter matches.
func (o *obstacles) of(key []byte) (times []interval) {
	hash := xxhash.Sum64(key)
	for i := range o.chunks { // they are in the order of their latest times
		c := &o.chunks[i]
		if !c.chosen && (c.names(hash) || bytes.Compare(key, c.firstKey) < 0 || bytes.Compare(key, c.lastKey) > 0) {
			continue
		}
		next := c.interval
		for last := len(times) - 1; last >= 0 && times[last].latest >= next.earliest; last-- {
			next.earliest, times = min(next.earliest, times[last].earliest), times[:last]
		}
		times = append(times, next)
	}
	return times
}

// sealedSince returns a timestamp after which the chunks have every version, up to a given one.
func (v *View) sealedSince(at int64) int64 {
	switch x := &v.ChangeIndex; {
	case x.rangeID == 0 || at > x.sealed:
		return at
	case x.whole == x.resumed || at <= x.whole:
		return max(x.kept, v.Threshold)
	default:
		return max(x.kept, v.Threshold, min(x.resumed, at))
	}
}

// leaper takes one walk down one key over the adds that it does not need.
type leaper struct {
	from  *obstacles
	times []interval
}

// leap moves the iterator from a small add to the oldest version above bound, if the index shows that all on the way are small adds
// which no need has, or else as far as it shows that. No need's time may end on the way. If it has moved, it returns that add's result.
func (l *leaper) leap(h *History, bound int64, needs []Need) (result int64, leapt bool) {
	at := h.at
	bound = max(bound, h.view.sealedSince(at))
	for _, m := range h.view.Markers {
		if m.At < at {
			bound = max(bound, m.At)
		}
	}
	for _, f := range h.view.Fixes {
		if f.At <= at {
			bound = max(bound, f.At)
		}
	}
	if bound >= at-1 || slices.ContainsFunc(needs, func(n Need) bool { return n.Filter == nil && n.covers(at) }) {
		return 0, false
	}
	lowest := bound // of all that the walk will ask about, so that it reads the summaries once
	for _, n := range needs {
		lowest = min(lowest, cmp.Or(n.After, lowest))
	}
	o, err := h.reader.obstaclesFor(lowest, needs)
	if h.fail(err); o != l.from {
		l.from, l.times = o, o.of(h.Key())
	}
	if i := sort.Search(len(l.times), func(i int) bool { return l.times[i].earliest >= at }); i > 0 {
		bound = max(bound, l.times[i-1].latest)
	}
	if bound >= at-1 || h.err != nil {
		return 0, false
	}
	h.work, h.seeks, h.seekKey = h.work+seekWork, h.seeks+1, appendSuffix(append(h.seekKey[:0], h.prefix...), bound)
	bare := iterator{Iterator: h.it.Iterator} // an overlay seeks back only by whole keys
	_, oldest := h.position(bare, bare.SeekLT(h.seekKey))
	if h.clear = -1; h.find(oldest) == at {
		h.decode()
		return 0, false
	}
	if leapt = h.at != 0 && h.decode(); leapt {
		result, leapt = resultOf(&h.decoded)
	}
	if !leapt {
		h.fail(errMalformedIndex)
	}
	return result, leapt
}

// Sparse gives the key's logical versions in (after, upTo], newest first. It may leave out small adds that no need has, between two others.
func (h *History) Sparse(after, upTo int64, needs ...Need) iter.Seq[Version] {
	return func(yield func(Version) bool) {
		var l leaper
		for v, adds := h.AsOf(upTo), 0; v.At > after && yield(v); v = h.Before(v) {
			h.pause()
			if adds++; adds <= min(h.reader.abridgeAfter, leapAfter) {
				continue
			}
			if adds = 0; v.marker != 0 || h.find(v.At) != v.At || !h.decode() {
				continue
			}
			if _, small := resultOf(&h.decoded); !small {
				continue
			}
			if _, leapt := l.leap(h, max(after, boundBelow(v.At, needs)), needs); leapt {
				if v = (Version{At: h.at, source: h.at}); !yield(v) {
					return
				}
			}
		}
	}
}
