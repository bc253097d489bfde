package drill

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// callers are the independent clients that send the traffic. They know nothing of the cluster until their first requests.
type callers struct {
	open    func() (*client.Client, error)
	count   int
	current atomic.Pointer[[]*client.Client]
	closing sync.WaitGroup
	done    chan struct{}
}

func (c *callers) pick() *client.Client { return (*c.current.Load())[rand.IntN(c.count)] }

// replace gives all further requests to new clients, and closes the old ones once theirs have had time to end.
func (c *callers) replace(grace time.Duration) error {
	var fresh []*client.Client
	for range c.count {
		opened, err := c.open()
		if err != nil {
			closeAll(fresh)
			return err
		}
		fresh = append(fresh, opened.WithTag(""))
	}
	if old := c.current.Swap(&fresh); old != nil {
		c.closing.Go(func() {
			select {
			case <-time.After(grace):
			case <-c.done:
			}
			closeAll(*old)
		})
	}
	return nil
}

func (c *callers) close() {
	if last := c.current.Load(); last != nil {
		closeAll(*last)
	}
	close(c.done)
	c.closing.Wait()
}

func closeAll(clients []*client.Client) {
	for _, c := range clients {
		_ = c.Close()
	}
}

// restartClients replaces every worker's clients at once, as a deploy does.
func (d *drill) restartClients(ctx, interrupt context.Context) error {
	if err := d.team.Meet(ctx); err != nil {
		return err
	}
	d.tell("All %s restart at once.", text.Count(d.Clients*d.Workers, "client"))
	d.enter(report.NewClients)
	if err := d.callers.replace(d.Timeout); err != nil {
		return err
	}
	_ = traffic.Sleep(interrupt, d.NewClients)
	return nil
}
