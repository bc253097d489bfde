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
// same packets as the turn's entries, unless the turn has many requests. It then goes first, and is out while they are served.

const (
	// pingGap is how long a round of pings holds up the next, if its echoes have not all come back.
	pingGap = time.Millisecond
	// A turn pings first if it has so many requests for each neighbour. Nearly every such ping is then needed, and many share its packet.
	earlyPingAt = 4
)

type pings struct {
	// turn and sent are those of the last round, and out says that some answer still waits for it.
	turn uint64
	sent time.Duration
	out  bool
	// recent has the neighbours that answers have needed since the last heartbeat.
	recent []*lease.Peer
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

// pingEarly pings the neighbours that the turn's answers are likely to need, and sends the echoes that are owed.
// Its requests have all arrived by now, which is all that a ping must follow.
func (l *loop) pingEarly() {
	requests, recent := 0, l.pings.recent
	for _, s := range l.stripes {
		requests += len(s.mail.requests)
	}
	if len(recent) == 0 || requests < earlyPingAt*len(recent) {
		return
	}
	for _, p := range recent {
		l.node.ping(p)
	}
	l.node.flushPackets()
	l.runner.Flush()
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
	if recent := &s.loop.pings.recent; !slices.Contains(*recent, p) {
		*recent = append(*recent, p)
	}
	s.leases.Ping(p)
	s.packetFor(s.neighbour(p.Node))
}

// timeEchoes makes this turn's heartbeats pings, if answers have needed any since the last. A neighbour
// that was once slow would otherwise never be asked again.
func (s *Store) timeEchoes() {
	if p := &s.loop.pings; len(p.recent) > 0 {
		p.recent = emptied(p.recent)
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
