package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/disk"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

// trouble is what the faults have done that does not end with them.
type trouble struct {
	// forgot is set once a disk has lost synced data. Nothing can survive that on two replicas
	// at once, so it does not happen again until the cluster has settled.
	forgot bool
	// unmounted counts the disks that are set aside, and will return.
	unmounted int
	// strayed is set once a node that ran in place of such a disk has been thrown away.
	strayed bool
	// restored is the machine that last went back to an earlier state.
	restored *machine
	// lost lists the nodes whose disks were wiped, and leaving the machines asked to leave.
	lost    []uint32
	leaving []*machine
	// jumped is set if cluster time has leapt further ahead than the horizon can follow within the run.
	jumped bool
	timekeeping
	// onLog, if set, is called by each task that logs a message, and may block it.
	onLog func(l *incarnation, message string)
	// ambush, if set, sees every message.
	ambush func(from, to string, message any)
}

// A fault harms a machine, and returns what undoes the harm, or nil.
type fault = choice[func(c *cluster, m *machine) (undo func())]

var faults = []fault{
	{6, "crash", (*cluster).powerOff},
	{1, "crash of every node", func(c *cluster, _ *machine) func() { return c.onAll(c.machines, c.powerOff) }},
	{2, "crash after handing over", (*cluster).handOverAndStop},
	{5, "pause", (*cluster).pause},
	{5, "isolation", (*cluster).isolate},
	{2, "partition, cannot send", func(c *cluster, m *machine) func() { return c.cut([]string{m.address}, c.others(m)) }},
	{2, "partition, cannot hear", func(c *cluster, m *machine) func() { return c.cut(c.others(m), []string{m.address}) }},
	{2, "partition of one link", func(c *cluster, m *machine) func() {
		return c.separate([]string{m.address}, some(c.world, c.others(m), 1))
	}},
	{3, "partition in two", (*cluster).bisect},
	{2, "slow network", func(c *cluster, m *machine) func() {
		return c.slowDown(m, c.world.Spread(10*time.Millisecond, 2*time.Second))
	}},
	{3, "lossy network", (*cluster).badWeather},
	{2, "slow disk", func(c *cluster, m *machine) func() {
		m.extraSync = c.world.Spread(5*time.Millisecond, 300*time.Millisecond)
		return func() { m.extraSync = 0 }
	}},
	{3, "stalled disk", (*cluster).stall},
	{1, "full disk", func(_ *cluster, m *machine) func() {
		d := m.disk
		d.Full.Store(true)
		return func() { d.Full.Store(false) }
	}},
	{2, "old disk", (*cluster).rollBackLater},
	{1, "empty disk", (*cluster).wipeOnce},
	{2, "join", (*cluster).join},
	{2, "drain", (*cluster).drain},
	{2, "decommission", (*cluster).decommission},
}

// storm runs traffic and overlapping faults, about one in each gap, and returns when all have ended.
func (c *cluster) storm(length, gap time.Duration) { c.stormOver(c.traffic, faults, length, gap) }

// stormOver is storm with a choice of clients and faults.
func (c *cluster) stormOver(traffic func(until time.Duration) *sched.Group, faults []fault, length, gap time.Duration) {
	w := c.world
	end, struck := w.Now()+length, false
	clients, harm, draw := traffic(end), sched.NewGroup(c.driver), mix(w, faults)
	c.network.Weather.LossOdds, c.network.Weather.DuplicateOdds = pick(w, 0, 1000, 100), pick(w, 0, 50)
	c.network.Weather.StragglerOdds, c.network.Weather.MaxDelay = pick(w, 0, 1000, 100), pick(w, 50*time.Millisecond, 3*time.Second)
	for c.driver.Sleep(w.Between(0, gap)); w.Now() < end; c.driver.Sleep(w.Between(0, 2*gap)) {
		f, m := draw(), c.victim()
		harm.Go(func() {
			c.logf("sim", "fault: %s, %s", f.name, m.address)
			if undo := f.do(c, m); undo != nil {
				c.counts["fault "+f.name]++
				struck = true
				lasts := pick(w, w.Spread(time.Millisecond, time.Second), w.Between(500*time.Millisecond, 3*time.Second))
				c.driver.Sleep(min(lasts, end+time.Second/2-w.Now()))
				c.logf("sim", "fault ends: %s, %s", f.name, m.address)
				undo()
			}
		})
	}
	if harm.Wait(); !struck { // no fault that was drawn could apply
		c.counts["fault crash"]++
		c.crash(c.victim())
	}
	clients.Wait()
}

// moments are the steps of the protocols at which a fault does most harm.
var moments = []func(*pb.Request) bool{
	preparesTxn,
	func(r *pb.Request) bool { return r.GetCommit() != nil },
	func(r *pb.Request) bool { return r.GetPrepare().GetLock().GetFence() != nil },
	func(r *pb.Request) bool { return r.GetResolve() != nil },
	func(r *pb.Request) bool { return r.GetSplit() != nil || r.GetSnapshotChunk() != nil },
	func(r *pb.Request) bool { return r.GetHold() != nil || r.GetProbe().GetArm() > 0 },
	func(r *pb.Request) bool { return r.GetTxn() != nil },
}

// victim picks a machine. Half the time it lies in wait for a delicate request, and picks one end of that.
func (c *cluster) victim() *machine {
	if w := c.world; w.OneIn(2) {
		moment := pick(w, moments...)
		if from, to := c.await(300*time.Millisecond, moment); to != nil {
			c.driver.Sleep(w.Spread(time.Microsecond, 4*(c.syncTime+c.weather.Latency)))
			if from != nil && w.OneIn(2) {
				return from
			}
			return to
		}
	}
	return pick(c.world, c.machines...)
}

// await waits for a request to be sent, and returns its ends: nil for a client, and both nil at the timeout.
func (c *cluster) await(timeout time.Duration, wanted func(*pb.Request) bool) (from, to *machine) {
	seen := c.driver.NewSignal()
	c.ambush = func(sender, receiver string, message any) {
		if req, ok := message.(*pb.Request); ok && wanted(req) {
			from, to, c.ambush = c.at(sender), c.at(receiver), nil
			seen.Notify()
		}
	}
	seen.Wait(context.Background(), timeout)
	c.ambush = nil
	return from, to
}

func (c *cluster) onAll(machines []*machine, harm func(*machine) func()) (undo func()) {
	var undos []func()
	for _, m := range machines {
		undos = append(undos, harm(m))
	}
	return together(undos...)
}

func together(fs ...func()) func() {
	return func() {
		for _, f := range fs {
			f()
		}
	}
}

func (c *cluster) powerOff(m *machine) (undo func()) {
	c.crash(m)
	return func() { c.start(m) }
}

// handOverAndStop is a restart for an upgrade, which may not wait long enough.
func (c *cluster) handOverAndStop(m *machine) (undo func()) {
	l := m.incarnation
	if l == nil || l.node == nil {
		return nil
	}
	patience := c.world.Spread(time.Millisecond, time.Second)
	ctx, cancel := l.process.WithTimeout(context.Background(), patience)
	n := l.node // which a clean stop may take away before the task runs
	l.process.Go(func() {
		defer cancel()
		_ = n.Drain(ctx) // it stops either way
	})
	c.driver.Sleep(patience)
	return c.powerOff(m)
}

func (c *cluster) pause(m *machine) (undo func()) {
	if m.incarnation == nil {
		return nil
	}
	m.incarnation.process.Pause()
	return m.incarnation.process.Resume
}

func (c *cluster) stall(m *machine) (undo func()) {
	m.stalledUntil = sched.Forever
	return func() { m.stalledUntil = 0 }
}

// others returns the addresses of the machines other than those given.
func (c *cluster) others(except ...*machine) []string {
	var addresses []string
	for _, m := range c.machines {
		if !slices.Contains(except, m) {
			addresses = append(addresses, m.address)
		}
	}
	return addresses
}

// cut loses all that some addresses send to others.
func (c *cluster) cut(senders, receivers []string) (undo func()) {
	var mends []func()
	for _, from := range senders {
		for _, to := range receivers {
			mends = append(mends, c.network.Cut(from, to))
		}
	}
	return together(mends...)
}

func (c *cluster) separate(a, b []string) (undo func()) { return together(c.cut(a, b), c.cut(b, a)) }

// isolate cuts a machine off from the others. Clients still reach it.
func (c *cluster) isolate(m *machine) (undo func()) {
	return c.separate([]string{m.address}, c.others(m))
}

// bisect divides machines and clients in two, but leaves some clients with both sides.
func (c *cluster) bisect(*machine) (undo func()) {
	var sides [3][]string
	for i, m := range c.world.Rand.Perm(len(c.machines)) {
		sides[i%2] = append(sides[i%2], c.machines[m].address)
	}
	for _, a := range c.actors[1:] {
		side := c.world.Rand.IntN(3)
		sides[side] = append(sides[side], a.address)
	}
	c.logf("sim", "sides: %v and %v", sides[0], sides[1])
	return c.separate(sides[0], sides[1])
}

func (c *cluster) slowDown(m *machine, d time.Duration) (undo func()) {
	c.network.Slow(m.address, d)
	return func() { c.network.Slow(m.address, 0) }
}

func (c *cluster) badWeather(*machine) (undo func()) {
	w, before := c.world, c.network.Weather
	c.network.Weather = simnet.Weather{
		Latency: before.Latency, LossOdds: pick(w, 0, 20, 5), DuplicateOdds: pick(w, 0, 5),
		StragglerOdds: pick(w, 20, 4), MaxDelay: pick(w, 100*time.Millisecond, time.Second, 5*time.Second),
	}
	return func() { c.network.Weather = before }
}

// replaceDisk cuts a machine's power and gives it another disk.
func (c *cluster) replaceDisk(m *machine, d *disk.Disk) (start func()) {
	c.crash(m)
	if m.id != 0 {
		c.restored = m
	} else if !c.forgot {
		c.restored = nil
	}
	m.disk, c.forgot = d, true
	return func() { c.start(m) }
}

// rollBackLater copies a machine's disk. Its undo restarts the machine from that copy.
func (c *cluster) rollBackLater(m *machine) (undo func()) {
	if c.forgot {
		return nil
	}
	c.forgot = true
	old := m.disk.Synced()
	return func() { c.replaceDisk(m, old)() }
}

// wipe gives a machine an empty disk.
func (c *cluster) wipe(m *machine) (start func()) {
	c.lost, m.id = append(c.lost, m.id), 0
	c.leaving = slices.DeleteFunc(c.leaving, func(other *machine) bool { return other == m })
	return c.replaceDisk(m, disk.New(logDir))
}

func (c *cluster) wipeOnce(m *machine) (undo func()) {
	if c.forgot || m.id == 0 {
		return nil
	}
	return c.wipe(m)
}

func (c *cluster) join(*machine) (undo func()) {
	if len(c.machines) >= max(c.nodes+1, 5) {
		return nil
	}
	c.start(c.addMachine())
	return func() {}
}

// setState asks for a node's state to change. In a storm that may fail, or happen unannounced.
func (c *cluster) setState(id uint32, state client.NodeState) error {
	ctx, cancel := c.admin.process.WithTimeout(context.Background(), time.Second)
	defer cancel()
	err := c.admin.client.SetNodeState(ctx, id, state)
	c.logf("sim", "node %d is to be %v: %v", id, state, err)
	return err
}

func (c *cluster) drain(m *machine) (undo func()) {
	id := m.id
	if id == 0 || slices.Contains(c.leaving, m) || c.setState(id, client.Draining) != nil {
		return nil
	}
	return func() {
		if !slices.Contains(c.leaving, m) {
			_ = c.setState(id, client.Active) // settle does it again
		}
	}
}

func (c *cluster) decommission(m *machine) (undo func()) {
	if m.id == 0 || slices.Contains(c.leaving, m) || len(c.machines)-len(c.leaving) <= 3 {
		return nil
	}
	if c.leaving = append(c.leaving, m); c.setState(m.id, client.Decommissioning) != nil {
		return nil
	}
	return func() {}
}
