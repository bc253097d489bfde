// Package inflight fits the number of long messages on their way to what the network carries.
package inflight

import "time"

const (
	// target is how long a message should take. The link then stays full, and a retry still fits in a call's time.
	target = 2 * time.Second
	first  = 4
	most   = 1 << 12
)

// Limit is how many messages may be on their way. The zero value is ready.
type Limit struct{ messages int }

// Get returns the limit, which is at least 1.
func (l *Limit) Get() int {
	if l.messages == 0 {
		return first
	}
	return l.messages
}

// Arrived learns from a message that took so long, and that was one of so many on their way when it was sent.
func (l *Limit) Arrived(among int, took time.Duration) {
	fits := int64(among) * int64(target) / int64(max(took, 1))
	l.messages = int(max(1, min(fits, 2*int64(l.Get()), most)))
}
