package faults

import (
	"errors"
	"os"
	"time"
)

// diskFaults come in turn, one in a round: Ebb assumes that one has healed before the next.
var diskFaults = []fault{
	{"old disk, with the only other witness cut off", 3, (*lane).rollBackAlone},
	{"empty disk", 1, discarding((*lane).wipe)},
	{"old disk", 1, (*lane).rollBack},
	{"old disk, with the only other witness cut off", 3, (*lane).rollBackAlone},
	{"empty disk, with the only other witness cut off", 3, discarding(func(l *lane, nodes []int) error { return l.alone(nodes, (*lane).wipe) })},
}

func (l *lane) copyOf(node int) string { return l.cluster.DataDir(node) + ".old" }

// copyDisk keeps the disk of a stopped node, for a later rollback.
func (l *lane) copyDisk(node int) error {
	l.copied[node] = true
	return errors.Join(os.RemoveAll(l.copyOf(node)), os.CopyFS(l.copyOf(node), os.DirFS(l.cluster.DataDir(node))), l.cluster.keepFiles(node))
}

// rollBack restarts a node on a copy of its disk, from an earlier kill or from some seconds ago.
func (l *lane) rollBack(nodes []int) error {
	node, dir := nodes[0], l.cluster.DataDir(nodes[0])
	if !l.copied[node] {
		if err := l.kill(nodes); err != nil {
			return err
		}
		time.Sleep(2*time.Second + l.upTo(2*time.Second))
	}
	l.cluster.Kill(node)
	delete(l.copied, node)
	return errors.Join(os.RemoveAll(dir), os.Rename(l.copyOf(node), dir), l.cluster.keepFiles(node), l.cluster.Restart(node))
}

func (l *lane) wipe(nodes []int) error {
	node := nodes[0]
	l.cluster.Kill(node)
	delete(l.copied, node) // it is the disk of a node that will be declared lost, and must stay away
	return errors.Join(os.RemoveAll(l.cluster.DataDir(node)), l.cluster.keepFiles(node), l.cluster.Restart(node))
}

// rollBackAlone is rollBack at its most dangerous, to a copy that is just old enough.
func (l *lane) rollBackAlone(nodes []int) error {
	l.cluster.Kill(nodes[0])
	if err := errors.Join(l.copyDisk(nodes[0]), l.cluster.Restart(nodes[0])); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	return l.alone(nodes, (*lane).rollBack)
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
