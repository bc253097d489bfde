package record

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// Change is one key of a write.
type Change struct {
	Key    dataset.Key
	Delete bool
}

// Write is one atomic write, from before it is sent. Report its end with Acknowledged, Refused or Unknown.
type Write struct {
	ID      dataset.WriteID
	Tag     Tag
	Changes []Change

	at    atomic.Int64 // the commit timestamp, once any answer has shown it
	ended atomic.Bool
}

type openKey struct {
	key   dataset.Key
	write dataset.WriteID
}

// openWrite is a write that may still turn up in one key's history, above floor.
type openWrite struct {
	*Write
	floor   int64
	deletes bool
}

func (o openWrite) version(at int64) Version {
	if o.deletes {
		return Version{At: at, Tag: o.Tag}
	}
	return Version{at, o.ID, o.Tag}
}

// Begin opens a write.
func (r *Record) Begin(tag Tag, changes ...Change) *Write {
	w := &Write{ID: dataset.WriteID(r.lastWrite.Add(1)), Tag: tag, Changes: changes}
	for _, c := range changes {
		h := r.lock(c.Key)
		newest, until := h.last(h.upTo(math.MaxInt64))
		h.open[openKey{c.Key, w.ID}] = openWrite{w, max(newest.At, *until), c.Delete}
		h.Unlock()
	}
	return w
}

// Acknowledged records that w committed at a timestamp.
func (r *Record) Acknowledged(w *Write, at int64) {
	r.commit(w, at)
	r.end(w)
}

// Refused records that the store said that w had no effect.
func (r *Record) Refused(w *Write) {
	for _, c := range w.Changes {
		h := r.lock(c.Key)
		delete(h.open, openKey{c.Key, w.ID})
		h.Unlock()
	}
	if at := w.at.Load(); at != 0 {
		r.wrong(w.Changes[0].Key, "write %d was refused, but a read showed it at %d", w.ID, at)
	}
	r.end(w)
}

// Unknown records that w's outcome was not learned. It stays open.
func (r *Record) Unknown(w *Write) { w.ended.Store(true) }

func (r *Record) end(w *Write) {
	h := r.lock(w.Changes[0].Key)
	h.checked++
	h.Unlock()
	w.ended.Store(true)
}

// commit enters w under each of its keys where it is still open.
func (r *Record) commit(w *Write, at int64) {
	w.at.CompareAndSwap(0, at)
	if first := w.at.Load(); first != at {
		r.wrong(w.Changes[0].Key, "write %d has two timestamps, %d and %d", w.ID, first, at)
	}
	for _, c := range w.Changes {
		h := r.lock(c.Key)
		if o, ok := h.open[openKey{c.Key, w.ID}]; ok {
			r.enter(h, o, at)
		}
		h.Unlock()
	}
}

func (r *Record) enter(h history, o openWrite, at int64) {
	delete(h.open, openKey{h.key, o.ID})
	if at <= o.floor {
		r.wrong(h.key, "write %d committed at %d, in the past: the key was already known up to %d", o.ID, at, o.floor)
	}
	if o.deletes {
		h.deletions[deletion{h.key, at}] = o.ID
	}
	r.insert(h, o.version(at))
}

// close enters the open write that got shows, if there is one, and returns it.
func (r *Record) close(h history, got Version) *Write {
	if len(h.open) == 0 || !got.Exists() && got.Tag != BadDeploy {
		return nil
	}
	o, ok := h.open[openKey{h.key, got.Write}]
	if !got.Exists() { // a deletion does not name its write
		for key, other := range h.open {
			if key.key == h.key && other.deletes {
				o, ok = other, true
			}
		}
	}
	if !ok || o.version(got.At) != got {
		return nil
	}
	o.at.CompareAndSwap(0, got.At)
	r.enter(h, o, got.At)
	return o.Write
}

// enterDeletions enters a key's open deletions that are known to have committed by some time. A scan shows one only by leaving the
// key out, and may be judged while the write has been entered under its first keys alone.
func (r *Record) enterDeletions(h history, upTo int64) {
	for key, o := range h.open {
		if at := o.at.Load(); key.key == h.key && o.deletes && at != 0 && at <= upTo {
			r.enter(h, o, at)
		}
	}
}

// AmbiguousKey is a key with writes of unknown outcome. None of them is at or below Since.
type AmbiguousKey struct {
	Key   dataset.Key
	Since int64

	writes []dataset.WriteID
}

// Pending returns a function that reports whether the writes now in flight to some keys have ended.
func (r *Record) Pending(in func(dataset.Key) bool) (ended func() bool) {
	var writes []*Write
	r.eachOpen(func(k dataset.Key, o openWrite) {
		if in(k) {
			writes = append(writes, o.Write)
		}
	})
	return func() bool {
		writes = slices.DeleteFunc(writes, func(w *Write) bool { return w.ended.Load() })
		return len(writes) == 0
	}
}

// AmbiguousKeys returns those of some keys whose history up to a timestamp depends on an unknown outcome.
func (r *Record) AmbiguousKeys(in func(dataset.Key) bool, upTo int64) []*AmbiguousKey {
	var ambiguities []*AmbiguousKey
	byKey := map[dataset.Key]*AmbiguousKey{}
	r.eachOpen(func(k dataset.Key, o openWrite) {
		if !in(k) || !o.ended.Load() || o.floor >= upTo {
			return
		}
		d := byKey[k]
		if d == nil {
			d = &AmbiguousKey{Key: k, Since: o.floor}
			byKey[k], ambiguities = d, append(ambiguities, d)
		}
		d.Since, d.writes = min(d.Since, o.floor), append(d.writes, o.ID)
	})
	return ambiguities
}

// Settle takes the store's word on which of a doubt's writes happened: shown is the key's history
// above Since, up to at. Either outcome is right, if no other answer, earlier or later, contradicts it.
func (r *Record) Settle(d *AmbiguousKey, at int64, shown []Version) {
	for _, v := range shown {
		h := r.lock(d.Key)
		w := r.close(h, v)
		h.Unlock()
		if w != nil {
			r.commit(w, v.At)
		}
	}
	h := r.lock(d.Key)
	defer h.Unlock()
	for _, id := range d.writes {
		if o, ok := h.open[openKey{d.Key, id}]; ok {
			o.floor = max(o.floor, at)
			h.open[openKey{d.Key, id}] = o
		}
	}
}

func (r *Record) eachOpen(f func(dataset.Key, openWrite)) {
	for i := range r.shards {
		s := &r.shards[i]
		s.Lock()
		for key, o := range s.open {
			f(key.key, o)
		}
		s.Unlock()
	}
}
