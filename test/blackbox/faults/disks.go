package faults

import (
	"errors"
	"os"
	"time"
)

// diskFaults come in turn, one in a round: Ebb assumes that one has healed before the next.
var diskFaults = []fault{
	{"old disk, with the only other witness cut off", 3, (*lane).rollBackAlone},
	{"empty disk", 1, (*lane).wipe},
	{"old disk, with the witness's address reused", 3, (*lane).rollBackAndSwap},
	{"two boot without their volumes", 2, (*lane).bootWithoutVolumes},
	{"a copy runs beside the original", 1, (*lane).clone},
	{"old disk", 1, (*lane).rollBack},
	{"old disk, with the only other witness cut off", 3, (*lane).rollBackAlone},
	{"empty disk, with the only other witness cut off", 3, func(l *lane, nodes []int) error { return l.alone(nodes, (*lane).wipe) }},
}

func (l *lane) copyOf(node int) string { return l.cluster.DataDir(node) + ".old" }

// copyDisk keeps the disk of a stopped node, for a later rollback.
func (l *lane) copyDisk(node int) error {
	l.copied[l.cluster.DataDir(node)] = true
	return errors.Join(os.RemoveAll(l.copyOf(node)), os.CopyFS(l.copyOf(node), os.DirFS(l.cluster.DataDir(node))), l.cluster.keepFiles(node))
}

// rollBack restarts a node on a copy of its disk, from an earlier kill or from some seconds ago.
func (l *lane) rollBack(nodes []int) error {
	node, dir := nodes[0], l.cluster.DataDir(nodes[0])
	if !l.copied[dir] {
		if err := l.kill(nodes); err != nil {
			return err
		}
		time.Sleep(2*time.Second + l.upTo(2*time.Second))
	}
	l.cluster.Kill(node)
	return errors.Join(l.restore(node), l.cluster.Restart(node))
}

// restore puts the copy in place of a stopped node's disk.
func (l *lane) restore(node int) error {
	return l.cluster.move(func() error {
		dir := l.cluster.DataDir(node)
		delete(l.copied, dir)
		l.cluster.restored = dir
		return errors.Join(os.RemoveAll(dir), os.Rename(l.copyOf(node), dir), l.cluster.keepFiles(node))
	})
}

// exchange gives two stopped nodes each other's addresses.
func (l *lane) exchange(a, b int) error {
	return l.cluster.move(func() error {
		l.cluster.disks[a], l.cluster.disks[b] = l.cluster.disks[b], l.cluster.disks[a]
		return nil
	})
}

func (l *lane) swap(nodes []int) error {
	l.cluster.Crash(nodes...)
	return errors.Join(l.exchange(nodes[0], nodes[1]), l.cluster.Revive(nodes...))
}

// rollBackAndSwap has the first node forget writes that the second never heard of. The second then answers at
// the address of the third, which alone has them and is down.
func (l *lane) rollBackAndSwap(nodes []int) error {
	if err := l.copyAndRestart(nodes[0]); err != nil {
		return err
	}
	rejoin := l.cluster.Isolate(nodes[1], true)
	time.Sleep(2 * time.Second)
	l.cluster.Crash(nodes...)
	rejoin()
	err := errors.Join(l.restore(nodes[0]), l.exchange(nodes[1], nodes[2]), l.cluster.Revive(nodes[0], nodes[2]))
	time.Sleep(RepairAfter + 2*time.Second)
	return errors.Join(err, l.cluster.Revive(nodes[1]))
}

// bootWithoutVolumes starts nodes on empty folders, as when a mount fails, and later on their own again.
func (l *lane) bootWithoutVolumes(nodes []int) error {
	c := l.cluster
	each := func(do func(dir string) error) error {
		c.Crash(nodes...)
		return errors.Join(together(nodes, func(i int) error { return errors.Join(do(c.DataDir(i)), c.keepFiles(i)) }), c.Revive(nodes...))
	}
	return c.move(func() error {
		if err := each(func(dir string) error { return os.Rename(dir, dir+".aside") }); err != nil {
			return err
		}
		err := c.initAgain(nodes[0])
		time.Sleep(time.Second + l.upTo(2*RepairAfter))
		return errors.Join(err, each(func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(dir+".aside", dir)) }))
	})
}

func (l *lane) wipe(nodes []int) error {
	node := nodes[0]
	l.cluster.Kill(node)
	delete(l.copied, l.cluster.DataDir(node)) // it is the disk of a node that will be declared lost, and must stay away
	return errors.Join(os.RemoveAll(l.cluster.DataDir(node)), l.cluster.keepFiles(node), l.cluster.Restart(node))
}

// rollBackAlone is rollBack at its most dangerous, to a copy that is just old enough.
func (l *lane) rollBackAlone(nodes []int) error {
	if err := l.copyAndRestart(nodes[0]); err != nil {
		return err
	}
	return l.alone(nodes, (*lane).rollBack)
}

func (l *lane) copyAndRestart(node int) error {
	l.cluster.Kill(node)
	defer time.Sleep(2 * time.Second)
	return errors.Join(l.copyDisk(node), l.cluster.Restart(node))
}

// alone has the first node forget writes that the second never heard of, while the third is cut
// off. In the ranges that those three share, the two that can talk are a majority that knows nothing of them.
func (l *lane) alone(nodes []int, forget func(*lane, []int) error) error {
	isolate := func(node int) func() {
		return l.cluster.network.hold(func(f Flow) bool { return f.From == node || f.To == node })
	}
	rejoin := isolate(nodes[1])
	time.Sleep(2 * time.Second)
	defer isolate(nodes[2])()
	l.cluster.Kill(nodes[0])
	l.cluster.network.reset() // so that the writes are not waiting in its connections
	rejoin()
	err := forget(l, nodes)
	time.Sleep(3 * time.Second)
	return err
}
