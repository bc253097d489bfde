package mvcc

import (
	"errors"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

var errBrokenChain = errors.New("storage holds a rewind's version without the writes that it switched")

// replayer builds the chain of a History's present key, and keeps its memory from key to key.
type replayer struct {
	chain.Chain
	// The chain is of the key with this serial, or of none if it is 0, and as of upTo.
	serial uint64
	upTo   int64
	// versions and switches are what the walk down the key has found, newest first.
	versions []chain.Write
	switches []foundSwitch
	switched []byte
	writers  [4]*chain.Writer
	abridger abridger
}

// foundSwitch is a rewind's stored version, or else a marker that may make one.
type foundSwitch struct {
	at, to int64
	// marker is as in Version.
	marker   int
	switched []byte
}

// judge reports whether a selective marker switches any of the key's writes, and leaves the new value in its memo.
func (h *History) judge(i int, stored, upTo int64) bool {
	if to := h.view.Markers[i].To; !h.known(i, stored) && !h.replay(to, upTo, chain.Short) {
		// The planner logs the value of every longer chain that it may switch, and does not look at the others.
		for j, m := range h.view.Markers[:i+1] {
			if m.Rule.Selective() && h.covered(j) && !h.known(j, math.MaxInt64) && h.wroteOver(chain.Short, m.To, m.At) {
				h.memos[j].judged, h.memos[j].switched = true, false
			}
		}
		if !h.known(i, stored) {
			h.replayAbridged(to, upTo, 0, nil)
		}
	}
	return h.memos[i].judged && h.memos[i].switched
}

// wroteOver reports whether the key has more than so many writes in (after, upTo].
func (h *History) wroteOver(writes int, after, upTo int64) bool {
	for at := h.find(upTo); at > after && writes >= 0 && h.decode(); at = h.leave(at) {
		writes -= h.decoded.linkCount()
	}
	return writes < 0
}

// known judges a marker that covers the key if that takes no replay. Either the planner has logged the key's value, or
// the key has no version since the marker's To. The planner then never saw it, however long the chain beneath is.
func (h *History) known(i int, stored int64) bool {
	memo, to := &h.memos[i], h.view.Markers[i].To
	if memo.judged {
		return true
	}
	if v := h.exceptions(i).Value(h.Key()); v != nil {
		memo.judged, memo.switched, memo.value = true, v.Switched, chain.Value{From: v.From, Number: v.Number, Kind: chain.Number}
		return true
	}
	for earlier := i - 1; stored <= to && earlier >= 0 && h.view.Markers[earlier].At > to; earlier-- {
		if h.covered(earlier) && (!h.known(earlier, stored) || h.memos[earlier].switched) {
			return false
		}
	}
	memo.judged, memo.switched = stored <= to, false
	return memo.judged
}

// spares reports whether the marker is known to switch none of the key's writes.
func (m *memo) spares() bool { return m.judged && !m.switched }

func (h *History) exceptions(i int) chain.Exceptions {
	memo := &h.memos[i]
	if memo.exceptions == nil {
		memo.exceptions = h.view.exceptions(h.view.Markers[i])
		memo.rule = memo.exceptions.WithIDs(h.view.Markers[i].Rule)
	}
	return memo.exceptions
}

// exceptions never returns nil.
func (v *View) exceptions(m *pb.Marker) chain.Exceptions {
	pieces := chain.Exceptions{}
	for _, s := range v.Staged {
		if s.Job == m.Job && s.Attempt == m.Attempt {
			pieces = append(pieces, chain.Told{Exceptions: s.Exceptions, Shelved: s.Shelved})
		}
	}
	return pieces.InOrder()
}

// Chain returns the key's chain as of upTo, from a floor at or below after. The caller may change it. It
// is valid until the history moves to another key, or is asked about a time outside it.
func (h *History) Chain(after, upTo int64) *chain.Chain {
	if p := h.replayer; p == nil || p.serial != h.serial || p.upTo != upTo || p.Base.From > after {
		if !h.replay(after, upTo, h.longestChain) {
			h.tooLong()
		}
	}
	return h.trimmed(after)
}

// ShortChain is like Chain, but returns nil if that would have more than so many writes.
func (h *History) ShortChain(after, upTo int64, longest int) *chain.Chain {
	if !h.replay(after, upTo, longest) {
		return nil
	}
	return h.trimmed(after)
}

// trimmed hands over the chain that replay has built.
func (h *History) trimmed(after int64) *chain.Chain {
	p := h.replayer
	p.serial = 0
	p.Trim(after)
	return &p.Chain
}

// Since returns the key's writes after a timestamp that a filter chooses, or all if it is nil. The chain has no base, and
// its switches no effect: it serves only if it has none, or if it does not matter which writes are on.
// It goes no further back than the version in force at the key's threshold.
func (h *History) Since(after, upTo int64, f *pb.Filter) *chain.Chain {
	return h.SinceOrSuspect(after, upTo, f, nil)
}

// SinceOrSuspect is Since, and also has the writes that are suspects, unless those are nil.
func (h *History) SinceOrSuspect(after, upTo int64, f *pb.Filter, suspects *pb.Suspects) *chain.Chain {
	c, threshold := &chain.Chain{Key: h.Key()}, h.threshold()
	for v := range h.Sparse(after, upTo, Need{After: after, UpTo: upTo, Filter: f, Suspects: suspects}) {
		if s := h.Load(v); s.RewoundTo != 0 {
			c.Switches = append(c.Switches, chain.Switch{At: v.At, To: s.RewoundTo})
		} else if f.Matches(s.Tag, s.User, v.At) || suspects != nil && suspects.Has(v.At) {
			if c.Writes = appendLastFirst(c.Writes, h.writeOf(v.At, s), s); len(c.Writes) > h.longestChain && h.longestChain > 0 && h.err == nil {
				h.tooLong()
			}
		}
		if v.At <= threshold {
			break
		}
	}
	slices.Reverse(c.Writes)
	slices.Reverse(c.Switches)
	return c
}

// replay builds the chain in one walk down the key's stored versions, and judges every marker that it passes.
// It gives up, leaves an empty chain and returns false if there are more than longest writes, unless that is 0.
func (h *History) replay(after, upTo int64, longest int) bool {
	whole := h.descend(after, upTo, longest, false)
	if whole {
		h.forward(upTo)
	}
	return whole
}

// descend is that walk. It leaves the chain with only its base.
func (h *History) descend(after, upTo int64, longest int, abridged bool) bool {
	old := h.format1Versions(upTo)
	p := h.scratch()
	p.versions, p.switches, p.switched = p.versions[:0], p.switches[:0], p.switched[:0]
	floor, marker := after, len(h.memos)-1
	for at := h.find(upTo); ; {
		// A rewind of format 1 counts as a write, whether or not it has been stored.
		next, isOld := at, len(old) > 0 && old[0].At > at
		if isOld {
			next = old[0].At
		}
		for ; marker >= 0 && h.view.Markers[marker].At >= next; marker-- {
			if m := h.view.Markers[marker]; m.Rule != nil && next < m.At && m.At <= upTo && h.covered(marker) && !h.memos[marker].spares() {
				p.switches, floor = append(p.switches, foundSwitch{at: m.At, to: m.To, marker: marker + 1}), min(floor, m.To)
			}
		}
		var w chain.Write
		if isOld {
			w, old = old[0], old[1:]
		} else if at != 0 && h.decode() {
			if s := &h.decoded; s.RewoundTo != 0 && at > floor {
				p.switched = append(p.switched, s.Switched...)
				p.switches = append(p.switches, foundSwitch{at: at, to: s.RewoundTo, switched: p.switched[len(p.switched)-len(s.Switched):]})
				floor, at = min(floor, s.RewoundTo), h.leave(at)
				continue
			}
			w = h.writeOf(at, &h.decoded)
			if at <= floor && w.Kind == chain.Add {
				w.Kind, w.Number = chain.KindOf(true, h.decoded.Value)
			}
		}
		if w.At <= floor {
			p.Reset(h.Key(), chain.Value{From: floor, Kind: w.Kind, Number: w.Number})
			return true
		}
		switch {
		case isOld:
			p.versions, p.abridger.bound = append(p.versions, w), math.MaxInt64
		case h.decoded.severalLinks():
			p.versions, p.abridger.bound = appendLastFirst(p.versions, w, &h.decoded), math.MaxInt64
		default:
			if p.versions = append(p.versions, w); abridged && len(p.versions) > h.reader.abridgeAfter+1 {
				at = h.abridge()
			}
		}
		if h.pause(); longest > 0 && len(p.versions) > longest {
			p.Reset(h.Key(), chain.Value{From: after})
			p.serial = 0
			return false
		}
		if !isOld {
			at = h.leave(at)
		}
	}
}

// pause lets other work run, now and then, during a pass's long walk down one key.
func (h *History) pause() {
	if !h.point && h.work >= h.pauseAt+yieldWork {
		if h.pauseSerial == h.serial {
			h.reader.yield()
		}
		h.pauseAt, h.pauseSerial = h.work, h.serial
	}
}

// longestChain returns how many writes of one key a query may hold in an engine with so much memory. A chain takes
// about 110 bytes a write while it grows. The most keeps the version that settles it within a snapshot's packet.
func longestChain(memory int64) int { return int(min(max(memory/64, 2_000_000), 20_000_000)) }

// tooLong ends the history at a chain of more than longestChain writes.
func (h *History) tooLong() {
	h.fail(pb.Errorf(pb.Code_LIMIT, "%.200q has more than %d writes that this would have to judge one by one, which is the most that a node of this size can hold: "+
		"take them back in parts with --until, or use a rewind without a filter", h.Key(), h.longestChain))
}

// leave moves on from the stored version at a timestamp to the one before, and returns its timestamp.
func (h *History) leave(at int64) int64 {
	if h.trailing == h.serial {
		h.versionCache.mark(&h.stored)
	}
	return h.find(at - 1)
}

// forward goes through what descend has found as of a timestamp, oldest first.
func (h *History) forward(upTo int64) {
	p := h.replayer
	p.serial, p.upTo = h.serial, upTo
	slices.Reverse(p.versions)
	rest := p.versions
	for _, s := range slices.Backward(p.switches) {
		for len(rest) > 0 && rest[0].At < s.at {
			rest = rest[1:]
		}
		p.Writes = p.versions[:len(p.versions)-len(rest)]
		switch {
		case s.marker != 0:
			memo, m := &h.memos[s.marker-1], h.view.Markers[s.marker-1]
			exceptions := h.exceptions(s.marker - 1)
			memo.judged, memo.switched = true, p.Rewind(m.At, m.To, memo.rule, exceptions)
			memo.value = p.Replay(m.To)
		case len(s.switched) == 0:
			p.Rewind(s.at, s.to, nil, nil)
		case p.Flip(s.switched):
			p.Commit(s.at, s.to)
		default:
			h.fail(errBrokenChain)
		}
	}
	p.Writes = p.versions
}

// format1Versions returns the versions that unsettled markers of format 1 make, newest first.
func (h *History) format1Versions(upTo int64) (writes []chain.Write) {
	for i, m := range slices.Backward(h.view.Markers) {
		if m.Rule == nil && m.At <= upTo && h.covered(i) {
			if v := h.AsOf(m.At); v.marker == i+1 {
				writes = append(writes, h.writeOf(v.At, h.Load(v)))
			}
		}
	}
	return writes
}

func (h *History) scratch() *replayer {
	if h.replayer == nil {
		h.replayer = new(replayer)
	}
	return h.replayer
}

// AppendWrites appends a version as links of the key's chain. A rewind's is none, and a fix's may be several.
func (h *History) AppendWrites(writes []chain.Write, v Version) []chain.Write {
	if s := h.Load(v); s.RewoundTo == 0 {
		return appendWrites(writes, h.writeOf(v.At, s), s)
	}
	return writes
}

// appendLastFirst is appendWrites for a walk down a key.
func appendLastFirst(writes []chain.Write, first chain.Write, s *Stored) []chain.Write {
	n := len(writes)
	writes = appendWrites(writes, first, s)
	slices.Reverse(writes[n:])
	return writes
}

func (h *History) writeOf(at int64, s *Stored) chain.Write {
	w := linkOf(h.Key(), at, s)
	w.By = h.scratch().writer(s)
	return w
}

// linkOf returns a key's stored write as a link of its chain, or as the first of several, without its writer.
func linkOf(key []byte, at int64, s *Stored) chain.Write {
	w := chain.Write{At: at, Txn: chain.TxnOf(at, s.Client, s.Sequence), Count: countOf(s), SpanSum: s.SpanSum, On: true}
	if s.Alone {
		w.Txn, w.Alone = chain.Alone(w.Txn, key), w.Count == 1
	}
	if w.Kind, w.Number = chain.Add, s.Amount; !s.Added {
		w.Kind, w.Number = chain.KindOf(s.Exists, s.Value)
	}
	if len(s.Links) > 0 {
		takeLink(&w, s, s.Links)
	}
	return w
}

func countOf(s *Stored) int32 {
	if s.Format1 {
		return chain.Unknown
	}
	return int32(min(s.Count, math.MaxInt32))
}

// writer shares one Writer among the writes of the last few.
func (p *replayer) writer(s *Stored) *chain.Writer {
	for _, w := range p.writers {
		if w != nil && w.Tag == s.Tag && w.User == s.User {
			return w
		}
	}
	copy(p.writers[1:], p.writers[:])
	p.writers[0] = &chain.Writer{Tag: s.Tag, User: s.User}
	return p.writers[0]
}
