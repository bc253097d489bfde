//go:build linux

package main

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// A sign is something that a node may have done between two scrapes, and that can explain a slow window.
type sign struct {
	name string
	read func(before, after metrics) float64
}

var signs = []sign{
	{"cpu", growth("process_cpu_seconds_total", 1e3)},
	{"loop", longest("ebb_loop_delay_seconds")},
	{"sync", longest("ebb_log_sync_seconds")},
	{"gc", growth("go_gc_duration_seconds_count", 1)},
	{"grew", growth("process_resident_memory_bytes", 1e-6)},
	{"flush", growth(`ebb_budget_spent_seconds_total{class="flush"}`, 1e3)},
	{"compact", growth(`ebb_budget_spent_seconds_total{class="compaction"}`, 1e3)},
	{"maintain", growth(`ebb_budget_spent_seconds_total{class="maintenance"}`, 1e3)},
	{"held", growth(`ebb_slow_request_stage_seconds_count{stage="admission"}`, 1)},
	{"busy", growth("ebb_busy_total", 1)},
	{"elections", growth("ebb_elections_total", 1)},
	{"splits", growth("ebb_replicas", 1)},
}

func growth(series string, unit float64) func(before, after metrics) float64 {
	return func(before, after metrics) float64 { return unit * (after[series] - before[series]) }
}

// longest reads the bound, in milliseconds, of the highest bucket of a histogram that has gained.
func longest(histogram string) func(before, after metrics) float64 {
	return func(before, after metrics) float64 {
		bound := 125e-6
		for bound < 16 && growth(fmt.Sprintf(`%s_bucket{le="%g"}`, histogram, bound), 1)(before, after) < growth(histogram+"_count", 1)(before, after) {
			bound *= 2
		}
		return 1e3 * bound
	}
}

// timeline is the load for finding out what makes a rate stall.
func (r *rig) timeline(ctx context.Context, what string, mix traffic.Mix) error {
	before := make([]metrics, len(r.endpoints))
	var own generatorUse
	return r.Timeline(ctx, what, mix, r.options.rate*float64(r.kind.nodes), func() string {
		after, err := r.scrapeEach(ctx)
		if err != nil {
			return err.Error()
		}
		found := []string{own.describe()}
		for _, s := range signs {
			var each []string
			for node := range after {
				each = append(each, strconv.Itoa(int(s.read(before[node], after[node]))))
			}
			if slices.ContainsFunc(each, func(figure string) bool { return figure != "0" }) {
				found = append(found, s.name, strings.Join(each, "/"))
			}
		}
		before = after
		return strings.Join(found, " ")
	})
}

func (r *rig) scrapeEach(ctx context.Context) ([]metrics, error) {
	all := make([]metrics, len(r.endpoints))
	var scraping errgroup.Group
	for node, endpoint := range r.endpoints {
		scraping.Go(func() (err error) {
			all[node], err = scrape(ctx, []string{endpoint})
			return err
		})
	}
	return all, scraping.Wait()
}

// generatorUse is what this process had used when it was last described. A stall may be its own.
type generatorUse struct {
	unix.Rusage
	debug.GCStats
}

func (u *generatorUse) describe() string {
	before := *u
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u.Rusage) // it fails only for a bad argument
	debug.ReadGCStats(&u.GCStats)
	return fmt.Sprintf("(user %d sys %d faults %d gc %d tasks %d)",
		(u.Utime.Nano()-before.Utime.Nano())/1e6, (u.Stime.Nano()-before.Stime.Nano())/1e6, u.Minflt-before.Minflt, u.NumGC-before.NumGC, runtime.NumGoroutine())
}
