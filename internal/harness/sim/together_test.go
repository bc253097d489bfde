//go:build integration

package sim

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// splitsAfter returns where a cluster of one range has split once a script has used it.
func splitsAfter(t *testing.T, rangeBytes uint64, together [][]byte, script func(*cluster, *client.Client) error) (splits []string) {
	s := calm(3)
	s.splitKeys, s.settings.RangeBytes = nil, rangeBytes
	cl, ctx := newCluster(world.New(1), Options{}, s), context.Background()
	must := func(err error) {
		if err != nil {
			cl.fail("scenario", "%v", err)
		}
	}
	err := cl.world.Run(cl.driver, 10*maxEvents, func() {
		cl.found()
		db := client.Over(cl.driver, cl.network.Attach("load", cl.driver), client.Options{Endpoints: cl.others()})
		if len(together) > 0 {
			_, err := db.KeepTogether(ctx, together, nil)
			must(err)
		}
		must(script(cl, db))
		cl.driver.Sleep(2 * time.Second)
		for r, err := range db.Ranges(ctx, client.All()) {
			if must(err); len(r.Span.Start) > 0 {
				splits = append(splits, string(r.Span.Start))
			}
		}
		cl.shutDown()
	})
	if err != nil {
		t.Fatal(err)
	}
	return splits
}

// readAt returns a script that reads keys at a rate, for long enough to bring about one split by load.
func readAt(rate int, key func(n int) []byte) func(*cluster, *client.Client) error {
	const seconds, callers = 17, 100
	return func(cl *cluster, db *client.Client) (failure error) {
		began, sent := cl.world.Now(), 0
		sched.Parallel(cl.driver, callers, callers, func(int) {
			for sent < rate*seconds {
				n := sent
				sent++
				cl.driver.Sleep(began + time.Duration(n)*time.Second/time.Duration(rate) - cl.world.Now())
				if _, _, err := db.GetMany(context.Background(), [][]byte{key(n)}, client.Current); err != nil {
					failure = err
				}
			}
		})
		return failure
	}
}

var byTenant = [][]byte{[]byte("t/*/")}

// Thirty tenants grow to 3 KiB each, and one to 60 KiB, in ranges of 16 KiB whose leaders restart.
func TestSplitsBySizeFallBetweenTenants(t *testing.T) {
	t.Parallel()
	splits := splitsAfter(t, 16<<10, byTenant, func(cl *cluster, db *client.Client) error {
		for round := range 10 {
			var writes []client.Write
			for n := range 50 {
				tenant := fmt.Sprintf("%02d", n)
				if n >= 30 {
					tenant = "15-large"
				}
				writes = append(writes, client.Put(fmt.Appendf(nil, "t/%s/%d-%d", tenant, round, n), make([]byte, 270)))
			}
			cl.eventually("the writes", func() error { _, err := db.Batch(context.Background(), writes); return err })
			if cl.driver.Sleep(time.Second); round%4 == 1 {
				cl.during(cl.powerOff(cl.replicasOf("t/20/")[0]), time.Second)
			}
		}
		cl.driver.Sleep(10 * time.Second)
		return nil
	})
	others := slices.DeleteFunc(slices.Clone(splits), func(key string) bool { return strings.HasPrefix(key, "t/15-large/") })
	if len(others) < 5 || len(splits)-len(others) < 4 || slices.ContainsFunc(others, func(key string) bool { return !strings.HasSuffix(key, "/") }) {
		t.Errorf("the ranges start at %q", splits)
	}
}

func TestSplitsByLoadFallBetweenTenants(t *testing.T) {
	if testing.Short() {
		t.Skip("each case makes 200,000 requests")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		// Each letter is a tenant with an equal share of the requests.
		tenants, split string
	}{
		"before the busiest":    {"aabbb", "t/b/"},
		"after the busiest":     {"aaabb", "t/a0"},
		"one alone is too busy": {"a", "t/a/?"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			splits := splitsAfter(t, 1<<20, byTenant, readAt(12_000, func(n int) []byte {
				return fmt.Appendf(nil, "t/%c/%d", c.tenants[n%len(c.tenants)], n/16%10)
			}))
			if len(splits) != 1 {
				t.Fatalf("the ranges start at %q", splits)
			} else if matches, _ := path.Match(c.split, splits[0]); !matches {
				t.Errorf("the range split at %q, and should have at %q", splits[0], c.split)
			}
		})
	}
}
