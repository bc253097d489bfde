package store

import (
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Status learns from a range's leader which voters are behind, but leaders of builds before Version3 do not say. Until the
// cluster is at that version, a node that has restarted speaks for itself. It has caught up once each replica has closed
// a time of this life, which takes all that was committed before, and no range has asked for a replica that it lacks.

type catchUp struct {
	// mark is a time of this life, or 0 until the node knows the time.
	mark int64
	// behindAt is when the node was last found behind.
	behindAt time.Duration
	done     bool
}

// catchingUp returns what status is to say of a node that may still lack something, or nil.
func (s *Store) catchingUp() *pb.Problem {
	c := &s.upkeep.catchUp
	if c.done || s.version.Load() >= pb.Version3 {
		return nil
	}
	if c.mark == 0 || s.lacksWritesBefore(c.mark) {
		c.behindAt = s.now()
	}
	if c.mark == 0 && s.cfg.Clock.IsSet() {
		c.mark = s.cfg.Clock.Now()
	}
	if c.done = s.now()-c.behindAt >= missingFor; c.done {
		return nil
	}
	return &pb.Problem{
		Kind: pb.Problem_UNDER_REPLICATED, Node: s.cfg.Node, Message: fmt.Sprintf("node %d has yet to catch up since it started; stop no other node", s.cfg.Node),
	}
}

func (s *Store) lacksWritesBefore(mark int64) bool {
	for _, in := range s.snapshots.incoming {
		if !in.offer.Range.Member(s.cfg.Node).GetLearner() {
			return true
		}
	}
	for r := range s.replicas.all() {
		if at, _ := r.Closed(); at < mark && !r.Range().Member(s.cfg.Node).GetLearner() {
			return true
		}
	}
	return s.awaitsHalves()
}
