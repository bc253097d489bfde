package query

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// doubts refuse a rewind that depends on a span delete which may be on or off. A replica has such a one if it
// was given the record only after other rewinds had passed it.
type doubts struct {
	unsure  []mvcc.SpanDelete
	refusal error
}

// doubtsOf returns those of a page of chains as of a timestamp. The rewinds that cause a doubt can still be listed.
func doubtsOf(all []mvcc.SpanDelete, q *pb.ChainsQuery, at int64) (found doubts) {
	if q.Tally || q.Rule.GetDependents() == pb.Rule_CUT {
		return found
	}
	for _, d := range all {
		if d.UnsureUntil == 0 || at <= d.UnsureUntil {
			continue
		}
		found.unsure = append(found.unsure, d)
		if undone := q.Rule.GetUndoes(); d.Writes[0].At < undone && undone <= d.UnsureUntil {
			found.refuse(d)
		}
	}
	return found
}

// meet reports whether one of them passed over a key that the rewind may change, and then sets the refusal.
func (s *doubts) meet(c *chain.Chain) bool {
	for _, d := range s.unsure {
		if d.Has(c.Key) && slices.ContainsFunc(c.Writes, func(w chain.Write) bool { return w.Counted || w.Role.Open() }) {
			s.refuse(d)
			return true
		}
	}
	return false
}

func (s *doubts) refuse(d mvcc.SpanDelete) {
	s.refusal = pb.Errorf(pb.Code_REFUSED, "%s was deleted at %s, and a split before the upgrade lost track of whether a rewind has taken that back: "+
		"leave those keys, or let the rewind cut transactions and check them in the preview", keys.Format(d.Hull), hlc.Format(d.Writes[0].At))
}
