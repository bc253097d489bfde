package hlc

import (
	"slices"
	"time"
)

const (
	// Tolerance is how far a wall clock may be from cluster time and still agree with it.
	Tolerance = 5 * time.Second
	// DateError is how far cluster time may be from most wall clocks while dates still name its timestamps.
	DateError = time.Second
	// precision is how closely a majority must fix the time for the other clocks not to be waited for.
	precision = 100 * time.Millisecond
)

// Walls is what a cluster's wall clocks say. Any minority of them may be wrong.
type Walls struct {
	// Ahead has, for each node that answered, how far its wall clock is ahead of physical time.
	Ahead []time.Duration
	// Asked counts the silent nodes too.
	Asked int
	// At is the physical time that they were compared with. A step must count from it, since the clock may have been lifted since.
	At int64
}

// Bounds returns the offsets that a majority of all the clocks is at or above, and at or below.
// ok is false if no majority answered.
func (w Walls) Bounds() (atLeast, atMost time.Duration, ok bool) {
	majority := w.Asked/2 + 1
	if len(w.Ahead) < majority {
		return 0, 0, false
	}
	sorted := slices.Sorted(slices.Values(w.Ahead))
	return sorted[len(sorted)-majority], sorted[majority-1], true
}

// Median returns the middle offset among those that answered, and of two the lower.
func (w Walls) Median() time.Duration {
	return slices.Sorted(slices.Values(w.Ahead))[(len(w.Ahead)-1)/2]
}

// Lag returns how far a majority of the clocks is behind physical time, or 0 if that is within DateError.
// If no majority answered, it goes by all that did.
func (w Walls) Lag() time.Duration {
	if len(w.Ahead) == 0 {
		return 0
	}
	if ahead := slices.Sorted(slices.Values(w.Ahead))[min(w.Asked/2, len(w.Ahead)-1)]; ahead < -DateError {
		return -ahead
	}
	return 0
}

// Agreeing counts the clocks that are within Tolerance of physical time.
func (w Walls) Agreeing() (n int) {
	for _, ahead := range w.Ahead {
		if ahead.Abs() <= Tolerance {
			n++
		}
	}
	return n
}

// Disagree reports whether most of the clocks that answered are further than Tolerance from physical time.
func (w Walls) Disagree() bool { return 2*w.Agreeing() < len(w.Ahead) }

// Confirm reports whether the middle one of all the clocks is within DateError of physical time, whatever the silent ones say.
func (w Walls) Confirm() bool {
	atLeast, atMost, ok := w.Bounds()
	return ok && atLeast >= -DateError && atMost <= DateError
}

// Refute reports whether it is further off, whatever they say.
func (w Walls) Refute() bool {
	atLeast, atMost, _ := w.Bounds()
	return atLeast > DateError || atMost < -DateError
}

// Correction returns how far a running cluster should slew its time: as far as a majority is to one side.
// If that is beyond Tolerance and some clock still agrees with cluster time, then the majority has more
// likely been stepped than all the monotonic clocks have gone wrong, and it is not followed.
func (w Walls) Correction() time.Duration {
	atLeast, atMost, _ := w.Bounds()
	by := max(atLeast, min(atMost, 0))
	if by.Abs() > Tolerance && w.Agreeing() > 0 {
		return 0
	}
	return by
}

// Start returns how far to step physical time when no node knows the time, as after a full stop.
// ok is false if the silent nodes could still change that.
func (w Walls) Start() (by time.Duration, ok bool) {
	atLeast, atMost, ok := w.Bounds()
	return atLeast, ok && (atMost-atLeast <= precision || len(w.Ahead) == w.Asked)
}

// StartAnyway is Start for when the silent nodes have been waited for long enough. The clocks must be within
// Tolerance of each other, since those that are silent could side with any of them. It takes the earliest, since time
// that is behind can be stepped later and time that is ahead cannot. It passes over a minority that is behind what
// the disks have already seen. One clock is enough only for a node that is alone, in that no other has a vote.
func (w Walls) StartAnyway(alone bool) (by time.Duration, ok bool) {
	if len(w.Ahead) < 2 && !alone {
		return 0, false
	}
	credible := slices.DeleteFunc(slices.Clone(w.Ahead), func(ahead time.Duration) bool { return ahead < -Tolerance })
	if 2*len(credible) <= len(w.Ahead) {
		return 0, len(credible) == 0
	}
	return slices.Min(credible), slices.Max(credible)-slices.Min(credible) <= Tolerance
}
