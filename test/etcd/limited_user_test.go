//go:build long

package etcd_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestLimitedUserStallsTheOthers(t *testing.T) {
	c := startSecure(t)
	reports, billing := c.login(t, "reports", client.CanRead), c.login(t, "billing", client.CanWrite)
	must(c.native(t).SetRate(patient(t), "reports", 100))
	pay := func() error {
		began := time.Now()
		for range 5 {
			if _, err := billing.Put(patient(t), "a/payment", "1"); err != nil {
				return fmt.Errorf("another user's put is held up: %w", err)
			}
		}
		if took := time.Since(began); took > 5*time.Second {
			return fmt.Errorf("another user's put is held up: five took %v", took)
		}
		return nil
	}
	check(t, pay())
	ctx, cancel := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	for range 600 * len(c.Endpoints()) {
		flood.Go(func() {
			for ctx.Err() == nil {
				_, _ = reports.Get(ctx, "a/invoice") // Many are refused.
			}
		})
	}
	time.Sleep(10 * time.Second)
	knownbug.Shows(t, "is held up", pay())
}
