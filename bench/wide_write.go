//go:build linux

package main

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

func init() {
	scenarios = append(scenarios, scenario{name: "wide-write", about: "one client writes 100 keys at once, in 3 ranges and in all 30", run: (*trial).wideWrite})
}

// wideWrite writes keys drawn at random from the first few ranges, or from all, and then reads some back.
func (t *trial) wideWrite(ctx context.Context) error {
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	for _, width := range []struct {
		what   string
		ranges int
	}{{"Write 100 keys in 3 ranges", 3}, {"Write 100 keys in 30 ranges", ranges}} {
		end := append(t.splits(), t.data.Fixed().End)[width.ranges-1]
		var took latency.Histogram
		for begin := time.Now(); time.Since(begin) < t.step; {
			var changes []record.Change
			for drawn := make(map[record.Change]bool); len(changes) < 100; {
				if change := (record.Change{Key: t.anyKey()}); change.Key < end && !drawn[change] {
					changes, drawn[change] = append(changes, change), true
				}
			}
			sent := time.Now()
			if _, err := t.checked.Write(ctx, record.Untagged, changes...); err != nil {
				return err
			}
			took.Record(time.Since(sent))
			if err := t.checked.Get(ctx, changes[99].Key); err != nil {
				return err
			}
		}
		t.report(width.what+": p50, ms", took.Millis(50))
		t.report(width.what+": p99, ms", took.Millis(99))
	}
	return nil
}
