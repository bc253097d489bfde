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
func (s *Store) sendConfirmed() {
	earliest := s.env.SendConfirmed()
	s.pings.out = earliest != 0 && earliest <= s.pings.turn
}

// sendPings starts a round, if one is due.
func (s *Store) sendPings() {
	p := &s.pings
	if !s.env.Confirming() || p.out && s.now() < p.sent+pingGap {
		return
	}
	if p.out {
		s.sendConfirmed() // no packet may come to show that a leader has stood down
	}
	*p = pings{turn: s.env.Leases.Turn(), sent: s.now(), out: true, recent: true}
	s.env.AskForEchoes(s.ping)
}

func (s *Store) ping(p *lease.Peer) {
	s.env.Leases.Ping(p)
	s.packetFor(s.neighbour(p.Node))
}

// timeEchoes makes this turn's heartbeats pings, if answers have needed any since the last. A neighbour
// that was once slow would otherwise never be asked again.
func (s *Store) timeEchoes() {
	if s.pings.recent {
		s.pings.recent = false
		for _, n := range s.neighbours.addressed {
			s.env.Leases.Ping(n.Peer)
		}
	}
}

// pingsDue returns when sendPings may next have work.
func (s *Store) pingsDue() time.Duration {
	switch {
	case !s.env.Confirming():
		return sched.Forever
	case s.loop.Beat() != 0: // the next beat comes sooner than this, so the timer is set only once for each
		return s.now() + sched.BeatEvery
	default:
		return s.pings.sent + pingGap
	}
}
