package record

import (
	"slices"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// deletion names a version that has no value, and so does not name its write.
type deletion struct {
	key dataset.Key
	at  int64
}

// ApplyUndo is Apply for an undo of a plain rewind that keeps transactions whole. No transaction spans two workers.
//
// What the rewind took from a key comes back in order, up to the first transaction that must stay away. One must if any of
// its keys has been written since the rewind, or lacks something that lay beneath it.
func (r *Record) ApplyUndo(undone Rewind, at int64, tag Tag) {
	away := map[dataset.WriteID]bool{}
	for known := -1; known < len(away); {
		known = len(away)
		r.eachUnordered(r.data.Damaged, func(h history) {
			for i, end := h.returning(undone, at, away); i < end; i++ {
				away[h.transaction(i)] = true
			}
		})
	}
	r.eachUnordered(r.data.Damaged, func(h history) {
		if i, _ := h.returning(undone, at, away); i > len(h.upTo(undone.To)) {
			r.insert(h, Version{at, h.entries()[i-1].Write, tag})
		}
	})
	r.Release()
}

// returning returns where the entries that an undo brings back end, and where those that the rewind took do.
func (h history) returning(undone Rewind, at int64, away map[dataset.WriteID]bool) (back, taken int) {
	back, taken = len(h.upTo(undone.To)), len(h.upTo(undone.At-1))
	if slices.ContainsFunc(h.upTo(at - 1)[taken:], func(e entry) bool { return e.At > undone.At }) {
		return back, taken
	}
	for back < taken && !away[h.transaction(back)] {
		back++
	}
	return back, taken
}

// transaction returns the write that made an entry. For the early deploy's repair, it is the one that was taken back.
func (h history) transaction(i int) dataset.WriteID {
	switch e := h.entries()[i]; {
	case e.Tag != Untagged && e.Tag != BadDeploy && e.Tag != EarlyDeploy:
		return h.transaction(i - 1)
	case !e.Exists():
		return h.deletions[deletion{h.key, e.At}]
	default:
		return e.Write
	}
}
