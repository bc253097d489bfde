//go:build linux

package rates

import (
	"context"
	"errors"
	"log"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	// overloadFactor times the peak is offered for overloadFor, which is twice as long as a request waits.
	overloadFactor, overloadFor = 3, 2 * requestTimeout
	// recoverySeconds is how long half of the peak is offered afterwards.
	recoverySeconds = 12
)

// Overload finds the rate of a closed loop, offers three times that, and then times the return to normal under half of it.
func (t *Target) Overload(ctx context.Context, what string, mix traffic.Mix, callers int) error {
	s, closeAll, err := t.Warm(ctx, Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	peak, _, err := t.saturate(ctx, s, mix, callers)
	if err != nil {
		return err
	}
	flood := traffic.Start(ctx, s, t.Data, Poisson(mix, overloadFactor*peak.Served), "flood")
	cpu, err := t.measure(ctx, overloadFor)
	log.Printf("    the servers used %.1f cores in the flood", cpu/overloadFor.Seconds())
	// What the flood has left in flight is still being served, or failing, when the usual traffic starts.
	flooded := make(chan float64)
	go func() { flooded <- float64(flood.Stop().Phase("flood").Ended) / overloadFor.Seconds() }()
	usual := traffic.Start(ctx, s, t.Data, Poisson(mix, peak.Served/2), "0")
	for second := range recoverySeconds {
		usual.SetPhase(strconv.Itoa(second))
		err = errors.Join(err, traffic.Sleep(ctx, time.Second))
	}
	after, served := usual.Stop(), <-flooded
	normalFrom := recoverySeconds // the first second that is within the limit
	for second := recoverySeconds - 1; second >= 0; second-- {
		stats := after.Phase(strconv.Itoa(second))
		all := stats.All()
		log.Printf("    second %d after the flood: p50 %.1f ms, p99 %.1f ms, %d failed", second, all.Millis(50), all.Millis(99), stats.Failed)
		if stats.Failed == 0 && all.Millis(99) <= 1000*traffic.LatencyLimit.Seconds() {
			normalFrom = second
		}
	}
	t.Report(what+": peak, ops/s", peak.Served)
	t.Report(what+": served under three times that, % of the peak", 100*served/peak.Served)
	t.Report(what+": seconds until normal", float64(normalFrom))
	return err
}
