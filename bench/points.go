//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// A point is one mix under one load, on a cluster of one shape. It is written as in 3x2/billing/steady.
type point struct {
	shape     shape
	mix, load string
}

type shape struct{ nodes, cores int }

func (p point) String() string {
	return fmt.Sprintf("%dx%d/%s/%s", p.shape.nodes, p.shape.cores, p.mix, p.load)
}

// pointMix says what a point's requests are, and how they are sent.
type pointMix struct {
	traffic.Mix
	ledger, byEtcd bool
	ledgerKeys
	// secure gives the cluster TLS and logins.
	byHTTP, batches, secure bool
	fewestInBatch           int
	// large, if set, makes the values that are all that the mix reads.
	large func() []byte
}

// ledgerKeys is how a ledger lays out its keys, and how many numbers it draws at a time.
type ledgerKeys struct {
	layout ledger.Layout
	block  int
}

var pointMixes = map[string]pointMix{
	"plain":              {Mix: traffic.Plain},
	"etcd-plain":         {Mix: traffic.Plain, byEtcd: true},
	"billing":            {Mix: traffic.Billing},
	"tls-billing":        {Mix: traffic.Billing, secure: true},
	"http-billing":       {Mix: traffic.Billing, byHTTP: true},
	"https-billing":      {Mix: traffic.Billing, byHTTP: true, secure: true},
	"batch-billing":      {Mix: traffic.Billing, byHTTP: true, batches: true},
	"typescript-billing": {Mix: traffic.Billing, byHTTP: true, batches: true, fewestInBatch: 5},
	"http-100k-binary":   {byHTTP: true, large: largeBinary},
	"http-100k-json":     {byHTTP: true, large: largeDocument},
	"gets":               {},
	"lists":              {Mix: traffic.Mix{Lists: 1}},
	"puts":               {Mix: traffic.Mix{Puts: 1}},
	"transfers":          {Mix: traffic.Mix{Transfers: 1}},
	"ledger":             {Mix: traffic.Billing, ledger: true},
	"invoices":           {Mix: traffic.Mix{Creates: 1}, ledger: true},
	"tenant-ledger":      {Mix: traffic.Billing, ledger: true, ledgerKeys: ledgerKeys{ledger.ByTenant, 1}},
	"tenant-invoices":    {Mix: traffic.Mix{Creates: 1}, ledger: true, ledgerKeys: ledgerKeys{ledger.ByTenant, 1}},
	"block-invoices":     {Mix: traffic.Mix{Creates: 1}, ledger: true, ledgerKeys: ledgerKeys{ledger.ByTenant, 20}},
	"one-range-invoices": {Mix: traffic.Mix{Creates: 1}, ledger: true, ledgerKeys: ledgerKeys{layout: ledger.AllByTenant}},
}

// The pausing load stops the first node's disk for diskPause in every second.
const pausing, diskPause = "pausing", 100 * time.Millisecond

var pointLoads = map[string]func(*rig, context.Context, string, traffic.Mix) error{
	"steady":    (*rig).steady,
	"timeline":  (*rig).timeline,
	pausing:     (*rig).pausing,
	flooded:     (*rig).flooded,
	accompanied: (*rig).accompanied,
	"saturated": func(r *rig, ctx context.Context, what string, mix traffic.Mix) error {
		return r.Closed(ctx, what, mix, rates.Independent, r.options.callers)
	},
	"held": func(r *rig, ctx context.Context, what string, mix traffic.Mix) error { return r.Held(ctx, what, mix) },
	"overload": func(r *rig, ctx context.Context, what string, mix traffic.Mix) error {
		return r.Overload(ctx, what, mix, r.options.callers)
	},
}

func pointUsage() string {
	return fmt.Sprintf("\nA point is NODESxCORES/MIX/LOAD, and each part may be a list, as in 3x2,1x8/billing/steady,saturated.\n  Mixes: %s\n  Loads: %s\n",
		strings.Join(slices.Sorted(maps.Keys(pointMixes)), ", "), strings.Join(slices.Sorted(maps.Keys(pointLoads)), ", "))
}

// parsePoints returns every combination of the shapes, mixes and loads that an argument lists.
func parsePoints(arg string) (points []point, _ error) {
	parts := strings.Split(arg, "/")
	if len(parts) != 3 {
		return nil, fmt.Errorf("%q is not a point.%s", arg, pointUsage())
	}
	for size := range strings.SplitSeq(parts[0], ",") {
		for mix := range strings.SplitSeq(parts[1], ",") {
			for load := range strings.SplitSeq(parts[2], ",") {
				p := point{mix: mix, load: load}
				_, err := fmt.Sscanf(size, "%dx%d", &p.shape.nodes, &p.shape.cores)
				if _, known := pointMixes[mix]; err != nil || !known || pointLoads[load] == nil || min(p.shape.nodes, p.shape.cores) < 1 {
					return nil, fmt.Errorf("%s/%s/%s is not a point.%s", size, mix, load, pointUsage())
				}
				points = append(points, p)
			}
		}
	}
	return points, nil
}

// measurePoints measures those of the chosen points that the system can run. Points in a row share a cluster if they can.
func (t *trial) measurePoints(ctx context.Context) (failures error) {
	var r *rig
	for _, p := range t.points {
		if !t.system.runs(p) || ctx.Err() != nil {
			continue
		}
		var err error
		if r == nil || r.kind != p.rigKind() {
			failures = errors.Join(failures, r.stop())
			r, err = t.startRig(ctx, p.rigKind())
		}
		if err == nil {
			err = r.measure(ctx, p)
		}
		if err != nil {
			log.Printf("  %v failed: %v", p, err)
			failures, r = errors.Join(failures, fmt.Errorf("%v: %w", p, err), r.stop()), nil
		}
	}
	return errors.Join(failures, r.stop())
}

// runs reports whether a point makes sense for the system. The floor and etcd have one shape, and no ledger.
func (s *system) runs(p point) bool {
	peer := s.isFloor || s.ratesOnly == nil && !s.scanOnly
	return s.isEbb || peer && !pointMixes[p.mix].byHTTP && p.rigKind() == rigKind{shape: shape{nodes, coresPerNode}} && (!s.isFloor || p.load != "overload")
}

func (r *rig) steady(ctx context.Context, what string, mix traffic.Mix) error {
	return r.Cost(ctx, what, mix, r.options.rate*float64(r.kind.nodes))
}

func (r *rig) pausing(ctx context.Context, what string, mix traffic.Mix) error {
	until, stop := context.WithCancel(ctx)
	var pauses errgroup.Group
	pauses.Go(func() (err error) {
		for err == nil && traffic.Sleep(until, time.Second-diskPause) == nil {
			err = r.volumes.Pause(0, diskPause)
		}
		return err
	})
	err := r.steady(ctx, what, mix)
	stop()
	return errors.Join(err, pauses.Wait())
}
