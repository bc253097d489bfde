package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// A trial is a fault that leaves every range a majority. It comes alone, and lasts until the cluster has
// shown that it serves in spite of it. make calls serve while the fault lasts.
type trial struct {
	kind  string
	nodes int
	make  func(l *lane, nodes []int, serve func() error) error
}

const (
	// bite is how long a fault is given to take hold, before progress is demanded.
	bite = 2 * time.Second
	// trialPatience is how long the cluster may then take.
	trialPatience = 30 * time.Second
)

func trials(all int, volumes bool) []trial {
	list := []trial{
		{"one cut link", 2, (*lane).cutLink},
		{"a clean restart beside a dead node", 2, besideDead((*lane).terminate)},
		{"all crash, and one stays down", all, stopAll(1, false)},
		{"one link cut one way", 2, (*lane).cutLinkOneWay},
		{"all crash, and two stay down", all, stopAll(2, false)},
		{"all stop cleanly, and one stays down", all, stopAll(1, true)},
		{"one link drops large packets", 2, (*lane).dropLarge},
		{"one node's links drop large packets", 1, (*lane).dropLarge},
		{"one node loses packets", 1, slowNode((*Cluster).LoseFrom)},
		{"a kill beside a dead node", 2, besideDead((*lane).bounce)},
	}
	if volumes {
		list = slices.Insert(list, 0, trial{"a full disk", 1, (*lane).fillDisk}, trial{"a hung disk", 1, (*lane).hangDisk},
			trial{"a failing disk", 1, (*lane).failDisk}, trial{"a slow disk", 1, slowNode((*Cluster).SlowDisk)})
	}
	return list
}

// Trial makes the next trial in a cluster that has healed. serve must use every range, and return an error if its context ends first.
func (n *Nemesis) Trial(serve func(context.Context) error) (record.Fault, error) {
	l, all := n.lanes[0], trials(len(n.cluster.Endpoints()), n.cluster.volumes != nil)
	t := all[n.trials%len(all)]
	n.trials++
	made := record.Fault{Kind: "with progress demanded: " + t.kind, Nodes: l.rand.Perm(len(l.cluster.Endpoints()))[:t.nodes]}
	made.Call = n.clock()
	err := t.make(l, made.Nodes, func() error {
		time.Sleep(bite)
		ctx, cancel := context.WithTimeout(context.Background(), trialPatience)
		defer cancel()
		began := time.Now()
		defer func() { made.Served = time.Since(began) }()
		return serve(ctx)
	})
	if made.Return = n.clock(); err != nil {
		err = fmt.Errorf("%s %v: %w", made.Kind, made.Nodes, err)
	}
	return made, err
}

func (l *lane) cutLink(nodes []int, serve func() error) error {
	defer l.cluster.network.hold(func(f Flow) bool { return slices.Contains(nodes, f.From) && slices.Contains(nodes, f.To) })()
	return serve()
}

func (l *lane) cutLinkOneWay(nodes []int, serve func() error) error {
	defer l.cluster.network.hold(func(f Flow) bool { return f.From == nodes[0] && f.To == nodes[1] })()
	return serve()
}

// dropLarge is the wrong MTU, between two nodes or between one and all the others. Connections open, and each stalls at its first full packet.
func (l *lane) dropLarge(nodes []int, serve func() error) error {
	defer l.cluster.network.hold(func(f Flow) bool {
		return f.Size > 1400 && f.Dialler != Clients && !slices.ContainsFunc(nodes, func(i int) bool { return f.From != i && f.To != i })
	})()
	return serve()
}

// besideDead has no operator.
func besideDead(restart func(*lane, []int) error) func(*lane, []int, func() error) error {
	return func(l *lane, nodes []int, serve func() error) error {
		l.cluster.Crash(nodes[0])
		time.Sleep(bite + l.upTo(RepairAfter))
		err := restart(l, nodes[1:])
		if err == nil {
			err = serve()
		}
		return errors.Join(err, l.cluster.Revive(nodes[0]))
	}
}

// stopAll stops every node for some seconds, and starts all but a few. An operator trusts those that then wait.
// With two down, some ranges have no majority, and only their answers are judged.
func stopAll(down int, cleanly bool) func(*lane, []int, func() error) error {
	return func(l *lane, nodes []int, serve func() error) error {
		if cleanly {
			_ = together(nodes, func(i int) error { l.cluster.Terminate(i); return nil })
		}
		l.cluster.Crash(nodes...)
		time.Sleep(bite + l.upTo(2*bite))
		if err := l.cluster.Revive(nodes[down:]...); err != nil {
			return err
		}
		var err error
		stop := l.cluster.keepAttending(nodes[:down]...)
		if down == 1 {
			err = serve()
		} else {
			time.Sleep(3 * bite)
		}
		stop()
		return errors.Join(err, l.cluster.Revive(nodes[:down]...))
	}
}

// badDisk runs a trial in which a node may stop by itself, and starts it again if it has.
func (l *lane) badDisk(node int, harm, mend func(volume) error, serve func() error) error {
	v := l.cluster.volume(node)
	err := harm(v)
	if err == nil {
		err = serve()
	}
	if err = errors.Join(err, mend(v)); l.cluster.excuseExit(node, namesTheDisk) {
		err = errors.Join(err, l.cluster.Restart(node))
	}
	return err
}

func (l *lane) fillDisk(nodes []int, serve func() error) error {
	return l.badDisk(nodes[0], volume.fill, volume.empty, serve)
}

func (l *lane) hangDisk(nodes []int, serve func() error) error {
	return l.badDisk(nodes[0], volume.stall, func(v volume) error {
		time.Sleep(l.upTo(5 * time.Second))
		return v.resume()
	}, serve)
}

// failDisk has every read and write of a running node fail with EIO. What it had not synced is lost.
func (l *lane) failDisk(nodes []int, serve func() error) error {
	err := l.cluster.volume(nodes[0]).cutPower()
	if err == nil {
		err = serve()
	}
	l.cluster.Kill(nodes[0])
	l.cluster.excuseExit(nodes[0], namesTheDisk)
	return errors.Join(err, l.cluster.volume(nodes[0]).restorePower(), l.cluster.Restart(nodes[0]))
}
