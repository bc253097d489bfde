package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// What a rewind gives a key follows from the key's chain. So while the index knows the rewind, settling reads only the values
// that it brings back, and the rewind's own versions are listed in the index without reading any.

// SettlePass is what the steps of one pass of settling share. They are short, and each would otherwise load all the chunks again.
type SettlePass struct {
	// at is the marker's timestamp.
	at int64
	// If keys is set, a walk with chains has stopped just before from.
	from   []byte
	keys   *changedKeys
	chains indexedChains
}

// BeginSettling returns what lets a pass over a marker use the index. That does not show which versions are stored already, and
// they would be counted twice. So it returns nil if a pass over the marker may have begun before.
func (x *ChangeIndex) BeginSettling(m *pb.Marker) *SettlePass {
	if m.At <= x.settlingBegun || !m.Rule.Selective() {
		return nil
	}
	x.settlingBegun = m.At
	return &SettlePass{at: m.At}
}

// Continue makes the reader's steps of settling part of a pass, unless that is nil.
func (r *Reader) Continue(p *SettlePass) { r.settlePass = p }

// pause keeps the merge of a walk that has ended, if another can go on with it.
func (p *SettlePass) pause(c *Cursor) (kept bool) {
	if kept = p != nil && c.chains != nil && c.chains.paused && c.err == nil; kept {
		p.from, p.keys = c.resume, c.changed
		p.chains = indexedChains{floor: c.chains.floor, rewinds: c.chains.rewinds, counted: c.changed.merged, overwritten: c.chains.overwritten}
	}
	return kept
}

// resume hands over what pause has kept, if a walk starts where that one ended.
func (p *SettlePass) resume(c *Cursor) (*changedKeys, *indexedChains) {
	if p == nil || p.keys == nil {
		return nil, nil
	}
	k, chains := p.keys, p.chains
	if p.keys = nil; !bytes.Equal(p.from, c.walk.From) || chains.floor < c.view.Threshold {
		return nil, nil
	}
	k.yield = c.yield
	return k, &chains
}

// settledFromChain returns the version that the view's oldest marker gives the present key, or nil. The walk must have the key's chain.
func (c *Cursor) settledFromChain() *Stored {
	m := c.view.Markers[0]
	writes := c.Chain(c.walk.After, c.walk.UpTo)
	if writes.LastSwitch() != m.At {
		return nil
	}
	writes.Reopen(m.At)
	switched, value := writes.Flipped(), writes.Replay(m.To)
	var v Version
	if value.Kind != chain.Absent {
		v = c.Holding(value)
	}
	v.At, v.marker = m.At, 1
	settled := c.Load(v)
	settled.Switched = switched
	return settled
}

// mostListed bounds the versions that listRewound stores in its one step, to a few megabytes.
const mostListed = 500_000

// listRewound is the whole of a Rebuild, for a gap that has its writes. It returns nil if the versions must be read instead.
// It takes one step, so that no abandoned pass can leave chunks that the next would repeat.
func (r *Reader) listRewound(p *Rebuild, chunkBytes int) (*Edits, error) {
	edits, listed := &Edits{}, 0
	var run changeList
	var failed error
	flush := func() {
		if failed == nil {
			failed, run = r.view.ChangeIndex.putChunks(&edits.batch, run.collect(), chunkBytes), run[:0]
		}
	}
	var by Stored
	var job uint64
	walk := Walk{Spans: everything, After: p.after, UpTo: p.upTo, Budget: math.MaxInt, Chains: true, onlyChains: true}
	resume, err := r.Each(walk, func(c *Cursor) bool {
		for _, s := range c.Peek().Switches {
			if s.At <= p.after {
				continue
			}
			i := slices.IndexFunc(c.chains.rewinds, func(r indexedRewind) bool { return r.marker.At == s.At && r.covers(c.Key()) })
			if m := c.chains.rewinds[i].marker; by.Tag == "" || m.Job != job {
				by.Tag, job = pb.RewindTag(m.Job), m.Job
			}
			by.RewoundTo = s.To
			run, listed = run.with(c.Key(), s.At, &by), listed+1
		}
		if len(run) >= 4*chunkBytes { // they come in the order of keys, and have few times
			flush()
		}
		return listed < mostListed
	})
	if flush(); resume != nil || err != nil {
		return nil, err
	}
	return edits, failed
}
