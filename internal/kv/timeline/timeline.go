// Package timeline measures where the time of a request to a range goes.
package timeline

import "time"

// Stage is something that a request waits for.
type Stage uint8

// The stages, in the order in which a request meets them.
const (
	// Queue is the wait for the store's loop.
	Queue Stage = iota
	// Admission is a write's wait for the budget.
	Admission
	// Conflict is the wait in a range's queue: for locks and other requests, or for a lease.
	Conflict
	// Storage is a read off the loop, with its wait for a worker and for the budget.
	Storage
	// Confirmation is a read's wait for its echo, or a write's for its first round.
	Confirmation
	// Replication is a command's wait to be proposed, synced by a majority and applied.
	Replication
	// Coordination is the commit of a transaction across ranges.
	Coordination
	// Stages is how many there are.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"queue", "admission", "conflict", "storage", "confirmation", "replication", "coordination"}[s]
}

// Timeline says where a request's time has gone. It belongs to whoever has the request.
type Timeline struct {
	Spent [Stages]time.Duration
	stage Stage
	since time.Duration
}

// Enter ends the present stage and begins another, at a moment of monotonic time.
func (t *Timeline) Enter(s Stage, now time.Duration) {
	if t.since != 0 {
		t.Spent[t.stage] += max(now-t.since, 0)
	}
	t.stage, t.since = s, max(now, t.since)
}

// Correct says what the present stage has turned out to be.
func (t *Timeline) Correct(s Stage) { t.stage = s }
