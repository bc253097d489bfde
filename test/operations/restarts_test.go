//go:build integration && long

package operations

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// puts is an open loop of writes of new keys, spread over the ranges. It goes on at its rate whatever becomes of them.
type puts struct {
	*site
	mu           sync.Mutex
	rate         int
	acknowledged []string
	failed       int
	// served has, for each range, when the first write since the last restart was acknowledged.
	served []time.Time

	stopped bool
	tasks   sync.WaitGroup
}

func shelf(i int) string { return fmt.Sprintf("%04d/", i) }

func startPuts(t *testing.T, ranges, rate int) *puts {
	var options devcluster.Options
	for i := 1; i < ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, []byte(shelf(i)))
	}
	p := &puts{site: newSite(t, options), rate: rate, served: make([]time.Time, ranges)}
	p.tasks.Go(func() {
		const step = 5 * time.Millisecond
		for sent, next := 0, time.Now(); p.ctx.Err() == nil; next = next.Add(step) {
			time.Sleep(time.Until(next))
			p.mu.Lock()
			count, stopped := p.rate*int(step)/int(time.Second), p.stopped
			p.mu.Unlock()
			if stopped {
				return
			}
			for i := sent; i < sent+count; i++ {
				p.tasks.Go(func() { p.put(i%ranges, fmt.Sprint(shelf(i%ranges), i)) })
			}
			sent += count
		}
	})
	return p
}

func (p *puts) put(rg int, key string) {
	_, err := p.client.Put(p.ctx, []byte(key), make([]byte, 100))
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.failed++
		return
	}
	if p.acknowledged = append(p.acknowledged, key); p.served[rg].IsZero() {
		p.served[rg] = time.Now()
	}
}

// restart starts processes after a moment, and returns how long after that every range had acknowledged a write.
func (p *puts) restart(rate int, processes ...int) time.Duration {
	p.mu.Lock()
	p.rate = rate
	p.mu.Unlock()
	time.Sleep(200 * time.Millisecond) // for the answers that were on their way
	p.mu.Lock()
	clear(p.served)
	p.mu.Unlock()
	began := time.Now()
	var starting sync.WaitGroup
	for _, i := range processes {
		starting.Go(func() {
			if err := p.Restart(i); err != nil {
				p.t.Error(err)
			}
		})
	}
	starting.Wait()
	for ; time.Since(began) < time.Minute; time.Sleep(20 * time.Millisecond) {
		p.mu.Lock()
		served := slices.Clone(p.served)
		p.mu.Unlock()
		if !slices.ContainsFunc(served, time.Time.IsZero) {
			return slices.MaxFunc(served, time.Time.Compare).Sub(began).Round(10 * time.Millisecond)
		}
	}
	p.t.Fatal("some range has served nothing for a minute")
	return 0
}

// finish ends the load, and checks that every acknowledged write is there.
func (p *puts) finish() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.tasks.Wait()
	stored := map[string]bool{}
	for item, err := range p.client.Scan(p.ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow}).All() {
		p.must(err)
		stored[string(item.Key)] = true
	}
	if i := slices.IndexFunc(p.acknowledged, func(key string) bool { return !stored[key] }); i >= 0 {
		p.t.Fatalf("the acknowledged key %q is lost", p.acknowledged[i])
	}
	p.t.Logf("%d writes were acknowledged and are there; %d failed", len(p.acknowledged), p.failed)
}

// The slow start leaves long logs that no flush has covered, which the nodes must apply again.
func TestServiceAfterEveryNodeCrashes(t *testing.T) {
	p := startPuts(t, 60, 800)
	time.Sleep(150 * time.Second)
	for range 3 {
		for i := range 3 {
			p.Pause(i)
		}
		for i := range 3 {
			p.Kill(i)
		}
		took := p.restart(5000, 0, 1, 2)
		if t.Logf("every range served again %v after the start", took); took > 5*time.Second {
			t.Error("that is over 5 s")
		}
		time.Sleep(10 * time.Second)
	}
	p.finish()
}

func TestCleanRestartBesideADeadNode(t *testing.T) {
	p := startPuts(t, 800, 5000)
	time.Sleep(10 * time.Second)
	p.Kill(2)
	for i := range 6 {
		time.Sleep(5 * time.Second)
		began := time.Now()
		p.Terminate(i % 2)
		stopping := time.Since(began).Round(10 * time.Millisecond)
		took := p.restart(5000, i%2)
		if t.Logf("the stop took %v, and every range served again %v after the start", stopping, took); took > 3*time.Second {
			t.Error("that is over 3 s")
		}
	}
	p.finish()
}

func TestKillsBesideADeadNode(t *testing.T) {
	p := startPuts(t, 800, 5000)
	time.Sleep(10 * time.Second)
	p.Kill(2)
	for i := range 6 {
		time.Sleep(5 * time.Second)
		p.Kill(i % 2)
		t.Logf("every range served again %v after the start", p.restart(5000, i%2))
	}
	p.finish()
}
