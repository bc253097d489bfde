package replica

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A repair asks every range in its spans about one writer, several times over. In a large cluster nearly all of them have
// been written, but few by that writer. So a replica keeps in memory who has written it, and when, and answers
// without opening a reader if that shows the page to be empty.
//
// The summary may say yes too often, and never too seldom. Whatever it cannot put down to a writer counts as everybody's:
// all that came before a restart or a snapshot, span deletes, rewinds, and the writers for which it has no room. It follows
// what the replica has applied, so it is asked only where a read would be served, after any wait for locks and leases.

const (
	// maxWriters bounds a summary, and the search of it that each write makes.
	maxWriters = 24
	// A full summary makes room only by a writer that has been quiet for so long. Tags that never repeat then cost no allocations.
	quietWriter = int64(time.Minute / time.Microsecond)
)

// writers is a replica's summary.
type writers struct {
	list []writer
	// unattributed is the last timestamp of what the list lacks.
	unattributed int64
}

// writer has written only from first to last.
type writer struct {
	first, last int64
	tag, user   string
}

// note adds a write. Transactions across ranges are not applied in the order of their timestamps.
func (s *writers) note(tag, user string, at int64) {
	quietest := 0
	for i := range s.list {
		w := &s.list[i]
		if w.tag == tag && w.user == user {
			w.first, w.last = min(w.first, at), max(w.last, at)
			return
		}
		if w.last < s.list[quietest].last {
			quietest = i
		}
	}
	if len(s.list) == maxWriters {
		if s.list[quietest].last > at-quietWriter {
			s.noteUnattributed(at)
			return
		}
		s.noteUnattributed(s.list[quietest].last)
		s.list = slices.Delete(s.list, quietest, quietest+1)
	}
	s.list = append(s.list, writer{at, at, strings.Clone(tag), strings.Clone(user)}) // they point into a log entry
}

func (s *writers) noteUnattributed(at int64) { s.unattributed = max(s.unattributed, at) }

func (s *writers) clone() writers { return writers{slices.Clone(s.list), s.unattributed} }

// mayChoose reports whether a filter may choose a write after a timestamp. A nil filter chooses every write.
func (s *writers) mayChoose(f *pb.Filter, after int64) bool {
	return s.unattributed > after || slices.ContainsFunc(s.list, func(w writer) bool {
		return w.last > after && f.Matches(w.tag, w.user, max(w.first, after+1))
	})
}

// mayConcern reports whether anything after a timestamp may give a rewind a write to switch. To an undo no write matters, but another rewind does.
// A write that a filter does not choose matters only beside one that it does, unless dependents are discarded.
func (s *writers) mayConcern(rule *pb.Rule, after int64) bool {
	switch {
	case rule.GetUndoes() != 0:
		return s.unattributed > after
	case rule.GetDependents() == pb.Rule_UNDO:
		return s.mayChoose(nil, after)
	}
	return s.mayChoose(rule.GetFilter(), after)
}

// hasNothingFor reports whether a page, whose history has been checked, is sure to be empty.
func (cl *ChangeLog) hasNothingFor(p *pb.Page) bool {
	last, by := cl.r.applied.LastWrite, &cl.writers
	switch q := p.Query.(type) {
	case *pb.Page_Versions: // a change feed asks every range several times a second
		return !q.Versions.GetCopy() && last <= q.Versions.GetFrom()
	case *pb.Page_Activity:
		return q.Activity.GetWidth() > 0 && last <= q.Activity.From
	case *pb.Page_Chosen:
		return q.Chosen.GetHeldAfter() == 0 && !by.mayChoose(q.Chosen.GetFilter(), q.Chosen.GetFrom())
	case *pb.Page_WritesIn:
		return q.WritesIn.GetWhere() == "" && (last <= q.WritesIn.GetAfter() || !q.WritesIn.GetUnchosen() && !by.mayChoose(q.WritesIn.GetFilter(), q.WritesIn.GetAfter()))
	case *pb.Page_Fix:
		if c := q.Fix.GetChanges(); c != nil {
			return !c.All && !c.Values && last <= q.Fix.To
		}
		return q.Fix.GetRule().Selective() && !by.mayChoose(q.Fix.Rule.Filter, q.Fix.To)
	case *pb.Page_Chains:
		return q.Chains != nil && cl.hasNoChains(q.Chains, p.Spans)
	}
	return false
}

func (cl *ChangeLog) hasNoChains(q *pb.ChainsQuery, spans []*pb.Span) bool {
	switch {
	case q.To < cl.r.applied.Threshold && q.Remains: // the page must say what has gone
		return false
	case cl.r.env.Window.Policy.MendedAt() == pb.Unmended: // the record of a span delete may yet arrive
		return false
	case cl.r.applied.LastWrite <= q.Since:
		return true
	case q.Skip > 0:
		return false
	}
	// A replica without an index may have sent a long chain that the rewind does not concern. The planner must then get the rest of it.
	if i, _ := slices.BinarySearchFunc(q.Known, spans[0].Start, bytes.Compare); i < len(q.Known) && keys.Below(q.Known[i], spans[len(spans)-1].End) {
		return false
	}
	return !cl.writers.mayConcern(q.Rule, q.To)
}
