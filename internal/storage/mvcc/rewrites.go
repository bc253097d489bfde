package mvcc

import "slices"

// rewrites are the records that change with nearly every log entry. Only the last value of each reaches the engine.
type rewrites struct {
	// all keeps the buffers of earlier batches beyond its length.
	all   []rewrite
	place map[recordName]int
}

type recordName struct {
	rangeID uint64
	key     string
}

type rewrite struct {
	recordName
	value []byte
}

// RewriteRecord is SetRecord for a small record that one batch may set many times. encode appends the value to a buffer.
// A record that is set in this way must be set and deleted in no other, except by Clear.
func (b *Batch) RewriteRecord(rangeID uint64, key string, encode func([]byte) []byte) {
	w, name := &b.rewrites, recordName{rangeID, key}
	i, ok := w.place[name]
	if !ok {
		if w.place == nil {
			w.place = map[recordName]int{}
		}
		i = len(w.all)
		w.all, w.place[name] = slices.Grow(w.all, 1)[:i+1], i
	}
	w.all[i] = rewrite{name, encode(w.all[i].value[:0])}
}

// forget drops a range's records, which would otherwise be stored after the deletion that is meant to cover them.
func (w *rewrites) forget(rangeID uint64) {
	for name := range w.place {
		if name.rangeID == rangeID {
			delete(w.place, name)
		}
	}
}

// storeRewrites ends the batch with them.
func (b *Batch) storeRewrites() {
	w := &b.rewrites
	for i, r := range w.all {
		if last, ok := w.place[r.recordName]; ok && last == i {
			b.SetRecord(r.rangeID, r.key, r.value)
		}
	}
	w.all = w.all[:0]
	clear(w.place)
}
