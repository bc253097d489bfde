//go:build integration

package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// Virtual time offers the same rate on any machine. A split takes two periods of five seconds above 10,000 requests a second.
func TestSplitByLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("each case makes 200,000 requests")
	}
	const count, seconds, callers = 20_000, 17, 100
	for _, c := range []struct {
		name   string
		rate   int
		key    func(n int) int
		ranges int
	}{
		{"spread", 12_000, func(n int) int { return n * 7919 % count }, 2},
		{"spread but light", 8_000, func(n int) int { return n * 7919 % count }, 1},
		{"one hot key", 12_000, func(int) int { return count / 2 }, 1},
		{"ascending", 12_000, func(n int) int { return n }, 1},
		{"descending", 12_000, func(n int) int { return 1e6 - n }, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := calm(3)
			s.splitKeys = nil
			cl, ctx, ranges := newCluster(world.New(1), Options{}, s), context.Background(), 0
			must := func(err error) {
				if err != nil {
					cl.fail("scenario", "%v", err)
				}
			}
			err := cl.world.Run(cl.driver, 10*maxEvents, func() {
				cl.found()
				through := client.Over(cl.driver, cl.network.Attach("load", cl.driver), client.Options{Endpoints: cl.others()})
				began, sent := cl.world.Now(), 0
				sched.Parallel(cl.driver, callers, callers, func(int) {
					for sent < c.rate*seconds {
						n := sent
						sent++
						cl.driver.Sleep(began + time.Duration(n)*time.Second/time.Duration(c.rate) - cl.world.Now())
						_, _, err := through.GetMany(ctx, [][]byte{fmt.Appendf(nil, "k%07d", c.key(n))}, client.Current)
						must(err)
					}
				})
				cl.driver.Sleep(2 * time.Second)
				for _, err := range through.Ranges(ctx, client.All()) {
					must(err)
					ranges++
				}
				cl.shutDown()
			})
			if err != nil || ranges != c.ranges {
				t.Errorf("there are %d ranges, and should be %d (%v)", ranges, c.ranges, err)
			}
		})
	}
}
