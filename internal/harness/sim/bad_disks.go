package sim

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Free space at which a node with a reserve of 512 MiB stops settling, is full, and is spent.
const (
	shortOfRoom = 700 << 20
	fullDisk    = 400 << 20
	spentDisk   = 1 << 20
)

func init() {
	faults = append(faults, []fault{
		{2, "I/O errors", (*cluster).failDisk},
		{1, "hung disk", func(c *cluster, m *machine) func() {
			undo := c.stall(m)
			c.driver.Sleep(3 * time.Second) // long enough for the node to stand aside
			return undo
		}},
		{2, "power loss behind a pausing disk", func(c *cluster, m *machine) func() {
			resume := c.stall(m)
			c.driver.Sleep(c.world.Between(10*time.Millisecond, 900*time.Millisecond)) // its followers commit for it meanwhile
			defer resume()
			return c.powerOff(m)
		}},
		{2, "disks short of room", func(c *cluster, _ *machine) func() {
			return c.onAll(some(c.world, c.machines, 1+c.world.Rand.IntN(len(c.machines))), func(m *machine) func() {
				return c.leaveFree(m, pick[uint64](c.world, shortOfRoom, shortOfRoom, fullDisk, fullDisk/2, spentDisk))
			})
		}},
	}...)
}

func (c *cluster) leaveFree(m *machine, bytes uint64) (undo func()) {
	d := m.disk
	d.Free.Store(bytes)
	return func() { d.Free.Store(0) }
}

// failDisk gives a running machine I/O errors until its node has stopped at them. Its undo starts it on the mended disk.
func (c *cluster) failDisk(m *machine) (undo func()) {
	l := m.incarnation
	if l == nil || l.node == nil || l.stopping {
		return nil
	}
	l.disk.Failing.Store(true)
	for end := c.world.Now() + patience; m.incarnation == l && !l.failed.Load(); c.driver.Sleep(time.Millisecond) {
		if m.registered().Gone() { // it has closed its store, and will never touch the disk
			c.crash(m)
			return func() { c.start(m) }
		}
		if c.world.Now() > end {
			c.fail("no progress", "%s goes on with a failing disk", m.address)
		}
	}
	if m.incarnation == l {
		c.counts["nodes stopped by I/O errors"]++
		c.crash(m)
	}
	return func() { c.start(m) }
}

// stopsAt reports whether an error is the one that a failing disk should end the process with: it names a file.
// The engine may call it from a goroutine of its own.
func (l *incarnation) stopsAt(err error) bool {
	expected := l.disk.Failing.Load() && strings.Contains(err.Error(), syscall.EIO.Error()) && strings.Contains(err.Error(), dataDir+"/store/")
	if expected {
		l.failed.Store(true)
	}
	return expected || l.failed.Load()
}

// loneBadDisk fills, breaks or hangs one disk under traffic, and demands all that a dead node would leave: every
// range serves within seconds, status tells, and the replicas are rebuilt if there is a node for them.
func (c *cluster) loneBadDisk() {
	w := c.world
	clients := c.traffic(w.Now() + 3*time.Second)
	c.driver.Sleep(w.Between(0, time.Second))
	m, kind := c.victim(), pick(w, "full", "spent", "failing", "hung")
	c.counts["fault lone disk, "+kind]++
	c.logf("sim", "fault: the disk of %s is %s", m.address, kind)
	undo := map[string]func(*machine) func(){
		"full":    func(m *machine) func() { return c.leaveFree(m, fullDisk) },
		"spent":   func(m *machine) func() { return c.leaveFree(m, spentDisk) },
		"failing": c.failDisk, "hung": c.stall,
	}[kind](m)
	clients.Wait()
	c.doWithout(m)
	undo()
}

func (c *cluster) doWithout(m *machine) {
	c.admin.timeout = 2 * time.Second
	c.within(8*time.Second, "every range to take a write beside a sick node", func() error {
		if len(c.record.Freezes) > 0 {
			_ = c.admin.thaw() // the write shows whether it worked
		}
		return c.admin.writeEverywhere()
	})
	c.within(8*time.Second, "a scan beside a sick node", func() error { return c.admin.scan(0, 0).Err })
	c.within(10*time.Second, "status to name the node", func() error {
		status := c.admin.ask(pick(c.world, c.machines...), &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}}).GetStatus()
		if !slices.ContainsFunc(status.GetProblems(), func(p *pb.Problem) bool {
			return p.Node == m.id && (p.Kind == pb.Problem_DISK_FULL || p.Kind == pb.Problem_NODE_DOWN)
		}) {
			return fmt.Errorf("its problems are %v", status.GetProblems())
		}
		return nil
	})
	if len(c.machines) > 3 {
		c.within(patience, "the sick node's replicas to be rebuilt", func() error {
			ctx, cancel := c.admin.context()
			defer cancel()
			for rg, err := range c.admin.client.Ranges(ctx, client.All()) {
				if err != nil || slices.Contains(rg.Voters, m.id) {
					return fmt.Errorf("%+v: %w", rg, err)
				}
			}
			return nil
		})
	}
}
