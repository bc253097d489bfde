package node_test

import (
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
)

// waiting returns once a node's replicas wait for neighbours that it cannot reach.
func (l *lab) waiting(c *client.Client, id uint32) client.Waiting {
	l.t.Helper()
	l.driver.Sleep(2 * time.Second) // for it to meet those that are up
	var status client.NodeStatus
	l.within(5*time.Second, func() (err error) {
		if status, err = c.NodeStatus(ctx, id); err == nil && status.Waiting == nil {
			err = fmt.Errorf("node %d waits for nobody", id)
		}
		return err
	})
	return *status.Waiting
}

func (l *lab) trust(c *client.Client, ids ...uint32) {
	l.t.Helper()
	for _, id := range ids {
		l.must(c.Trust(ctx, l.waiting(c, id)))
	}
}
