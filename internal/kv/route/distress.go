package route

import "time"

// A client whose calls all wait sends many times its usual packets: probes, lookups, surveys, and searches for relays. If the cause is a
// full network, that keeps it full. The congestion window cannot prevent this among clients that are many and quiet, since none
// of them has more than a call or two in flight. So each of those four has a rate for the whole client, once it has had only
// late answers for longer than a failover takes. One call that any node serves promptly lifts them all. So does any other answer,
// but only if it has met no queue at all. Otherwise the clients would hold the queue at the length that makes answers late.

// distress is a client's lateness at all nodes together, and its rations.
type distress struct {
	late                               lateness
	probes, lookups, surveys, searches probeRation
}

// mayAsk takes a turn from one of those rations, and reports whether there was one.
func (r *Router) mayAsk(ration *probeRation) bool {
	late := r.links.distress.late.proven() - failoverOver
	return late <= 0 || !r.isClient() || ration.take(r.rt.Mono(), late)
}

// noteLookup learns from how long a lookup took to be answered, since a call that lacks its route sends nothing else.
func (r *Router) noteLookup(sent time.Duration) {
	now, g := r.rt.Mono(), &r.congestion
	switch took := now - sent; {
	case !r.isClient(): // a node answers its own
	case took > lateBy+2*g.quickest.with(took):
		r.links.distress.late.observe(now, true)
	case !g.isQueued(took):
		r.links.distress.late.observe(now, false)
	}
}
