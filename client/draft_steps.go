package client

import (
	"bytes"
	"slices"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// draftStep is the latest run of a function, or a transaction that was appended and has none.
// A draft's rest has all of its steps, at the same ranks. test/models/drafts has the rule for running them again.
type draftStep struct {
	function DraftFunc
	footprint
	state stepState
}

type stepState uint8

const (
	// stepDrafted has a transaction in this draft.
	stepDrafted stepState = iota
	// stepSilent wrote nothing, perhaps because of what an earlier step wrote.
	stepSilent
	// stepDone has been committed by the fix of an earlier draft.
	stepDone
	// stepWaiting could not be run again.
	stepWaiting
)

// footprint is the keys of a step. Those that it puts or deletes count as read.
// Two steps clash if one writes what the other reads, and only then does their order matter.
type footprint struct {
	read, written [][]byte
	scanned       []Span
}

func footprintOf(t DraftTxn) footprint {
	f := footprint{read: slices.Clip(t.Reads), scanned: t.ReadSpans}
	for _, w := range t.Writes {
		if f.written = append(f.written, w.key); w.kind != pb.Write_ADD {
			f.read = append(f.read, w.key)
		}
	}
	return f
}

// footprints has the highest rank of the steps that read each key, and of those that wrote it.
// Steps must be added in the order of their ranks.
type footprints struct{ read, written rankedKeys }

func newFootprints() footprints { return footprints{newRankedKeys(), newRankedKeys()} }

func (all footprints) add(rank int, f footprint) {
	for _, span := range slices.Concat(each(f.read, Key), f.scanned) {
		all.read.set(span, rank)
	}
	for _, key := range f.written {
		all.written.set(Key(key), rank)
	}
}

// clash returns a key at which a footprint clashes with a step of some rank or higher.
func (all footprints) clash(f footprint, from int) (key []byte, found bool) {
	for _, span := range slices.Concat(each(f.read, Key), f.scanned) {
		if key, found = all.written.find(span, from); found {
			return key, true
		}
	}
	for _, key := range f.written {
		if _, found = all.read.find(Key(key), from); found {
			return key, true
		}
	}
	return nil, false
}

// rankedKeys gives every key a rank, which is -1 at first. Each bound's rank holds up to the next bound.
type rankedKeys struct{ bounds *btree.BTreeG[rankBound] }

type rankBound struct {
	key  []byte
	rank int
}

func newRankedKeys() rankedKeys {
	return rankedKeys{btree.NewG(16, func(a, b rankBound) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

func (r rankedKeys) rankOf(key []byte) int {
	rank := -1
	r.bounds.DescendLessOrEqual(rankBound{key: key}, func(b rankBound) bool {
		rank = b.rank
		return false
	})
	return rank
}

func (r rankedKeys) set(span Span, rank int) {
	if !span.Contains(span.Start) {
		return
	} else if len(span.End) > 0 {
		r.bounds.ReplaceOrInsert(rankBound{span.End, r.rankOf(span.End)})
	}
	var inner []rankBound
	r.bounds.AscendGreaterOrEqual(rankBound{key: span.Start}, func(b rankBound) bool {
		inside := span.Contains(b.key)
		if inside {
			inner = append(inner, b)
		}
		return inside
	})
	for _, b := range inner {
		r.bounds.Delete(b)
	}
	r.bounds.ReplaceOrInsert(rankBound{span.Start, rank})
}

// find returns the first key of a span that has some rank or a higher one.
func (r rankedKeys) find(span Span, from int) (key []byte, found bool) {
	if span.Contains(span.Start) && r.rankOf(span.Start) >= from {
		return span.Start, true
	}
	r.bounds.AscendGreaterOrEqual(rankBound{key: span.Start}, func(b rankBound) bool {
		inside := span.Contains(b.key)
		key, found = b.key, inside && b.rank >= from
		return inside && !found
	})
	return key, found
}
