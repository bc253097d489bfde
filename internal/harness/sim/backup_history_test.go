package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

const backupHistoryRule = "history from backups"

// Writes, rewinds, restores, splits and erasures go on in a storm. The feed then says what happened, and the cluster forgets it.
func TestBackupsTellWhatTheClusterHasForgotten(t *testing.T) {
	s := calm(3)
	s.splitKeys, s.settings.RepairAfter = []string{"e", "t/1/3", "t/3/"}, 3*time.Second
	play(t, s, func(c *cluster) {
		r, ctx := c.newRestorers(), context.Background()
		c.announcesReverts = true
		c.stormOver(r.traffic, faultsBesideErasures(), 4*time.Second, time.Second)
		r.settle()
		r.driver.Sleep(11 * time.Second) // a request of unknown outcome has then landed or expired
		r.eventually("rewinds to end", r.endJobs)
		from, to := r.times[0], r.mustScan(client.AsOfNow).at
		clear(r.history)
		r.readHistory(from, to)
		r.backUp()
		r.eventually("the pin to go", func() error { return c.admin.client.Unpin(ctx, "all") })
		c.driver.Sleep(4 * c.settings.Retention)
		r.eventually("the storm to leave the window", func() error { // an abandoned preview's pin may hold it for a while
			if _, err := r.scan(c.admin, to); !errors.Is(err, client.ErrTooOld) {
				return errors.New("it can still be read")
			}
			return nil
		})
		r.checkBackupHistory(from, to)
		r.stopBackups()
		r.tenancy.end()
	})
}

// checkBackupHistory compares each key's history, and the counts by tag and time, with what the feed gave.
func (r *restorers) checkBackupHistory(from, to client.Timestamp) {
	ctx, width := context.Background(), 700*time.Millisecond
	h, err := client.OpenBackupHistory(ctx, r.admin.client, backupURL)
	if err != nil {
		r.fail(backupHistoryRule, "%v", err)
	}
	show := func(v client.Version) string { return fmt.Sprint(v.At, v.Exists, string(v.Value), v.Tag) }
	var spans []client.Span
	want, got := map[string]uint64{}, map[string]uint64{}
	for _, key := range r.keys {
		versions, err := collect(h.History(ctx, []byte(key), client.HistoryOptions{}))
		if keys.Has(keySet(r.asked), []byte(key)) { // its erasure may have failed
			continue
		}
		versions = slices.DeleteFunc(versions, func(v client.Version) bool { return v.At <= from })
		slices.Reverse(versions)
		if err != nil || !slices.EqualFunc(versions, r.history[key], func(a, b client.Version) bool { return show(a) == show(b) }) {
			r.fail(backupHistoryRule, "%s has the history %v, %v, and the feed gave %v", key, versions, err, r.history[key])
		}
		spans = append(spans, client.Key([]byte(key)))
		for _, v := range versions {
			want[fmt.Sprint(v.Tag, " in ", int64(v.At-from-1)/width.Microseconds())]++
		}
	}
	chart, _, err := h.Activity(ctx, spans, client.ActivityOptions{From: from, To: to, Width: width})
	for _, tag := range chart.Tags {
		for i, n := range tag.Writes {
			if n > 0 {
				got[fmt.Sprint(tag.Tag, " in ", i)] = n
			}
		}
	}
	if err != nil || len(want) == 0 || slices.ContainsFunc(h.Gaps, func(gap client.Interval) bool { return gap.After < to }) || !maps.Equal(got, want) {
		r.fail(backupHistoryRule, "the chart has %v, %v, with the gaps %v, and the feed gave %v", got, err, h.Gaps, want)
	}
}
