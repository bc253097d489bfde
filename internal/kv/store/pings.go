package store

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// An answer that rests on a lease waits for an echo, and a ping costs two packets. So pings go in rounds,
// each of which serves every answer that is waiting. A lone read gets a round at once. Reads that arrive
// while a round is out share the next, and so do all that one beat of the loop brings. A round goes in the
// same packets as the turn's entries.

// pingGap is how long a round of pings holds up the next, if its echoes have not all come back.
const pingGap = time.Millisecond

type pings struct {
	// turn and sent are those of the last round, and out says that some answer still waits for it.
	turn uint64
	sent time.Duration
	out  bool
	// recent says that there has been a ping since the last heartbeat.
	recent bool
	// review has the stripes let go the answers that have been confirmed.
	review bool
}

// planReview comes before the stripes run. While a round is overdue they look even without a packet,
// since none may come to show that a leader has stood down.
func (l *loop) planReview(packets bool) {
	p := &l.pings
	p.review = l.shared.Rounds.HearOracle() || packets || p.out && l.now() >= p.sent+pingGap
}

func (l *loop) confirming() bool {
	return slices.ContainsFunc(l.envs, func(e *replica.Env) bool { return e.Order.Confirming() })
}

// sendPings starts a round, if one is due.
func (l *loop) sendPings() {
	p := &l.pings
	if p.review {
		p.out = slices.ContainsFunc(l.working, func(s *stripe) bool { return s.unconfirmed != 0 && s.unconfirmed <= p.turn })
	}
	if !l.confirming() || p.out && l.now() < p.sent+pingGap {
		return
	}
	*p = pings{turn: l.leases.Turn(), sent: l.now(), out: true, recent: p.recent}
	l.shared.Rounds.AskForConfirmations(p.turn, l.node.ping)
}

func (s *Store) ping(p *lease.Peer) {
	s.loop.pings.recent = true
	s.leases.Ping(p)
	s.packetFor(s.neighbour(p.Node))
}

// timeEchoes makes this turn's heartbeats pings, if answers have needed any since the last. A neighbour
// that was once slow would otherwise never be asked again.
func (s *Store) timeEchoes() {
	if s.loop.pings.recent {
		s.loop.pings.recent = false
		for _, n := range s.neighbours.addressed {
			s.leases.Ping(n.Peer)
		}
	}
}

// pingsDue returns when sendPings may next have work.
func (l *loop) pingsDue() time.Duration {
	switch {
	case !l.confirming():
		return sched.Forever
	case l.runner.Beat() != 0: // the next beat comes sooner than this, so the timer is set only once for each
		return l.now() + sched.BeatEvery
	default:
		return l.pings.sent + pingGap
	}
}
