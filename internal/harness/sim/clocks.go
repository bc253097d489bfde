package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// Wrong wall clocks, and the check that timestamps name the true time in spite of them.

func init() {
	faults = append(faults, []fault{
		{3, "clock step on a minority", (*cluster).stepMinority},
		{1, "clock step on every node", (*cluster).stepAll},
	}...)
}

const (
	// stampError is how far a timestamp may be from the true time when all is well. Wall clocks differ by 40 ms.
	stampError = 100 * time.Millisecond
	// slewLingers is how long after the wall clocks are right again cluster time may still be following them.
	slewLingers = 9 * time.Second
	// startAlone is just under the time after which nodes that start make do with the clocks that they can reach.
	startAlone = 2900 * time.Millisecond
)

// timekeeping is what the faults have done to time.
type timekeeping struct {
	// stepped is the minority whose wall clocks go wrong.
	stepped []*machine
	// ahead and behind are how much further the faults may rightly have moved cluster time.
	ahead, behind time.Duration
	// misled is the true time from which they may have moved it any distance, or 0.
	misled  time.Duration
	freezes int
	// announcesReverts has the hypervisor change the generation id at every revert.
	announcesReverts bool
	// nows are the calls of `ebb now`.
	nows []*check.Instant
	// starting has when each process first said that it did not know the time.
	starting map[*incarnation]time.Duration
	// led has the processes that have spoken as a range's leader.
	led map[*incarnation]bool
	// promised has when one process last told another that it holds its promise.
	promised map[[2]*incarnation]time.Duration
}

func (c *cluster) mislead() { c.misled, c.jumped = cmp.Or(c.misled, c.world.Now()), true }

func (c *cluster) step(m *machine, by time.Duration) (undo func()) {
	m.clock.Offset += by
	return func() { m.clock.Offset -= by }
}

func (c *cluster) stepEach(machines []*machine, by time.Duration) (undo func()) {
	return c.onAll(machines, func(m *machine) func() { return c.step(m, by) })
}

func (c *cluster) stepSize() time.Duration {
	size := pick(c.world, c.world.Between(time.Second, 10*time.Second), 24*time.Hour)
	return pick(c.world, size, -size)
}

// stepMinority steps the largest minority of the wall clocks, the same one for the whole run, which must not move cluster time.
func (c *cluster) stepMinority(*machine) (undo func()) {
	if len(c.stepped) == 0 {
		c.stepped = some(c.world, c.machines, max(1, (len(c.machines)-len(c.leaving)-1)/2))
	}
	return c.stepWalls(c.stepped, c.stepSize())
}

// stepAll steps every wall clock. Half the time, an operator believes them.
func (c *cluster) stepAll(*machine) (undo func()) {
	by := c.stepSize()
	undo = c.stepWalls(c.machines, by)
	if by > 0 && c.world.OneIn(2) {
		c.mislead()
		if c.stepClock(by) == nil {
			c.counts["steps by the operator"]++
		}
	}
	return undo
}

// stepWalls is stepEach, and allows for cluster time slewing towards the clocks if they are not a minority.
func (c *cluster) stepWalls(machines []*machine, by time.Duration) (undo func()) {
	began, back := c.world.Now(), c.stepEach(machines, by)
	return func() {
		if c.mostAreWrong() {
			slewed := (c.world.Now() - began + slewLingers) / hlc.SlewShare
			c.ahead, c.behind = c.ahead+slewed, c.behind+slewed
		}
		back()
	}
}

func (m *machine) wallIsWrong() bool { return (m.clock.Offset - m.clock.Missed).Abs() > stampError }

// mostAreWrong reports whether the wrong wall clocks are no minority of the nodes that are sure to count.
func (c *cluster) mostAreWrong() bool {
	wrong, right := 0, 0
	for _, m := range c.machines {
		if m.wallIsWrong() {
			wrong++
		} else if m.id != 0 && !slices.Contains(c.leaving, m) {
			right++
		}
	}
	return wrong >= right
}

// stepClock is the operator's `ebb clock step`.
func (c *cluster) stepClock(by time.Duration) error {
	ctx, cancel := c.admin.context()
	defer cancel()
	_, err := c.admin.client.StepClock(ctx, by)
	c.logf("sim", "the operator steps cluster time by %v: %v", by, err)
	return err
}

// watchClocks notes the two cases in which nodes that start may believe a wrong clock: most clocks are
// wrong, or a leader has waited in vain for a majority.
func (c *cluster) watchClocks(from, to string, message any) {
	if c.starting == nil {
		c.starting, c.led, c.promised = map[*incarnation]time.Duration{}, map[*incarnation]bool{}, map[[2]*incarnation]time.Duration{}
	}
	switch message := message.(type) {
	case *pb.Packet:
		if slices.ContainsFunc(message.Messages, isAppend) {
			c.led[c.at(from).incarnation] = true
		}
		if sender, receiver := c.at(from), c.at(to); message.GetHeartbeat().GetEpoch() != 0 && receiver != nil {
			c.promised[[2]*incarnation{sender.incarnation, receiver.incarnation}] = c.world.Now()
		}
	case *pb.Response:
		m, asker := c.at(from), c.at(to)
		if reading := message.GetClockReading(); reading == nil || reading.Physical != 0 || asker == nil {
			return
		}
		if c.starting[asker.incarnation] == 0 {
			c.starting[asker.incarnation] = c.world.Now()
		}
		makesDo := c.led[asker.incarnation] && c.world.Now()-c.starting[asker.incarnation] > startAlone
		if (m.wallIsWrong() || asker.wallIsWrong()) && (c.mostAreWrong() || makesDo) {
			c.mislead()
		}
	}
}

// watchSlowReadings notes the one case in which cluster time falls further behind than machines have stood still. A node that starts takes
// the time from an answer, and lets its own wall clock say how old that is. If cluster time is far behind that clock, it counts no age.
func watchSlowReadings(c *cluster) func(from, to string, message any, delay time.Duration) {
	unset := map[*incarnation]bool{} // as of each process's latest question
	return func(from, to string, message any, delay time.Duration) {
		switch message := message.(type) {
		case *pb.Request:
			if ask := message.GetReadClock(); ask != nil && c.at(from) != nil {
				unset[c.at(from).incarnation] = ask.Physical == 0
			}
		case *pb.Response:
			if physical := message.GetClockReading().GetPhysical(); physical != 0 && c.at(to) != nil && unset[c.at(to).incarnation] {
				lag := min(time.Duration(world.Timestamp(c.world.Now())-physical)*time.Microsecond, c.behind)
				if lag > hlc.MaxOffset*time.Microsecond {
					c.behind = max(c.behind, lag+delay)
				}
			}
		}
	}
}

func isAppend(m *pb.RangeMessage) bool {
	return m.Kind == pb.RangeMessage_RAFT && raftpb.MessageType(m.Type) == raftpb.MsgApp
}

// checkTimestamps demands that each write's timestamp names a true time between its call and its return.
// Monotonic clocks may drift unchecked for the whole run, since the meta range may be down for most of it.
func (c *cluster) checkTimestamps() error {
	for _, t := range c.record.Txns {
		if t.Outcome != check.OK || !slices.Contains(t.Logged, t.At) || c.misled != 0 && t.Returned >= c.misled {
			continue
		}
		c.counts["timestamps checked against true time"]++
		allowed := stampError + t.Returned*time.Duration(c.maxDrift)/1e6
		early := time.Duration(world.Timestamp(t.Invoked)-t.At) * time.Microsecond
		late := time.Duration(t.At-world.Timestamp(t.Returned)) * time.Microsecond
		if early > allowed+c.behind {
			return &check.Violation{Rule: "wrong time", Detail: fmt.Sprintf("%v is stamped %v before it was sent", t, early)}
		} else if late > allowed+c.ahead {
			return &check.Violation{Rule: "wrong time", Detail: fmt.Sprintf("%v is stamped %v after it was answered", t, late)}
		}
	}
	return nil
}
