package faults

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// resendAfter is the least that TCP waits for an acknowledgement.
	resendAfter = 200 * time.Millisecond
	// slowSync is a sync on a disk of 20 operations a second, if it takes only two of them.
	slowSync = 100 * time.Millisecond
)

// LoseFrom makes a node's network behave as TCP does when a quarter of what the node sends is lost, until mend is called.
func (c *Cluster) LoseFrom(node int) (mend func() error) {
	return c.delayFrom(node, func() time.Duration {
		var delay time.Duration
		for wait := resendAfter; rand.IntN(4) == 0; wait *= 2 {
			delay += wait
		}
		return delay
	})
}

// DelayFrom holds up all that a node sends, until mend is called.
func (c *Cluster) DelayFrom(node int, delay time.Duration) (mend func() error) {
	return c.delayFrom(node, func() time.Duration { return delay })
}

func (c *Cluster) delayFrom(node int, delay func() time.Duration) (mend func() error) {
	c.network.slow(func(f Flow) time.Duration {
		if f.From != node {
			return 0
		}
		return delay()
	})
	return func() error { c.network.slow(nil); return nil }
}

// SlowDisk lets writes to a node's volume through only for a moment now and then, until mend is called.
func (c *Cluster) SlowDisk(node int) (mend func() error) {
	v, stop, ended := c.volume(node), make(chan struct{}), make(chan error)
	go func() {
		for {
			err := v.stall()
			time.Sleep(slowSync)
			if err = errors.Join(err, v.resume()); err != nil {
				<-stop
			}
			select {
			case <-stop:
				ended <- err
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	return func() error { close(stop); return <-ended }
}

// slowNode gives a node the time to give up its leaderships before progress is demanded.
func slowNode(harm func(*Cluster, int) func() error) func(*lane, []int, func() error) error {
	return func(l *lane, nodes []int, serve func() error) error {
		mend := harm(l.cluster, nodes[0])
		time.Sleep(2 * bite)
		return errors.Join(serve(), mend())
	}
}

// HangDisk holds up every write to a node's volume until mend is called.
func (c *Cluster) HangDisk(node int) (mend func() error, _ error) {
	return c.volume(node).resume, c.volume(node).stall()
}
