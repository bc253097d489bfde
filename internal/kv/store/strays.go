package store

import (
	"maps"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// strays is what the store keeps about ranges that it hears of and has no replica of.
type strays struct {
	// missing is when each range was last told so.
	missing map[uint64]time.Duration
	// changes is for the logs of halves whose splits have yet to be applied again.
	changes map[uint64]*consensus.LoggedChanges
}

// answerStray answers a message for a range that has no replica here.
func (s *Store) answerStray(from *lease.Peer, m *pb.RangeMessage) {
	st, tombstone := &s.strays, s.loop.replicas.tombstones[m.Range]
	if st.missing == nil {
		st.missing, st.changes = map[uint64]time.Duration{}, map[uint64]*consensus.LoggedChanges{}
	}
	if m.Kind == pb.RangeMessage_RESYNC {
		log := s.log.Find(m.Range)
		if log != nil && st.changes[m.Range] == nil {
			st.changes[m.Range] = &consensus.LoggedChanges{}
		}
		s.send(outgoingOf(consensus.AnswerResync(from, m, log, st.changes[m.Range], tombstone)))
		return
	}
	reply := consensus.Missing(m)
	if reply == nil {
		return
	}
	if tombstone != nil {
		reply.Descriptors = []*pb.Range{tombstone} // which may show the sender that it has been removed too
	} else if reply.Kind == pb.RangeMessage_MISSING {
		st.missing[m.Range] = s.now()
	}
	s.send(outgoingOf(reply))
}

// forgetStrays drops what is known of ranges that have arrived, or are no longer spoken of.
func (s *Store) forgetStrays() {
	maps.DeleteFunc(s.strays.missing, func(_ uint64, at time.Duration) bool { return s.now()-at >= missingFor })
	maps.DeleteFunc(s.strays.changes, func(id uint64, _ *consensus.LoggedChanges) bool {
		return s.loop.replicas.byID[id] != nil || s.log.Find(id) == nil
	})
}
