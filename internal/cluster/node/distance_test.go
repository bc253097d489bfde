package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestACurrentReadAcrossRangesOverLongLinks(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "b", "c")
		l.healthy(c, active(3)...)
		l.network.Sturdy = true
		for latency := 20 * time.Millisecond; latency <= 180*time.Millisecond; latency += 20 * time.Millisecond {
			for _, m := range l.machines {
				l.network.Slow(m.address, latency)
			}
			l.driver.Sleep(3 * time.Second)
			n, _, err := c.Count(ctx, []client.Span{client.All()}, client.Current)
			l.check(err == nil && n == 3, "at %v each way: %d keys, %v", latency, n, err)
		}
	})
}

// Every lock lasts several round trips, and each range nearly always has one.
func TestTransactionsDoNotStarveACurrentReadOverLongLinks(t *testing.T) {
	inLab(t, func(l *lab) {
		splits := alphabet()[:16]
		_, c := l.cluster(5, client.Settings{}, splits...)
		l.healthy(c, active(5)...)
		l.network.Sturdy = true
		for _, m := range l.machines {
			l.network.Slow(m.address, 60*time.Millisecond)
		}
		writing, written := true, 0
		add := func() client.Write {
			written++
			return client.Add(fmt.Append(nil, splits[l.world.Rand.IntN(len(splits))], written), 1)
		}
		for range 16 {
			l.driver.Go(func() {
				for ; writing; l.driver.Sleep(l.world.Between(0, 100*time.Millisecond)) {
					_, err := c.Txn(ctx, client.Txn{Then: []client.Write{add(), add(), add()}})
					l.check(err == nil || !writing, "a transaction failed: %v", err)
				}
			})
		}
		for range 4 {
			l.driver.Sleep(2 * time.Second)
			limited, cancel := l.driver.WithTimeout(ctx, 10*time.Second)
			_, _, err := c.Count(limited, []client.Span{client.All()}, client.Current)
			cancel()
			l.must(err)
		}
		writing = false
	})
}
