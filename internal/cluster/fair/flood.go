package fair

import "time"

// A service that the node keeps up with has its requests answered promptly, however many they are. Only a stall piles them up, and
// that pile soon goes. A flood's callers send again as they are answered, so their pile stays. Holding a user back halves the node's
// rate, so it is done only for a pile that stays.

const (
	// A user's requests are piled up if they spend this long at the node on average, and would fill the smallest window.
	piledFrom = 10 * time.Millisecond
	// A user earns grace for one part in graceShare of the time in which they are not, up to mostGrace, and spends it while they are.
	// So a new job is held back at once, and no user can slow the others for more than a fifth of the time.
	graceShare, mostGrace = 4, 2 * time.Second
	// A flood's callers pile up at whichever node is slowest just then, so it still counts as one for a while after they have left.
	floodLingers = 2 * time.Second
)

// pile tells a flood from a busy service.
type pile struct {
	// started counts the requests let through since the last review, and pace is how many that has lately been in a second.
	started int
	pace    float64
	grace   time.Duration
	// stays says that the user floods the node, and lingers how much longer it will count as doing so.
	stays   bool
	lingers time.Duration
}

// review is given the time since the last, the user's demand, and the smallest window.
func (p *pile) review(elapsed time.Duration, demand float64, least int) {
	p.pace += (float64(p.started)/elapsed.Seconds() - p.pace) / demandMemory
	piled := demand >= max(float64(least), p.pace*piledFrom.Seconds())
	if piled {
		if p.grace = max(p.grace-elapsed, 0); p.grace == 0 {
			p.lingers = floodLingers
		}
	} else if p.lingers = max(p.lingers-elapsed, 0); p.started > 0 {
		// Even one that still counts as a flood earns grace. Without any, each brief stall would make it a flood afresh.
		p.grace = min(p.grace+min(elapsed, 2*reviewEvery)/graceShare, mostGrace)
	}
	p.started, p.stays = 0, p.lingers > 0
}
