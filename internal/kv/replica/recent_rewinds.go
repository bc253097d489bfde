package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// A try that was sent before a rewind of its keys is refused. Its sender may be the very program whose damage was
// repaired, and have been stopped since. One that is still there sends it again.
//
// A leader refuses whatever was sent before its term, so only the node's memory need list the rewinds. Knowing their
// keys matters: if any rewind in a range refused every try, a few hundred a second would let none through.

// maxRecentRewinds is a few seconds of the most rewinds that a cluster can make.
const maxRecentRewinds = 2048

// recentRewinds are those of the ranges that a node leads, in the order in which it heard of them.
type recentRewinds struct {
	list []recentRewind
	// forgotten is at or above every rewind that has left the list.
	forgotten int64
	// respites are for the writes that rewinds have kept sending back, oldest first.
	respites []respite
}

// respite keeps new rewinds off some keys for a while. Back to back, they would refuse every try of a write.
//
// The older goes first: a rewind that was asked for before the write began is not kept off. Otherwise each rewind in a queue
// would wait out the respites that the one before had caused, and the queue would drain at less than one a second.
type respite struct {
	keys []*pb.Span
	// age is when the write began.
	age, until int64
}

const (
	// A write gets a respite once it has been tried for starvedAfter. respiteLength outlasts the longest pause between two tries.
	starvedAfter  = int64(time.Second / time.Microsecond)
	respiteLength = starvedAfter
	maxRespites   = 64
)

// sentBack notes that a try has been refused for a rewind.
func (rs *recentRewinds) sentBack(t *pb.Txn, now int64) {
	if t.Age == 0 || now-t.Age < starvedAfter {
		return
	}
	if len(rs.respites) == maxRespites {
		rs.respites = slices.Delete(rs.respites, 0, 1)
	}
	rs.respites = append(rs.respites, respite{[]*pb.Span{keys.Hull(keys.OfTxn(t)).CloneVT()}, t.Age, now + respiteLength})
}

// checkRespite refuses to arm a rewind of keys on which an older write has a respite.
func (rs *recentRewinds) checkRespite(p *pb.Probe, now int64) error {
	rs.respites = slices.DeleteFunc(rs.respites, func(r respite) bool { return r.until <= now })
	if slices.ContainsFunc(rs.respites, func(r respite) bool { return r.age <= cmp.Or(p.Requested, now) && keys.Meet(r.keys, p.Spans) }) {
		return pb.Errorf(pb.Code_CONFLICT, "writes that earlier rewinds sent back go first")
	}
	return nil
}

type recentRewind struct {
	job uint64
	at  int64
	// heard is at or above at, and never falls along the list.
	heard int64
	// hull and sketch outline its keys on this node.
	hull *pb.Span
	concurrency.Sketch
}

// note adds one range's part of a rewind. The parts of a wide one come in a run, and share an entry.
func (rs *recentRewinds) note(job uint64, at int64, spans []*pb.Span, now int64) {
	hull, outline := keys.Hull(spans), concurrency.SketchOf(spans)
	if n := len(rs.list); n > 0 && rs.list[n-1].job == job && rs.list[n-1].at == at {
		last := &rs.list[n-1]
		if last.Sketch = last.Join(outline); bytes.Compare(hull.Start, last.hull.Start) < 0 {
			last.hull.Start = bytes.Clone(hull.Start)
		}
		if !keys.Encloses(last.hull, hull) {
			last.hull.End = append(last.hull.End[:0], hull.End...)
		}
		return
	}
	for len(rs.list) > 0 && (len(rs.list) >= maxRecentRewinds || rs.list[0].heard < now-memory) {
		rs.forgotten, rs.list[0], rs.list = rs.list[0].heard, recentRewind{}, rs.list[1:]
	}
	rs.list = append(rs.list, recentRewind{job, at, max(at, now), hull.CloneVT(), outline})
}

// after reports whether a rewind of a try's keys may have come after it was sent.
func (rs *recentRewinds) after(t *pb.Txn) bool {
	var spans []*pb.Span
	var outline concurrency.Sketch
	for _, r := range slices.Backward(rs.list) {
		if r.heard <= t.Sent {
			return false
		}
		if spans == nil {
			spans = keys.OfTxn(t)
			outline = concurrency.SketchOf(spans)
		}
		if r.at > t.Sent && r.MayMeet(outline) && keys.Meet([]*pb.Span{r.hull}, spans) {
			return true
		}
	}
	return t.Sent < rs.forgotten
}

// checkSinceRewind refuses a try that may have been sent before a rewind of its keys.
func (r *Replica) checkSinceRewind(t *pb.Txn) error {
	switch {
	case t.Sent < r.lead.began:
	case r.desc.Id != pb.MetaRange && r.env.rewinds.after(t):
		r.env.rewinds.sentBack(t, r.env.Clock.Now())
	default:
		return nil
	}
	return pb.Errorf(pb.Code_STALE, "the write was sent before a rewind or an election in range %d", r.desc.Id)
}
