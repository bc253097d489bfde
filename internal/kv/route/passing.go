package route

import (
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A call that is passed on (links.go) costs the nodes up to three times the packets, which a busy cluster may have no room for.
// And a new client has a backlog, from while it looked for its first routes. So such calls share a window, which starts small and
// doubles in each round trip that shows no queue, as TCP's does. Once they are slow, most wait for their own connections instead.

const (
	// The window opens at firstPasses. It grows with each answer that takes at most queueSign more than two of the quickest.
	firstPasses, queueSign = 16, 10 * time.Millisecond
	// A node is also greeted if a call that is passed on to it has had no answer for passPatience, but only one each suspectEvery.
	passPatience, suspectEvery = 100 * time.Millisecond, time.Second
	// A round trip later that call is slow. For slowSpell, calls beyond slowPasses then wait for up to longestLinkWait.
	slowSpell, slowPasses, longestLinkWait = time.Second, 8, 3 * time.Second
)

// tryPassed has via pass a try on to a node. Like tryInTurn, it may return nil with nothing sent.
func (c *call) tryPassed(node uint32, via target, timeout time.Duration, outdated func() bool) *pb.Response {
	r, window := c.r, &c.r.links.window
	if c.awaitLink(node) {
		return nil
	}
	p, timeout, refusal := c.awaitPlace(window, c.isUrgent() || c.awaitedLink, timeout, outdated, errCongested)
	if timeout == 0 {
		return refusal
	}
	if c.mustAwaitLink() {
		window.leave(p, nil)
		return nil
	}
	sent := r.rt.Mono()
	resp := c.tryVia(target{node: node}, via, timeout)
	if took := r.rt.Mono() - sent; lostTouch(resp, true) {
		c.passingFailed(via, resp)
	} else if resp.Error == nil && took <= queueSign+2*r.congestion.quickest.with(took) && window.full() {
		window.setLimit(math.Float64frombits(window.limit.Load()) + 1)
	}
	window.leave(p, nil)
	return resp
}

// mustAwaitLink reports whether passing on is slow, and has calls enough. A call waits for a connection only once.
func (c *call) mustAwaitLink() bool {
	ls := &c.r.links
	return !c.awaitedLink && ls.passing.Load() >= slowPasses && int64(c.r.rt.Mono()) < ls.slowUntil.Load()
}

// awaitLink waits for a node to be greeted if the call must, and reports whether it has waited.
// The call keeps half of its time for being passed on after all.
func (c *call) awaitLink(node uint32) bool {
	r := c.r
	if !c.mustAwaitLink() {
		return false
	}
	c.bound()
	ended := r.rt.NewSignal()
	r.greetSoon(node, ended)
	ended.Wait(c.ctx, min(r.rt.Remaining(c.ctx)/2, longestLinkWait))
	c.awaitedLink = true
	return true
}

// awaitPassed is await for a try that another node passes on. If its node has died, the router must find that out for itself,
// which takes as long as it takes the other node. So it starts early.
func (c *call) awaitPassed(node uint32, answer sched.Signal) bool {
	r := c.r
	r.links.passing.Add(1)
	defer r.links.passing.Add(-1)
	if answer.Wait(c.ctx, passPatience) {
		return true
	}
	if now, next := r.rt.Mono(), r.links.nextSuspect.Load(); int64(now) >= next && r.links.nextSuspect.CompareAndSwap(next, int64(now+suspectEvery)) {
		r.greetNow(node, 0)
	}
	if quickest := time.Duration(r.congestion.quickest.least.Load()); quickest != 0 { // or the client may only be far away
		if answer.Wait(c.ctx, min(quickest, farthest)) {
			return true
		}
		r.links.slowUntil.Store(int64(r.rt.Mono() + slowSpell))
	}
	return answer.Wait(c.ctx, sched.Forever)
}

// passingFailed follows a try that was to be passed on, and may not have reached its node.
func (c *call) passingFailed(via target, resp *pb.Response) {
	if c.sameNode, c.passes = true, c.passes+1; resp.Clock != 0 { // via has answered, so it is no use to ask another
		c.passes = maxPasses
	} else {
		c.r.forget(via.node)
	}
}
