package mvcc

import (
	"math"
	"strconv"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Version names one logical version of a History's key. The zero Version is "never written".
type Version struct {
	At int64
	// source is the timestamp of the stored version that has its value, or 0 if there is none.
	source int64
	// marker is one more than the index of the marker that makes it, or 0 if it is stored.
	marker int
	// summed says that its value is number, which no stored version need have.
	summed bool
	number int64
}

// History reads the logical versions of one key at a time. After a failure it finds no versions,
// and its owner reports the error.
type History struct {
	stored
	reader *Reader
	view   *View
	// oldestTo is the lowest To of any marker. A key last written at or below it is not rewound.
	oldestTo int64
	memos    []memo // one for each marker
	serial   uint64 // of the present key
	loaded   Stored
	// The versionCache is kept only for a key that is to be remembered, such as one that has met one of several markers. This is its serial.
	trailing     uint64
	versionCache versionCache
	// replayer is made when a chain is first needed.
	replayer *replayer
	digits   []byte
	// longestChain bounds Chain and Since, unless it is 0.
	longestChain int
	// pauseAt is the work, and pauseSerial the key, at which pause last looked.
	pauseAt     int
	pauseSerial uint64
}

// memo is what is known of one marker and one key.
type memo struct {
	serial   uint64 // of that key
	covers   bool
	resolved bool
	version  Version // the key's logical version as of the marker's timestamp
	// judged says that it is known whether a selective marker switches any write, and what value that gives.
	judged, switched bool
	value            chain.Value

	// These are the marker's, whatever the key.
	tag        string
	exceptions chain.Exceptions
	// rule is the marker's, with the ids of its list. It is set with exceptions.
	rule *pb.Rule
}

func (h *History) init(it iterator, r *Reader) {
	view := &r.view
	h.it, h.reader, h.view, h.oldestTo = it, r, view, math.MaxInt64
	h.memos = make([]memo, len(view.Markers))
	for _, m := range view.Markers {
		h.oldestTo = min(h.oldestTo, m.To)
	}
}

// Key returns the present key. It is valid until the history moves to another.
func (h *History) Key() []byte { return nameOf(h.prefix) }

// Steps counts the work so far, as Walk.Budget does.
func (h *History) Steps() int { return h.work }

// Err returns the failure after which the history finds no versions, if it has had one.
func (h *History) Err() error { return h.err }

// threshold returns the present key's.
func (h *History) threshold() int64 { return h.view.thresholds().OfKey(h.Key()) }

// AsOf returns the newest logical version at or below ts.
func (h *History) AsOf(ts int64) Version {
	at, _ := h.locate(ts)
	if at > h.oldestTo {
		// Markers that cover one key are listed in timestamp order.
		for i := len(h.memos) - 1; i >= 0; i-- {
			if m := h.view.Markers[i]; at < m.At && m.At <= ts && h.covered(i) {
				return h.asOfMarker(i, at, ts)
			}
		}
	}
	return Version{At: at, source: at}
}

// locate returns the timestamp of the newest stored version at or below ts, or 0.
// It moves the iterator there, unless it can return the version's cachedVersion.
func (h *History) locate(ts int64) (int64, *cachedVersion) {
	if h.trailing == h.serial && (ts < h.at || ts > h.clear) && h.err == nil {
		if l := h.versionCache.asOf(ts); l != nil {
			return l.at, l
		}
		h.versionCache.mark(&h.stored)
	}
	return h.find(ts), nil
}

// Before returns the logical version that v replaced.
func (h *History) Before(v Version) Version { return h.AsOf(v.At - 1) }

func (h *History) covered(i int) bool {
	memo := &h.memos[i]
	if memo.serial != h.serial {
		memo.serial, memo.resolved, memo.judged = h.serial, false, false
		m := h.view.Markers[i]
		memo.covers = keys.Has(m.Spans, h.Key()) && (!m.Rule.GetListed() || lists(h.exceptions(i), h.Key()))
	}
	return memo.covers
}

// asOfMarker returns the logical version as of marker i, which covers the key. The key's newest stored version as of
// upTo is at stored, below the marker. Without the memo, a stack of undos would take exponential time.
func (h *History) asOfMarker(i int, stored, upTo int64) Version {
	memo, m := &h.memos[i], h.view.Markers[i]
	if memo.resolved {
		return memo.version
	}
	selective := m.Rule.Selective()
	if len(h.memos) > 1 || selective {
		h.Remember()
	}
	var v Version
	if selective && h.judge(i, stored, upTo) {
		v = h.Holding(memo.value)
		v.At, v.marker = m.At, i+1
	} else if v = h.AsOf(m.At - 1); !selective {
		if target := h.target(v, m); target != v {
			v = target
			v.At, v.marker = m.At, i+1
		}
	}
	memo.version, memo.resolved = v, true
	return v
}

// Holding returns a version that has a value of the key's chain. If adds have made the value, it has no timestamp.
func (h *History) Holding(v chain.Value) Version {
	if v.From == 0 {
		return Version{summed: v.Kind == chain.Number, number: v.Number}
	}
	return h.AsOf(v.From)
}

// target returns the version that a plain marker, or one of format 1, goes back to from v: v itself,
// if it leaves the key alone.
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

// Load returns what a version holds, perhaps without Switched and Premises. The result is valid until the next call on h.
func (h *History) Load(v Version) *Stored {
	switch source := h.source(v); {
	case v.summed:
		h.digits = strconv.AppendInt(h.digits[:0], v.number, 10)
		h.loaded = Stored{Exists: true, Value: h.digits}
	case source == nil:
		h.loaded = Stored{}
	case v.marker == 0:
		return source
	default:
		h.loaded = Stored{Exists: source.Exists, Value: source.Value}
	}
	if v.marker != 0 {
		m := h.view.Markers[v.marker-1]
		if h.loaded.Tag, h.loaded.Format1 = h.tag(v), m.Rule == nil; m.Rule != nil {
			h.loaded.RewoundTo = m.To
		}
	}
	return &h.loaded
}

// source returns the stored version that has v's value, or nil.
func (h *History) source(v Version) *Stored {
	if v.source == 0 {
		return nil
	}
	switch at, cachedVersion := h.locate(v.source); {
	case at != v.source:
	case cachedVersion != nil && cachedVersion.copied:
		return &cachedVersion.Stored
	case h.find(at) == at && h.decode():
		return &h.decoded
	}
	return nil
}

// Copy returns a version as users see it. A deletion at or below the threshold reads as never
// written, because another replica may have collected it.
func (h *History) Copy(v Version) *pb.Version { return h.copyLoaded(v, h.Load(v)) }

func (h *History) copyLoaded(v Version, s *Stored) *pb.Version {
	if s.Collectable() && v.At <= h.threshold() {
		return &pb.Version{}
	}
	copied := s.Version(v.At)
	copied.Value = append([]byte(nil), s.Value...)
	return copied
}
