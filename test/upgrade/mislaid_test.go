//go:build integration

package upgrade

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// mislaySpanDeletes runs testdata/mislay.
func (s *site) mislaySpanDeletes() {
	check(s.t, runAll(exec.Command(release2.path(s.t, "mislay"), s.Endpoints()...)))
}

func TestMislaidSpanDeletesHoldAfterTheUpgrade(t *testing.T) {
	s := startRelease(t, release2, nodes)
	s.mislaySpanDeletes()
	s.upgrade()

	// The repair is asked for as soon as the nodes listen. It is refused until the mending has ended.
	c, ctx, all := s.client(), t.Context(), []client.Span{client.Prefix([]byte("tenant"))}
	plan := client.RewindPlan{Spans: all, Filter: client.Filter{Tags: []string{"bad"}}, AcceptOldHistory: true, NotCounters: all}
	eventually(t, func() error {
		_, err := c.Rewind(ctx, plan)
		if !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnavailable) {
			check(t, err)
		}
		return err
	})
	revived, err := c.Scan(ctx, all, client.ScanOptions{}).Collect()
	if check(t, err); len(revived) > 0 {
		t.Errorf("%d erased keys are back, the first being %s", len(revived), revived[0].Key)
	}
	s.next.awaitHealth(newest)
}

// The span deletes are mislaid in a range that then loses two of its three disks. The other ranges finish the upgrade.
func TestMendingEndsBesideAnAbandonedRange(t *testing.T) {
	s := startRelease(t, release2, 5)
	s.mislaySpanDeletes()
	c, ctx := s.upgradeWithoutTheLastRange(), t.Context()

	repair := func(key []byte) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		before, err := c.Put(ctx, key, []byte("good"))
		if err == nil {
			_, err = c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Delete(key)}})
		}
		if err == nil {
			_, err = c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix(key)}, To: before, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}})
		}
		return err
	}
	eventually(t, func() error {
		for r, err := range c.Ranges(ctx, client.All()) {
			if err != nil {
				return err
			} else if r.Leader != 0 {
				return repair(append(slices.Clip(r.Span.Start), "-repaired"...))
			}
		}
		return errors.New("no range serves")
	})
}
