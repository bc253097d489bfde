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
func (l *loop) releaseProposals() {
	b, beat := &l.batching, l.runner.Beat()
	batch := int64(beat / proposeEvery)
	if l.env.Gather = beat != 0 && batch == b.batch; l.env.Gather {
		return
	}
	if b.batch = batch; beat != 0 {
		since := time.Duration(l.cfg.Clock.Physical())*time.Microsecond - beat
		b.syncAt = l.now() + syncAfter - max(0, since)
	}
	b.gathering.each(func(r *replica.Replica) bool {
		l.ready.add(r)
		return false
	})
}

// sealUnlessEarly leaves the log open for the neighbours' entries of the same batch.
func (l *loop) sealUnlessEarly() {
	if l.now() >= l.batching.syncAt {
		l.seal()
	}
}

// batchingDue returns when a turn must next come, whether or not a beat brings one.
func (l *loop) batchingDue() time.Duration {
	switch b := &l.batching; {
	case l.syncWaiters.unsealed > 0:
		return b.syncAt
	case len(b.gathering.replicas) > 0:
		return l.now() + sched.BeatEvery
	default:
		return sched.Forever
	}
}
