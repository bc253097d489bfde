package replica

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Abandoned reports whether the replica is what is left of a range that can never serve again. It is kept, since nothing else has its keys.
func (r *Replica) Abandoned() bool { return r.isAbandoned(r.desc.Span.GetStart()) && !r.group.Led() }

func (r *Replica) isAbandoned(key []byte) bool {
	return r.desc.Id != pb.MetaRange && keys.Has(r.env.Window.Policy.GetAbandoned(), key)
}

// stranded reports whether only an abandoned range knew a lock's outcome. The lock stays: its transaction may have been acknowledged, or refused.
func (r *Replica) stranded(l *lock) bool { return l.Fence == nil && r.isAbandoned(l.Anchor) }

// Stranded returns what status is to say of the keys that are locked for good, or nil if there are none.
func (r *Replica) Stranded() *pb.Problem {
	var locked []*pb.Span
	for _, l := range r.lockTable().All() {
		if r.stranded(l) {
			locked = append(locked, keys.Hull(l.Spans))
		}
	}
	if len(locked) == 0 {
		return nil
	}
	return &pb.Problem{Kind: pb.Problem_RANGE_ABANDONED, Range: r.desc.Id, Node: r.env.Node, Message: fmt.Sprintf(
		"range %d has keys that are locked for good, within %s: only an abandoned range knew the outcome of their transaction, and only `ebb ranges recover` frees them",
		r.desc.Id, keys.Format(keys.Hull(keys.Normalize(locked))))}
}
