//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// crowdCost is what has been spent up to some moment. The packets and dials are those of every process on the machine.
type crowdCost struct{ nodeSeconds, packets, dials float64 }

// elections counts handovers too.
func (r *crowdRig) elections(ctx context.Context) (total float64, err error) {
	for i := range uint32(*crowdNodes) {
		s, err := r.admin.NodeStatus(ctx, i+1)
		if err != nil {
			return 0, err
		}
		total += float64(s.Elections)
	}
	return total, nil
}

func (r *crowdRig) costSoFar() (cost crowdCost, err error) {
	for _, seconds := range r.cpuSeconds() {
		cost.nodeSeconds += seconds
	}
	self, err := procfs.Self()
	if err != nil {
		return cost, err
	}
	counts, err := self.Snmp()
	if err == nil {
		cost.packets, cost.dials = *counts.OutSegs, *counts.ActiveOpens
	}
	return cost, err
}

// reportCosts follows a crowd second by second, and compares its whole cost with that of its last quarter, when it is warmest.
func (r *crowdRig) reportCosts(what string) error {
	costs := make([]crowdCost, r.job.Lasts/time.Second+1)
	for i := range costs {
		time.Sleep(time.Until(r.job.Start) + time.Duration(i)*time.Second)
		var err error
		if costs[i], err = r.costSoFar(); err != nil {
			return err
		}
	}
	for _, measure := range []struct {
		name string
		of   func(crowdCost) float64
	}{
		{"the nodes' µs a call", func(c crowdCost) float64 { return c.nodeSeconds * 1e6 / *crowdRate }},
		{"packets a call", func(c crowdCost) float64 { return c.packets / *crowdRate }},
		{"dials a second", func(c crowdCost) float64 { return c.dials }},
	} {
		mean := func(from, to int) float64 {
			return (measure.of(costs[to]) - measure.of(costs[from])) / float64(to-from)
		}
		figures := make([]string, len(costs)-1)
		for i := range figures {
			figures[i] = fmt.Sprintf("%.4g", mean(i, i+1))
		}
		log.Printf("  %s, in each second: %s", measure.name, strings.Join(figures, " "))
		r.report(what+": "+measure.name, mean(0, len(figures)))
		r.report(what+": "+measure.name+" at the end", mean(len(figures)*3/4, len(figures)))
	}
	return nil
}
