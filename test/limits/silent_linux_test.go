//go:build integration && long

package limits

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// What spares a swamped node must not delay the loss of a dead one, or its return. This logs both times.
func TestSilentNodesAreLeftAndFoundAgain(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	const nodes = 6
	s := newSwampOf(t, nodes, 1, 0)
	c := s.crowd[0]
	writeEverywhere := func() time.Duration {
		began := time.Now()
		var writes sync.WaitGroup
		for i := range s.counters {
			writes.Go(func() {
				if err := s.add(c, i); err != nil {
					t.Error(err)
				}
			})
		}
		writes.Wait()
		return time.Since(began).Round(time.Millisecond)
	}
	measure := func(fault string, harm, heal func(node int)) {
		var failovers, returns []time.Duration
		for node := range nodes {
			answers := func() bool {
				time.Sleep(5 * time.Millisecond)
				_, err := c.Hello(t.Context(), s.Endpoints()[node])
				return err == nil
			}
			time.Sleep(3 * time.Second) // for the last one to catch up
			writeEverywhere()
			harm(node)
			failovers = append(failovers, writeEverywhere())
			var found sync.WaitGroup
			var answered time.Time
			found.Go(func() {
				for t.Context().Err() == nil && !answers() {
				}
				answered = time.Now()
			})
			time.Sleep(time.Second + rand.N(3*time.Second))
			healed := time.Now()
			heal(node)
			found.Wait()
			returns = append(returns, answered.Sub(healed).Round(time.Millisecond))
		}
		slices.Sort(failovers)
		slices.Sort(returns)
		t.Logf("%s: every range had taken a write after %v, and the node answered %v after its return", fault, failovers, returns)
	}
	measure("cut off", func(node int) { cutOff(t, []string{hostOf(node)}) }, func(int) { mendCut(t) })
	measure("paused", s.Pause, s.Resume)
}
