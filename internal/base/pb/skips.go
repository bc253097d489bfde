package pb

import "time"

// Freezes and named pins expire by cluster time, which can leap, as in a step or after a stop of every node. So they age only
// while the meta range's leader keeps ticking. Whatever comes over TickGrace after a tick, and before the next, is skipped.
// Each holds the total that had been skipped when its expiry was set, and lasts longer by what has been skipped since.

// TickGrace is in microseconds. It outlasts a failover of the meta range and the reports that follow, and so no release may change it.
const TickGrace = int64(10 * time.Second / time.Microsecond)

// ExpiresAfter returns a freeze's expiry once so much has been skipped in all.
func (f *Freeze) ExpiresAfter(skipped int64) int64 {
	if f.Skipped == nil {
		return f.Expires
	}
	return f.Expires + max(0, skipped-*f.Skipped)
}

// Prolong gives a freeze the expiry of another copy, if that is later.
func (f *Freeze) Prolong(other *Freeze) {
	if other.Expires > f.Expires {
		f.Expires, f.Skipped = other.Expires, other.Skipped
	}
}

// Part returns what the ranges of some of a freeze's keys log of it.
func (f *Freeze) Part(spans []*Span) *Freeze {
	return &Freeze{Name: f.Name, Added: f.Added, Spans: spans, Filter: f.Filter, Expires: f.Expires, Skipped: f.Skipped, Released: f.Released}
}
