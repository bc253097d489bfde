package lease

import "time"

// No answer rests on the length of a promise: reads are confirmed by echo, and a lapse moves the clock past the bound.
// The length is how long a silent leader is taken for a stalled one. So a node asks for the shortest while its
// promises are renewed on time, and for longer ones after a near miss, as large values and crowded hosts bring.

const (
	// onTime is the age at which a promise is renewed at the latest, if nothing holds it up. One heartbeat asks, and the next answers.
	onTime = 2 * Interval
	// A renewal that is late lengthens the promises by twice as much. That wears off at one part in fade.
	fade = 100
)

// length returns for how long a promise this node asks the peer.
func (p *Peer) length(now time.Duration) time.Duration {
	return Duration + max(0, p.wary-now)/fade
}

// noteRenewal takes word of a promise that was asked for at sent, before that replaces the one held.
func (p *Peer) noteRenewal(sent, now time.Duration) {
	age := now - time.Duration(p.held.sent)
	if age > Extended+Interval { // no length would have outlasted that, but the link may be a long one
		age = now - sent + Interval
	}
	p.wary = max(p.wary, now+fade*min(2*(age-onTime), Extended-Duration))
}
