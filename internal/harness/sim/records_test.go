package sim

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A client has been idle for longer than a receipt lasts, and the node that it asks first is frozen.
func TestIdleClientPinsBesideAFrozenNode(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		a := c.newActor()
		a.timeout = 10 * time.Second
		for _, m := range c.machines {
			a.pin(everything, a.now(), time.Second)
			c.driver.Sleep(70 * time.Second)
			resume := c.pause(m)
			c.driver.Sleep(3 * time.Second)
			if p := a.pin(everything, c.admin.now(), time.Second); p.Err != nil {
				c.fail("scenario", "with %s frozen: %v", m.address, p.Err)
			}
			resume()
			c.driver.Sleep(3 * time.Second)
		}
	})
}

// A release is held up on its way, so the client asks another node, and then takes the pin again.
func TestLateReleaseLeavesANewPin(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.admin.timeout = 5 * time.Second
		succeeds := func(f func(ctx context.Context) error) {
			ctx, cancel := c.admin.context()
			defer cancel()
			if err := f(ctx); err != nil {
				c.fail("scenario", "%v", err)
			}
		}
		pin := func(ctx context.Context) error {
			_, err := c.admin.client.Pin(ctx, "hold", []client.Span{client.All()}, client.AsOfNow, 0)
			return err
		}
		release := func(ctx context.Context) error { return c.admin.client.Unpin(ctx, "hold") }
		succeeds(pin)
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetDropPin() != nil {
				c.network.Divert = nil
				return 6 * time.Second, false
			}
			return 0, false
		}
		succeeds(release)
		succeeds(pin)
		c.driver.Sleep(5 * time.Second)
		succeeds(release)
	})
}
