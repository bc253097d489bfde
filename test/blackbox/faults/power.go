package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// powerFaults need each node to have a volume of its own.
func powerFaults(all int) []fault {
	return []fault{
		{"power loss", 1, (*lane).losePower},
		{"power loss on two", 2, (*lane).losePower},
		{"power loss on all", all, (*lane).losePower},
		{"power loss on all", all, (*lane).losePower},
		{"stalled disk", 1, (*lane).stall},
		{"stalled disk, then power loss", 1, (*lane).stallAndLosePower},
		{"stalled disks, then power loss on two", 2, (*lane).stallAndLosePower},
		{"stalled disks, then power loss on all", all, (*lane).stallAndLosePower},
	}
}

// Volumes are file systems that can lose power, one for each node. Making them needs root.
type Volumes []volume

// NewVolumes makes and mounts so many volumes in dir.
func NewVolumes(dir string, nodes int) (all Volumes, err error) {
	for i := range nodes {
		v, err := newVolume(filepath.Join(dir, fmt.Sprint("disk", i)))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("power loss needs root, loop devices and mkfs.ext4: %w", err), all.Unmount())
		}
		all = append(all, v)
	}
	return all, nil
}

// Unmount leaves only the images. The nodes must have stopped.
func (all Volumes) Unmount() (err error) {
	for _, v := range all {
		err = errors.Join(err, v.unmount())
	}
	return err
}

// volume returns the one that a process starts on.
func (c *Cluster) volume(node int) volume { return c.volumes[c.disks[node]] }

func (c *Cluster) eachVolume(nodes []int, do func(volume) error) error {
	return together(nodes, func(i int) error { return do(c.volume(i)) })
}

// DataDir returns the data folder that a process starts on.
func (c *Cluster) DataDir(node int) string {
	if c.volumes == nil {
		return filepath.Join(c.dir, fmt.Sprint("n", c.disks[node]))
	}
	return filepath.Join(string(c.volume(node)), "data")
}

// keepFiles makes the test's own changes to a node's files safe from a later loss of power.
func (c *Cluster) keepFiles(node int) error {
	if c.volumes == nil {
		return nil
	}
	return c.volume(node).sync()
}

// CutPower kills nodes and drops what they had not synced. The processes end first, since no real one
// lives to see its disk go. That syncs nothing.
func (c *Cluster) CutPower(nodes ...int) error {
	c.Crash(nodes...)
	forget := func(i int) error { return devcluster.Reboot(c.DataDir(i)) }
	if err := errors.Join(c.eachVolume(nodes, volume.cutPower), together(nodes, forget)); err != nil {
		return err
	}
	return c.eachVolume(nodes, volume.restorePower)
}

func (l *lane) losePower(nodes []int) error {
	if err := l.cluster.CutPower(nodes...); err != nil {
		return err
	}
	if len(nodes) < len(l.cluster.volumes) {
		l.linger()
	}
	return l.cluster.Revive(nodes...)
}

func (l *lane) stall(nodes []int) error {
	err := l.cluster.eachVolume(nodes, volume.stall)
	l.linger()
	return errors.Join(err, l.cluster.eachVolume(nodes, volume.resume))
}

// stallAndLosePower gives nodes time to acknowledge what is still on its way to the disk. Otherwise
// a sync is over too soon for that to show.
func (l *lane) stallAndLosePower(nodes []int) error {
	err := l.cluster.eachVolume(nodes, volume.stall)
	time.Sleep(100*time.Millisecond + l.upTo(400*time.Millisecond))
	// A process cannot finish dying until its write returns. It makes no further call, so no sync.
	var dying sync.WaitGroup
	for _, i := range nodes {
		dying.Go(func() { l.cluster.Kill(i) })
	}
	time.Sleep(50 * time.Millisecond)
	if err := errors.Join(err, l.cluster.eachVolume(nodes, volume.resume)); err != nil {
		return err
	}
	dying.Wait()
	return l.losePower(nodes)
}
