// Package record is the drill's own account of what it wrote, and the judge of every answer.
//
// For each key it keeps the versions that were acknowledged, in timestamp order. A version also
// remembers the highest timestamp at which a read saw it:
//
//	write 7          write 9
//	   |----seen---->|  :  |---seen--->
//	  at           until   at
//
// A read at time t is right if it returns the newest version at or below t, and t is not below
// anything known before the read began. A write is right if it lands above everything known before
// it began and outside every stretch that a read has seen. Those rules hold in whichever order the
// answers arrive, so each is judged at once, under one short lock.
//
// A write in flight, or one whose outcome was never learned, stays open: it may or may not have
// happened. The first read to show it fixes its timestamp, and all other answers must then agree.
package record

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
)

// Credit is how far below zero a balance may go.
const Credit = 1000

// shardCount is prime, so that keys at any stride spread over all shards.
const shardCount = 1021

// Version is one state of a key.
type Version struct {
	At    int64
	Write dataset.WriteID
	Tag   Tag
}

// Exists reports whether the version has a value.
func (v Version) Exists() bool { return v.Write != dataset.Absent }

func (v Version) String() string {
	what := fmt.Sprintf("write %d", v.Write)
	switch v.Write {
	case dataset.Absent:
		what = "no value"
	case dataset.Garbled:
		what = "bytes that were never written"
	}
	return fmt.Sprintf("%s (at %d, tag %q)", what, v.At, v.Tag)
}

// entry is a version, and the highest timestamp at which a read saw it.
type entry struct {
	Version
	until int64
}

// slot locates a key's entries in its shard's arena, where they have a power of two of room.
// Neither holds pointers, so the garbage collector skips tens of millions of versions.
type slot struct {
	offset, count uint32
	absentUntil   int64 // entry.until for the time before the first version
}

type shard struct {
	sync.Mutex
	slots     []slot
	arena     []entry
	open      map[openKey]openWrite
	deletions map[deletion]dataset.WriteID
	deferred  []read
	checked   int64
}

// Record is one worker's record. It is safe for concurrent use.
type Record struct {
	// Balances has the answers about balances, whose keys are those of the run Run. They start at 0, with Credit to draw on.
	Balances books.Books
	Run      uint32

	data   *dataset.Set
	shards [shardCount]shard

	lastWrite atomic.Uint32
	issued    atomic.Uint64
	held      atomic.Bool // a rewind may have committed that the record does not show yet

	verdict struct {
		sync.Mutex
		Verdict
	}
}

// New returns the record of a worker that has written nothing.
func New(data *dataset.Set) *Record {
	r := &Record{Run: rand.Uint32(), data: data}
	for i := range r.shards {
		r.shards[i].open, r.shards[i].deletions = map[openKey]openWrite{}, map[deletion]dataset.WriteID{}
	}
	return r
}

// Issue returns the next of the worker's ascending keys.
func (r *Record) Issue() dataset.Key {
	return r.data.Issued(r.data.Worker).Start + dataset.Key(r.issued.Add(1)-1)
}

// history is one key's entries, while its shard is locked.
type history struct {
	*shard
	key  dataset.Key
	slot *slot
}

func (r *Record) lock(k dataset.Key) history {
	index := r.data.Index(k)
	s := &r.shards[index%shardCount]
	s.Lock()
	for len(s.slots) <= index/shardCount {
		s.slots = append(s.slots, slot{})
	}
	return history{s, k, &s.slots[index/shardCount]}
}

func (h history) entries() []entry { return h.arena[h.slot.offset:][:h.slot.count] }

// upTo returns the entries at or below a timestamp.
func (h history) upTo(at int64) []entry {
	all := h.entries()
	if len(all) == 0 || all[len(all)-1].At <= at {
		return all
	}
	return all[:sort.Search(len(all), func(i int) bool { return all[i].At > at })]
}

// last returns the version that a prefix of the entries ends with, and its until.
func (h history) last(entries []entry) (Version, *int64) {
	if len(entries) == 0 {
		return Version{}, &h.slot.absentUntil
	}
	e := &entries[len(entries)-1]
	return e.Version, &e.until
}

// insert adds a version, and objects if that contradicts an earlier answer.
func (r *Record) insert(h history, v Version) {
	before := h.upTo(v.At)
	switch previous, until := h.last(before); {
	case previous.At == v.At:
		r.wrong(h.key, "%v has the timestamp of %v", v, previous)
	case *until >= v.At:
		r.wrong(h.key, "a read at %d returned %v, and missed %v", *until, previous, v)
		*until = v.At - 1
	}
	if n := h.slot.count; n&(n-1) == 0 { // full: move to the end of the arena, with twice the room
		old := h.entries()
		h.slot.offset = uint32(len(h.arena))
		h.arena = append(append(h.arena, old...), make([]entry, max(n, 1))...)
	}
	h.slot.count++
	all := h.entries()
	copy(all[len(before)+1:], all[len(before):])
	all[len(before)] = entry{Version: v}
}

// each calls f for every key of the worker's for which want is true, in key order.
func (r *Record) each(want func(dataset.Key) bool, f func(history)) {
	r.eachFrom(0, 1, want, f)
}

// eachUnordered is each, but goes shard by shard, which misses the processor's caches far less.
func (r *Record) eachUnordered(want func(dataset.Key) bool, f func(history)) {
	for first := range shardCount {
		r.eachFrom(first, shardCount, want, f)
	}
}

func (r *Record) eachFrom(index, step int, want func(dataset.Key) bool, f func(history)) {
	for end := r.data.OwnAccounts()*(1+dataset.Slots) + int(r.issued.Load()); index < end; index += step {
		if k := r.data.Own(index); want(k) {
			h := r.lock(k)
			f(h)
			h.Unlock()
		}
	}
}
