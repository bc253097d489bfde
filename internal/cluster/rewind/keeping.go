package rewind

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A named pin keeps what its keys still have from the earliest time that any rewind, from the pin's time on, went back to.
// A new pin is given that KeepsFrom as it is stored. A pass gives it to the others. A coordinator starts one for its rewind, and
// the meta leader does for what both have missed: a pin added as a rewind starts, one from release 0.2.0, or a pass that failed.

const (
	keepPatience = time.Minute
	// The leader starts a pass when the named pins change, and again after pauses that grow from the first of these to the second.
	firstKeepPause, lastKeepPause = 2 * time.Second, 10 * time.Minute
)

// keeping is a node's part in those passes.
type keeping struct {
	// wanted counts the calls of startKeeping that no pass has served yet.
	wanted atomic.Int64
	// The rest is under Jobs.mu. pins are those of the leader's last pass, and due is the monotonic time of its next.
	pins       []*pb.Pin
	due, pause time.Duration
}

func mayKeep(pin *pb.Pin) bool {
	return keys.PinKind(pin.Name) == keys.NamedPin
}

func (j *Jobs) keepingPins() []*pb.Pin {
	policy := j.cfg.Policy()
	return slices.DeleteFunc(slices.Clone(policy.GetPins()), func(pin *pb.Pin) bool { return !mayKeep(pin) })
}

// keepFor starts a pass if some pin may keep too little for a job.
func (j *Jobs) keepFor(job *pb.Job) {
	if slices.ContainsFunc(j.keepingPins(), func(pin *pb.Pin) bool { return job.Undoes != 0 || job.To < keys.KeptFrom(pin) }) {
		j.startKeeping()
	}
}

// keepIfDue starts the leader's passes.
func (j *Jobs) keepIfDue() {
	pins, now, k := j.keepingPins(), j.rt.Mono(), &j.keeping
	j.mu.Lock()
	if !slices.EqualFunc(pins, k.pins, func(a, b *pb.Pin) bool { return a.Name == b.Name && a.At == b.At }) {
		k.due, k.pause = now, firstKeepPause
	}
	due := len(pins) > 0 && now >= k.due
	if k.pins = pins; due {
		k.due, k.pause = now+k.pause, min(4*k.pause, lastKeepPause)
	}
	j.mu.Unlock()
	if due {
		j.startKeeping()
	}
}

// startKeeping has a pass begin after any that is under way. Nothing waits for it.
func (j *Jobs) startKeeping() {
	if j.keeping.wanted.Add(1) > 1 {
		return
	}
	j.runner.Spawn(func() {
		for n := int64(1); n > 0; n = j.keeping.wanted.Add(-n) {
			ctx, cancel := j.rt.WithTimeout(j.ctx, keepPatience)
			if err := j.keep(ctx, j.keepingPins()); err != nil && j.ctx.Err() == nil {
				j.cfg.Logger.Warn("pins may not yet keep all that an undo needs", "error", err)
			}
			cancel()
		}
	})
}

func (j *Jobs) keep(ctx context.Context, pins []*pb.Pin) error {
	if len(pins) == 0 {
		return nil
	}
	slices.SortStableFunc(pins, func(a, b *pb.Pin) int { return cmp.Compare(a.At, b.At) })
	from := make([]int64, len(pins))
	for i, pin := range pins {
		from[i] = keys.KeptFrom(pin)
	}
	err := j.eachUndoable(ctx, pins[0].At, func(job *pb.Job, last int64, _ bool) {
		for i := 0; i < len(pins) && pins[i].At <= last; i++ {
			from[i] = min(from[i], job.To)
		}
	})
	for i, pin := range pins {
		if err == nil && from[i] < keys.KeptFrom(pin) {
			err = j.cfg.Meta.KeepUnderPin(ctx, pin, from[i])
		}
	}
	return err
}
