package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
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
	// recent says that there has been a round since the last heartbeat.
	recent bool
}

// sendConfirmed lets go the answers that the turn's packets have confirmed.
func (l *loop) sendConfirmed() {
	earliest := l.env.SendConfirmed()
	l.pings.out = earliest != 0 && earliest <= l.pings.turn
}

// sendPings starts a round, if one is due.
func (l *loop) sendPings() {
	p := &l.pings
	if !l.env.Confirming() || p.out && l.now() < p.sent+pingGap {
		return
	}
	if p.out {
		l.sendConfirmed() // no packet may come to show that a leader has stood down
	}
	*p = pings{turn: l.env.Leases.Turn(), sent: l.now(), out: true, recent: true}
	l.env.AskForEchoes(l.node.ping)
}

func (s *Store) ping(p *lease.Peer) {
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
	case !l.env.Confirming():
		return sched.Forever
	case l.runner.Beat() != 0: // the next beat comes sooner than this, so the timer is set only once for each
		return l.now() + sched.BeatEvery
	default:
		return l.pings.sent + pingGap
	}
}
