package mvcc

import (
	"bytes"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/pb"
)

// Version names one logical version of a History's key. The zero Version is "never written".
type Version struct {
	At int64
	// source is the timestamp of the stored version that has its value, or 0 if there is none.
	source int64
	// marker is one more than the index of the marker that makes it, or 0 if it is stored.
	marker int
}

// History reads the logical versions of one key at a time. After a failure it finds no versions,
// and its owner reports the error.
type History struct {
	stored
	view *View
	// oldestTo is the lowest To of any marker. A key last written at or below it is not rewound.
	oldestTo int64
	memos    []memo // one for each marker
	serial   uint64 // of the present key
	loaded   Stored
}

// memo is what is known of one marker and one key.
type memo struct {
	serial   uint64 // of that key
	covers   bool
	resolved bool
	version  Version // the key's logical version as of the marker's timestamp
	tag      string  // the marker's, whatever the key
}

func (h *History) init(it *pebble.Iterator, view *View) {
	h.it, h.view, h.oldestTo = it, view, math.MaxInt64
	h.memos = make([]memo, len(view.Markers))
	for _, m := range view.Markers {
		h.oldestTo = min(h.oldestTo, m.To)
	}
}

// Key returns the present key. It is valid until the history moves to another.
func (h *History) Key() []byte { return nameOf(h.prefix) }

// AsOf returns the newest logical version at or below ts.
func (h *History) AsOf(ts int64) Version {
	at := h.find(ts)
	if at > h.oldestTo {
		// Markers that cover one key are listed in timestamp order.
		for i := len(h.memos) - 1; i >= 0; i-- {
			if m := h.view.Markers[i]; at < m.At && m.At <= ts && h.covered(i) {
				return h.asOfMarker(i)
			}
		}
	}
	return Version{At: at, source: at}
}

// Before returns the logical version that v replaced.
func (h *History) Before(v Version) Version { return h.AsOf(v.At - 1) }

func (h *History) covered(i int) bool {
	memo := &h.memos[i]
	if memo.serial != h.serial {
		memo.serial, memo.resolved = h.serial, false
		memo.covers = keys.Has(h.view.Markers[i].Spans, h.Key())
	}
	return memo.covers
}

// asOfMarker returns the logical version as of marker i, which covers the key and is not stored for it.
// Without the memo, a stack of undos would take exponential time.
func (h *History) asOfMarker(i int) Version {
	memo, m := &h.memos[i], h.view.Markers[i]
	if !memo.resolved {
		memo.version, memo.resolved = h.AsOf(m.At-1), true
		if target := h.target(memo.version, m); target != memo.version {
			memo.version = Version{At: m.At, source: target.source, marker: i + 1}
		}
	}
	return memo.version
}

// target returns the version that a marker goes back to from v: v itself, if it leaves the key alone.
func (h *History) target(v Version, m *pb.Marker) Version {
	if v.At > m.To && m.OnlyTag == "" {
		return h.AsOf(m.To)
	}
	for v.At > m.To && h.tag(v) == m.OnlyTag {
		v = h.Before(v)
	}
	return v
}

func (h *History) tag(v Version) string {
	if v.marker == 0 {
		return h.Load(v).Tag
	}
	memo := &h.memos[v.marker-1]
	if memo.tag == "" {
		memo.tag = pb.RewindTag(h.view.Markers[v.marker-1].Job)
	}
	return memo.tag
}

// Load returns what a version holds. The result is valid until the next call on h.
func (h *History) Load(v Version) *Stored {
	if v.source == 0 || h.find(v.source) != v.source || !h.decode() {
		h.loaded = Stored{}
	} else if v.marker == 0 {
		return &h.decoded
	} else {
		h.loaded = Stored{Exists: h.decoded.Exists, Value: h.decoded.Value}
	}
	if v.marker != 0 {
		h.loaded.Tag = h.tag(v)
	}
	return &h.loaded
}

// Copy returns a version as users see it. A deletion at or below the threshold reads as never
// written, because another replica may have collected it.
func (h *History) Copy(v Version) *pb.Version {
	s := h.Load(v)
	if !s.Exists && v.At <= h.view.Threshold {
		return &pb.Version{}
	}
	return &pb.Version{At: v.At, Exists: s.Exists, Tag: s.Tag, Value: append([]byte(nil), s.Value...)}
}

// stored moves an iterator among the stored versions of one key.
type stored struct {
	it     *pebble.Iterator
	prefix []byte
	// The iterator is on the key's version at timestamp at, or past the key if at is 0.
	// The key has no version in (at, clear]. A negative clear means that the position is unknown.
	at, clear int64
	// point is set when the iterator will not go on to other keys, so seeks can use bloom filters.
	point   bool
	decoded Stored
	// decodedAt is the version whose value is in decoded, or 0.
	decodedAt int64
	seekKey   []byte
	// work counts moves of the iterator; a seek counts for seekWork steps.
	work int
	err  error
}

const (
	// maxSteps is how many versions are stepped over before a seek is the better bet.
	maxSteps = 6
	seekWork = 10
)

// find moves to the newest stored version at or below ts, and returns its timestamp or 0.
func (s *stored) find(ts int64) int64 {
	if ts <= 0 || s.err != nil {
		return 0
	}
	if ts <= s.clear {
		for steps := 0; s.at > ts && steps < maxSteps; steps++ {
			s.work++
			s.arrive(s.it.Next(), s.at-1)
		}
		if s.at <= ts {
			return s.at
		}
	}
	s.work += seekWork
	s.seekKey = appendSuffix(append(s.seekKey[:0], s.prefix...), ts)
	if s.point {
		s.arrive(s.it.SeekPrefixGE(s.seekKey), ts)
	} else {
		s.arrive(s.it.SeekGE(s.seekKey), ts)
	}
	return s.at
}

// arrive notes where a move has left the iterator.
func (s *stored) arrive(valid bool, clear int64) {
	s.at, s.clear, s.decodedAt = 0, clear, 0
	if prefix, at := s.position(s.it, valid); bytes.Equal(prefix, s.prefix) {
		s.at = at
	}
}

// position returns the version that an iterator is on, or nil at its end or on failure.
func (s *stored) position(it *pebble.Iterator, valid bool) (prefix []byte, at int64) {
	if !valid {
		s.fail(it.Error())
		return nil, 0
	}
	prefix, at, ok := splitVersion(it.Key())
	if !ok {
		s.fail(errMalformed)
		return nil, 0
	}
	return prefix, at
}

func (s *stored) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// decode reads the value of the version that the iterator is on.
func (s *stored) decode() bool {
	if s.decodedAt == s.at {
		return true
	}
	value, err := s.it.ValueAndErr()
	if err == nil && !s.decoded.decode(value) {
		err = errMalformed
	}
	if err != nil {
		s.fail(err)
		return false
	}
	s.decodedAt = s.at
	s.work += len(value) >> 10
	return true
}

// valueSize returns the stored length of the iterator's value without fetching it.
func valueSize(it *pebble.Iterator) int {
	value := it.LazyValue()
	return value.Len()
}
