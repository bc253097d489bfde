package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

const mislayingTenants = 60

// mislaySpanDeletes has each tenant's keys erased after a bad deletion of one, and returns a time before that.
// The last release mislays the record of about one in four span deletes that a split closely follows.
func mislaySpanDeletes(t *testing.T, cluster *devcluster.Cluster) (*client.Client, client.Timestamp) {
	const invoices = 3000
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	check(t, err)
	t.Cleanup(func() { c.Close() })
	ctx := t.Context()
	before, err := c.Now(ctx)
	check(t, err)
	key := func(tenant int, rest string) []byte { return fmt.Appendf(nil, "tenant%03d/%s", tenant, rest) }
	for n := range mislayingTenants {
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
	return c, before
}

func TestMislaidSpanDeletesHoldAfterTheUpgrade(t *testing.T) {
	cluster, programs := startReleased(t)
	c, before := mislaySpanDeletes(t, cluster)
	for i := range nodes {
		cluster.Terminate(i)
		check(t, cluster.Restart(i))
		if i < nodes-1 {
			programs[1].awaitHealth(false)
		}
	}

	// The repair is asked for as soon as no node of the last release is left. It is refused until the mending has ended.
	ctx, all := t.Context(), []client.Span{client.Prefix([]byte("tenant"))}
	plan := client.RewindPlan{Spans: all, To: before, Filter: client.Filter{Tags: []string{"bad"}}}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if _, err := c.Rewind(ctx, plan); !errors.Is(err, client.ErrRefused) || time.Now().After(deadline) {
			check(t, err)
			break
		}
	}
	revived, err := c.Scan(ctx, all, client.ScanOptions{}).Collect()
	if check(t, err); len(revived) > 0 {
		t.Errorf("%d erased keys are back, the first being %s", len(revived), revived[0].Key)
	}
	programs[1].awaitHealth(true)
}

// The span deletes are mislaid in a range that then loses two of its three disks. The other ranges finish the upgrade.
func TestMendingEndsBesideAnAbandonedRange(t *testing.T) {
	cluster, _ := startReleasedNodes(t, 5)
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	check(t, err)
	defer c.Close()
	ctx := t.Context()
	for n := range 60 {
		key := func(rest string) []byte { return fmt.Appendf(nil, "tenant%03d/%s", n, rest) }
		var writes []client.Write
		for i := range 3000 {
			writes = append(writes, client.Put(key(fmt.Sprint("invoice/", i)), []byte("v")))
		}
		_, err = c.Batch(ctx, writes)
		check(t, err)
		_, err = c.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix(key("")))}})
		check(t, err)
		check(t, c.Split(ctx, key("m")))
	}
	var ranges []client.Range
	for r, err := range c.Ranges(ctx, client.All()) {
		check(t, err)
		ranges = append(ranges, r)
	}
	gone := ranges[len(ranges)-1].Voters[:2]
	members, err := c.Nodes(ctx)
	check(t, err)
	for _, n := range members {
		if slices.Contains(gone, n.ID) {
			cluster.Kill(slices.Index(cluster.Endpoints(), n.Address))
		}
	}
	for _, n := range members {
		if i := slices.Index(cluster.Endpoints(), n.Address); !slices.Contains(gone, n.ID) {
			cluster.Terminate(i)
			check(t, cluster.Restart(i))
		}
	}

	repair := func(key []byte) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		before, err := c.Put(ctx, key, []byte("good"))
		if err == nil {
			_, err = c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete(key)}})
		}
		if err == nil {
			_, err = c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix(key)}, To: before, Filter: client.Filter{Tags: []string{"bad"}}})
		}
		return err
	}
	finish := func() error {
		status, err := c.Status(ctx)
		for _, n := range status.Nodes {
			if n.Waiting != nil {
				_ = c.Trust(ctx, *n.Waiting) // or the next time
			}
		}
		if err = errors.Join(err, c.AbandonNode(ctx, gone[0]), c.AbandonNode(ctx, gone[1])); err != nil {
			return err
		}
		for r, err := range c.Ranges(ctx, client.All()) {
			if err != nil {
				return err
			} else if r.Leader != 0 {
				return repair(append(slices.Clip(r.Span.Start), "-repaired"...))
			}
		}
		return errors.New("no range serves")
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if err = finish(); err == nil || time.Now().After(deadline) {
			check(t, err)
			return
		}
	}
}

// A node of the last release plans a repair without asking whether the mending has ended. The nodes of this build need take no part.
func TestOldCoordinatorRevivesErasedKeysDuringTheUpgrade(t *testing.T) {
	cluster, programs := startReleased(t)
	c, before := mislaySpanDeletes(t, cluster)
	cluster.Terminate(0)
	check(t, cluster.Restart(0))
	programs[1].awaitHealth(false)

	// The node that is asked coordinates, and either build may be.
	var revived error
	for n := 0; n < mislayingTenants && revived == nil; n++ {
		spans := []client.Span{client.Prefix(fmt.Appendf(nil, "tenant%03d/", n))}
		asker, err := client.Open(client.Options{Endpoints: cluster.Endpoints()[1:]})
		check(t, err)
		_, err = asker.Rewind(t.Context(), client.RewindPlan{Spans: spans, To: before, Filter: client.Filter{Tags: []string{"bad"}}})
		if asker.Close(); !errors.Is(err, client.ErrRefused) {
			check(t, err)
		}
		rows, err := c.Scan(t.Context(), spans, client.ScanOptions{}).Collect()
		if check(t, err); len(rows) > 0 {
			revived = fmt.Errorf("the erased key %s is back", rows[0].Key)
		}
	}
	knownbug.Shows(t, `^the erased key tenant\d+/z is back`, revived)
}
