package store

import (
	"slices"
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
}

// releaseProposals decides whether this turn proposes what has gathered.
func (l *loop) releaseProposals() {
	b, beat := &l.batching, l.runner.Beat()
	batch := int64(beat / proposeEvery)
	if l.shared.Gather = beat != 0 && batch == b.batch; l.shared.Gather {
		return
	}
	if b.batch = batch; beat != 0 {
		since := time.Duration(l.cfg.Clock.Physical())*time.Microsecond - beat
		b.syncAt = l.now() + syncAfter - max(0, since)
	}
	for _, s := range l.stripes {
		s.gathering.each(func(r *replica.Replica) bool {
			s.ready.add(r)
			return false
		})
	}
}

// sealUnlessEarly leaves the log open for the neighbours' entries of the same batch.
func (l *loop) sealUnlessEarly() {
	if l.now() >= l.batching.syncAt {
		l.seal()
	}
}

// batchingDue returns when a turn must next come, whether or not a beat brings one.
func (l *loop) batchingDue() time.Duration {
	switch {
	case l.syncWaiters.unsealed > 0 || slices.ContainsFunc(l.stripes, func(s *stripe) bool { return s.syncWaiters.unsealed > 0 }):
		return l.batching.syncAt
	case slices.ContainsFunc(l.stripes, func(s *stripe) bool { return len(s.gathering.replicas) > 0 }):
		return l.now() + sched.BeatEvery
	default:
		return sched.Forever
	}
}
