package announce

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A silent node's clock is presumed to have run on like this one's, but to have made none of its leaps: to the time of a
// node that was cut off with a fast clock, or of one that has restarted. The leaps count from the last time that all nodes
// but one shared. The nodes pass that time on, so that a new hub has it too.

const (
	// A silent clock may also be behind by what it was at its last answer, leastMargin, and one part in driftShare of the time since then.
	// That is twice what two quartz clocks drift apart. longestMargin bounds what the last two cost a write.
	leastMargin   = hlc.Leap * time.Microsecond
	longestMargin = 100 * time.Millisecond
	driftShare    = 5000
	// longestLeap bounds what the leaps cost it.
	longestLeap = time.Second
	// settleEvery is how often a node looks for leaps that no write has announced.
	settleEvery = time.Second
)

// leaps returns this node's.
func (a *Announcer) leaps() *pb.Leaps {
	l := &pb.Leaps{Shared: a.shared, Physical: a.cfg.Clock.Read()}
	l.By, l.Whole = a.cfg.Clock.Leapt(a.shared)
	return l
}

// leapt returns how far the time has leapt for this node and the peers that answer. It takes the middle one, and of
// two the higher, since one may have been the cause of the others' leap, or have made its own after a pause.
func (a *Announcer) leapt(now time.Duration, peers []*peer) time.Duration {
	all := []*pb.Leaps{a.leaps()}
	for _, p := range peers {
		if p.leaps != nil && p.leaps.Shared == a.shared && !p.silent(now, a.own.patience) {
			all = append(all, p.leaps)
		}
	}
	if slices.ContainsFunc(all, (*pb.Leaps).GetWhole) {
		all = slices.DeleteFunc(all, func(l *pb.Leaps) bool { return !l.Whole })
	}
	slices.SortFunc(all, func(x, y *pb.Leaps) int { return cmp.Compare(x.By, y.By) })
	return min(time.Duration(all[len(all)/2].By)*time.Microsecond, longestLeap)
}

// margin returns how far the silent clocks may be behind physical time, beyond what they were when they last answered.
func (a *Announcer) margin(now time.Duration, physical int64, peers []*peer) time.Duration {
	apart := now - a.started
	if a.shared != 0 {
		apart = time.Duration(physical-a.shared) * time.Microsecond
	}
	return a.leapt(now, peers) + min(leastMargin+apart/driftShare, longestMargin)
}

// settleLeaps sees to it that a leap which every node has made costs no write when two fall silent later.
// One round shows that they have made it, and the next tells them so.
func (a *Announcer) settleLeaps(ctx context.Context) {
	for rounds := 0; sched.Sleep(ctx, a.cfg.Runtime, settleEvery); rounds = max(rounds-1, 0) {
		a.mu.Lock()
		if a.leaps().By > 0 {
			rounds = 2
		}
		a.mu.Unlock()
		if _, tells := a.place(); tells && rounds > 0 && a.cfg.InForce() {
			a.await(&a.own, waiter{a.cfg.Clock.Read(), func(int64, error) {}})
		}
	}
}
