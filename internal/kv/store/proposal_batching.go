package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A packet or a sync costs far more than the writes in it. So while the loop brings its clients' requests on a beat,
// leaders propose at only every third beat, the same ones on every node. The log is synced a little later, once
// the neighbours' entries have come too. A loop without a beat adds no delay.
//
//	beats    ─┬───────────────────┬───────────────────┬───────────────────┬─
//	reads     ping, echo, answer  ping, echo, answer  ping, echo, answer  ping
//	writes    propose  sync  ack, answer                                  propose

const (
	proposeEvery = 3 * sched.BeatEvery
	// syncAfter allows for the neighbours' turns, and for their packets' way.
	syncAfter = 400 * time.Microsecond
)

type proposalBatching struct {
	// batch is the number of the last batch, and syncAt is when the log may be synced after it.
	batch  int64
	syncAt time.Duration
	// gathering have commands for the next batch.
	gathering worklist
}

// releaseProposals decides whether this turn proposes what has gathered.
func (s *Store) releaseProposals() {
	b, beat := &s.batching, s.loop.Beat()
	batch := int64(beat / proposeEvery)
	if s.env.Gather = beat != 0 && batch == b.batch; s.env.Gather {
		return
	}
	if b.batch = batch; beat != 0 {
		since := time.Duration(s.cfg.Clock.Physical())*time.Microsecond - beat
		b.syncAt = s.now() + syncAfter - max(0, since)
	}
	b.gathering.each(func(r *replica.Replica) bool {
		s.ready.add(r)
		return false
	})
}

// sealUnlessEarly leaves the log open for the neighbours' entries of the same batch.
func (s *Store) sealUnlessEarly() {
	if s.now() >= s.batching.syncAt {
		s.seal()
	}
}

// batchingDue returns when a turn must next come, whether or not a beat brings one.
func (s *Store) batchingDue() time.Duration {
	switch b := &s.batching; {
	case s.disk.unsealed > 0:
		return b.syncAt
	case len(b.gathering.replicas) > 0:
		return s.now() + sched.BeatEvery
	default:
		return sched.Forever
	}
}
