//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/base/knob"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

func init() { pointLoads["knobs"] = (*rig).knobs }

// knobs sets the FACTORS, such as "a=1 b=1|b=2,c=1", at random for each turn of 250 ms, under each of the loads in RATES for -hold.
// It prints a row for each turn, which knobs.py fits.
func (r *rig) knobs(ctx context.Context, _ string, mix traffic.Mix) error {
	s, closeAll, err := r.Warm(ctx, rates.Independent, mix)
	if err != nil {
		return err
	}
	defer closeAll()
	for field := range strings.FieldsSeq(os.Getenv("RATES")) {
		rate, _ := strconv.ParseFloat(field, 64)
		if rate == 0 {
			r.closedKnobs(ctx, s, mix)
			continue
		}
		run := traffic.Start(ctx, s, r.Data, rates.Poisson(mix, rate), "warmup")
		time.Sleep(4 * time.Second)
		clear(knob.Table)
		var rows []string
		for end := time.Now().Add(r.Hold); time.Now().Before(end); {
			run.SetPhase("warmup")
			chosen := []string{os.Getenv("ALWAYS")}
			for factor := range strings.FieldsSeq(os.Getenv("FACTORS")) {
				levels := append(strings.Split(factor, "|"), "")
				chosen = append(chosen, levels[rand.IntN(len(levels))])
			}
			var values [128]int64
			for setting := range strings.SplitSeq(strings.Join(chosen, ","), ",") {
				if name, value, ok := strings.Cut(setting, "="); ok {
					values[name[0]], _ = strconv.ParseInt(value, 10, 64)
				}
			}
			for name, v := range values {
				knob.Set(byte(name), v)
			}
			time.Sleep(50 * time.Millisecond)
			run.SetPhase(strconv.Itoa(len(rows)))
			began := time.Now()
			used, _ := rates.CPUDuring(ctx, r.Pids, 200*time.Millisecond)
			rows = append(rows, fmt.Sprintf("row %s -;%s %.1f", field, strings.Join(chosen[1:], ";"), 1e6*used/rate/time.Since(began).Seconds()))
		}
		log := run.Stop()
		for i, row := range rows {
			turn := log.Phase(strconv.Itoa(i))
			row += fmt.Sprint(" ", turn.All().Millis(99))
			for _, h := range []latency.Histogram{turn.Gets, turn.Puts, turn.Transfers} {
				row += fmt.Sprint(" ", h.Millis(50), " ", h.Millis(99))
			}
			fmt.Println(row, turn.Late.Millis(99))
		}
		printStamps()
	}
	return nil
}

// printStamps gives the mean of each stage, for the middle fifth of each kind of request and for its slowest 1%.
func printStamps() {
	if knob.Table != nil {
		fmt.Println("total: unread queue admission conflict storage confirmation replication coordination unsent client")
	}
	for kind, name := range []string{"get", "put", "transfer", "list"} {
		var all []knob.Stamps
		for _, s := range knob.Table {
			if s.Kind == int64(kind) && s.Sent != 0 && s.Done != 0 && s.Written != 0 && s.Got != 0 {
				all = append(all, s)
			}
		}
		slices.SortFunc(all, func(a, b knob.Stamps) int { return int(a.Got - a.Sent - b.Got + b.Sent) })
		for _, part := range [][]knob.Stamps{all[len(all)*2/5 : len(all)*3/5], all[len(all)*99/100:]} {
			if len(part) == 0 {
				continue
			}
			var sums [11]float64
			for _, s := range part {
				parts := []int64{s.Got - s.Sent, s.Read - s.Sent}
				for _, d := range s.Spent {
					parts = append(parts, int64(d))
				}
				for i, d := range append(parts, s.Written-s.Done, s.Got-s.Written) {
					sums[i] += float64(d) / 1e6 / float64(len(part))
				}
			}
			fmt.Printf("%-8s %.1f: %.2f\n", name, sums[0], sums[1:])
		}
	}
}

// closedKnobs has the settings in TRIALS take turns of two seconds under callers in a closed loop.
func (r *rig) closedKnobs(ctx context.Context, s traffic.Server, mix traffic.Mix) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chooser, served, slow := traffic.NewChooser(r.Data, mix, 1), atomic.Int64{}, atomic.Int64{}
	var stop atomic.Bool
	var running sync.WaitGroup
	for n := range r.options.callers {
		running.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for random := rand.New(rand.NewPCG(1, uint64(n))); !stop.Load(); served.Add(1) {
				began := time.Now()
				if _ = s.Do(ctx, chooser.Draw(random)); time.Since(began) > 100*time.Millisecond {
					slow.Add(1)
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	trials := strings.Fields(os.Getenv("TRIALS"))
	results := make([]string, len(trials))
	for end := time.Now().Add(r.Hold); time.Now().Before(end); {
		for _, i := range rand.Perm(len(trials)) {
			for name := range 128 {
				knob.Set(byte(name), 0)
			}
			for setting := range strings.SplitSeq(trials[i], ",") {
				if name, value, ok := strings.Cut(setting, "="); ok {
					v, _ := strconv.ParseInt(value, 10, 64)
					knob.Set(name[0], v)
				}
			}
			time.Sleep(1200 * time.Millisecond)
			before, slowBefore := served.Load(), slow.Load()
			used, _ := rates.CPUDuring(ctx, r.Pids, time.Second)
			n := float64(served.Load() - before)
			results[i] += fmt.Sprintf(" %.1fk/%.0f/%.1f%%", n/1000, 1e6*used/n, 100*float64(slow.Load()-slowBefore)/n)
		}
	}
	stop.Store(true)
	running.Wait()
	for i, trial := range trials {
		fmt.Println("closed", trial, results[i])
	}
}
