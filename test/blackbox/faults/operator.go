package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Recovered does what an operator would about discarded disks, and then returns what Healed does.
func (c *Cluster) Recovered(ctx context.Context) error {
	c.attend(ctx)
	err := c.Healed(ctx)
	if err == nil {
		c.desk.Lock()
		defer c.desk.Unlock()
		c.restored = ""
	}
	return err
}

// keepAttending attends about once a second, until stop is called.
func (c *Cluster) keepAttending(stopped ...int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			c.attend(ctx, stopped...)
		}
	}()
	return func() { cancel(); <-done }
}

// attend is the operator, who says only what is true. It knows which processes are stopped, and asks every
// other who it is. Any further node has no process: so it may trust a node that waits only for such, unless
// that node's disk is an old copy. With no process stopped, such a node has no disk either, and is declared lost.
// Whatever fails is tried again at the next call.
func (c *Cluster) attend(ctx context.Context, stopped ...int) {
	c.desk.Lock()
	defer c.desk.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	// The list comes first, so that it lacks a node that joins meanwhile.
	listed, _ := c.Admin.Nodes(ctx)
	ids, joining := make([]uint32, len(c.Endpoints())), false
	for i, address := range c.Endpoints() {
		if slices.Contains(stopped, i) {
			continue
		}
		who, err := c.Admin.Hello(ctx, address)
		if err != nil {
			return
		}
		ids[i], joining = who.Node.ID, joining || who.Node.ID == 0
	}
	processless := func(id uint32) bool {
		return !slices.Contains(ids, id) && slices.ContainsFunc(listed, func(n client.Node) bool { return n.ID == id })
	}
	for i, id := range ids {
		if id != 0 && c.DataDir(i) != c.restored {
			c.trust(ctx, id, processless)
		}
	}
	for _, n := range listed {
		if len(stopped) == 0 && !joining && processless(n.ID) && n.State != client.Lost && n.State != client.Removed {
			if c.Admin.SetNodeState(ctx, n.ID, client.Lost) == nil {
				c.Declared.Add(1)
			}
		}
	}
}

func (c *Cluster) trust(ctx context.Context, id uint32, stopped func(uint32) bool) {
	status, err := c.Admin.NodeStatus(ctx, id)
	w := status.Waiting
	if err != nil || w == nil || len(w.Unreachable) == 0 || slices.ContainsFunc(w.Unreachable, func(id uint32) bool { return !stopped(id) }) {
		return
	}
	if c.Admin.Trust(ctx, *w) == nil {
		c.Trusted.Add(1)
	}
}

// move changes which disk is where, out of the operator's sight.
func (c *Cluster) move(change func() error) error {
	c.desk.Lock()
	defer c.desk.Unlock()
	if err := change(); err != nil {
		return fmt.Errorf("moving a disk: %w", err)
	}
	return nil
}
