package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Some paths are taken only where the network is very quick or very slow, as it seldom is in random runs.

// Only a round that is far shorter than a beat is put off. Each pair of writes meets another part of the beat.
func TestLaterWriteIsStampedLaterThoughItsRoundIsPutOff(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		k.network.Weather.Latency = 50 * time.Microsecond
		first, second := k.writers()
		for range 30 { // the nodes learn how short rounds are
			k.mustPut(first, k.fastKey)
			k.mustPut(second, k.slowKey)
		}
		for range 8 {
			mend := k.partButForRounds(false)
			k.dragAhead()
			k.mustPut(first, k.fastKey)
			k.driver.Sleep(k.world.Between(0, 4*time.Millisecond))
			k.mustPut(second, k.slowKey)
			mend()
			k.driver.Sleep(time.Second) // until the clocks agree again
		}
	})
}

// Arming is so slow that a repair's first round counts as quick, and the fence has much left to read.
func TestRepairsOnASlowNetwork(t *testing.T) {
	s := calm(5)
	s.weather.Latency, s.settings.Retention = 25*time.Millisecond, 10*time.Second
	play(t, s, func(c *cluster) {
		stop := c.meanwhile(100*time.Millisecond, func(a *actor) {
			a.timeout = 10 * time.Second
			if bad := a.put("bad", a.keys(3)...); bad.Outcome == check.OK {
				a.rewind(rewindOf(everything, bad.At-1, "bad"))
			}
		})
		c.storm(6*time.Second, 2*time.Second)
		stop()
	})
}

func TestReadsThatASlowNodePassesOnAreLinearizable(t *testing.T) {
	play(t, evenlyLed(5), func(c *cluster) {
		c.driver.Sleep(6 * time.Second)
		m := c.machines[1]
		defer c.slowDown(m, 80*time.Millisecond)()
		c.driver.Sleep(10 * time.Second)
		defer c.meanwhile(20*time.Millisecond, func(a *actor) { a.scanTimedBy(m) })()
		if _, to := c.await(10*time.Second, func(r *pb.Request) bool { return r.GetInstant().GetDelegated() }); to == nil {
			c.fail("scenario", "no read was passed on")
		}
		c.storm(4*time.Second, time.Second)
	})
}

// scanTimedBy is a current scan whose timestamp is asked of one machine.
func (a *actor) scanTimedBy(m *machine) {
	ctx, cancel := a.context()
	defer cancel()
	r := &check.Read{Query: check.Scan, Spans: everything}
	a.beginRead(r)
	resp := a.ask(m, &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{{}}, Linearizable: true}}})
	if resp.Error != nil {
		a.finishRead(r, client.ErrUnavailable)
		return
	}
	a.finishRead(r, a.query(ctx, r, client.Timestamp(resp.At), 0))
}
