//go:build integration

package main

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Each client's change waits in a frozen node, so it asks another. The change is then reversed, and the node wakes.
func TestLateTriesReverseNoLaterChange(t *testing.T) {
	s := newSite(t, 2)
	const frozen, drained = 4, 1
	pin := func(c *client.Client, name string) error {
		_, err := c.Pin(s.ctx, name, allKeys, 0, 0)
		return err
	}
	retain := func(c *client.Client, d time.Duration) error {
		_, err := c.Configure(s.ctx, client.Settings{Retention: d})
		return err
	}
	s.must(pin(s.Admin, "kept"))
	changes := []func(*client.Client) error{
		func(c *client.Client) error { return pin(c, "released") },
		func(c *client.Client) error { return c.Unpin(s.ctx, "kept") },
		func(c *client.Client) error { return retain(c, time.Hour) },
		func(c *client.Client) error { return c.SetNodeState(s.ctx, drained, client.Draining) },
	}
	var clients []*client.Client
	for range changes {
		clients = append(clients, s.clientOf(frozen))
	}

	s.Pause(frozen)
	var changing sync.WaitGroup
	for i, change := range changes {
		changing.Go(func() {
			if err := change(clients[i]); err != nil {
				t.Errorf("change %d, beside a frozen node: %v", i, err)
			}
		})
	}
	changing.Wait()
	c := clients[0]
	s.must(c.Unpin(s.ctx, "released"))
	s.must(pin(c, "kept"))
	s.must(retain(c, 2*time.Hour))
	s.must(c.SetNodeState(s.ctx, drained, client.Active))
	s.Resume(frozen)

	time.Sleep(3 * time.Second) // longer than a try lasts
	policy, err := c.Policy(s.ctx)
	s.must(err)
	nodes, err := c.Nodes(s.ctx)
	s.must(err)
	var pins []string
	for _, p := range policy.Pins {
		pins = append(pins, p.Name)
	}
	if !slices.Equal(pins, []string{"kept"}) || policy.Retention != 2*time.Hour || nodes[drained-1].State != client.Active {
		t.Errorf("the pins are %q, the retention is %v, and the node is %v", pins, policy.Retention, nodes[drained-1].State)
	}
}

// clientOf returns a client that knows every node, and has last been served by one of them.
func (s *site) clientOf(node int) *client.Client {
	c, err := client.Open(client.Options{Endpoints: s.Endpoints()[node : node+1], Timeout: time.Minute})
	s.must(err)
	s.t.Cleanup(func() { _ = c.Close() })
	s.await(func(ctx context.Context) error {
		_, err := c.Put(ctx, shelfKey(0, 0), nil)
		return err
	})
	return c
}
