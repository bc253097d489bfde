package upgrade

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The last release mislays the record of about one in four span deletes that a split closely follows.
func TestMislaidSpanDeletesHoldAfterTheUpgrade(t *testing.T) {
	const tenants, invoices = 60, 3000
	cluster, programs := startReleased(t)
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	check(t, err)
	defer c.Close()
	ctx := t.Context()
	before, err := c.Now(ctx)
	check(t, err)
	key := func(tenant int, rest string) []byte { return fmt.Appendf(nil, "tenant%03d/%s", tenant, rest) }
	for n := range tenants {
		writes := []client.Write{client.Put(key(n, "z"), []byte("data"))}
		for i := range invoices {
			writes = append(writes, client.Put(key(n, fmt.Sprint("invoice/", i)), []byte("v")))
		}
		_, err = c.Batch(ctx, writes)
		check(t, err)
		_, err = c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete(key(n, "z"))}})
		check(t, err)
		_, err = c.Txn(ctx, client.Txn{Tag: "good", Then: []client.Write{client.DeleteSpan(client.Prefix(key(n, "")))}})
		check(t, err)
		check(t, c.Split(ctx, key(n, "m")))
	}
	for i := range nodes {
		cluster.Terminate(i)
		check(t, cluster.Restart(i))
		if i < nodes-1 {
			programs[1].awaitHealth(false)
		}
	}

	// The repair is asked for as soon as no node of the last release is left. It is refused until the mending has ended.
	all := []client.Span{client.Prefix([]byte("tenant"))}
	plan := client.RewindPlan{Spans: all, To: before, Filter: client.Filter{Tags: []string{"bad"}}}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err = c.Rewind(ctx, plan); !errors.Is(err, client.ErrRefused) || time.Now().After(deadline) {
			check(t, err)
			break
		}
	}
	revived, err := c.Scan(ctx, all, client.ScanOptions{}).Collect()
	if check(t, err); len(revived) > 0 {
		t.Errorf("%d erased keys are back, the first being %s", len(revived), revived[0].Key)
	}
}
