//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

const (
	slowRate = 4000
	// Writes are timed for slowPhase before the fault, and for as long from slowPhase after it began.
	slowPhase = 10 * time.Second
)

func init() {
	scenarios = append(scenarios,
		scenario{"slow-link", "write p99, 10 s after one node's network turns lossy or slow", (*trial).slowLink, false, true},
		scenario{"slow-disk", "the same for its disk; it needs root, to mount volumes", (*trial).slowDisk, false, true})
}

func (t *trial) slowLink(ctx context.Context) error {
	delay := func(c *faults.Cluster, node int) func() error { return c.DelayFrom(node, 50*time.Millisecond) }
	return errors.Join(t.slowNode(ctx, "25% loss", nil, (*faults.Cluster).LoseFrom), t.slowNode(ctx, "50 ms of delay", nil, delay))
}

func (t *trial) slowDisk(ctx context.Context) error {
	dir, err := os.MkdirTemp(t.dir, "volumes-")
	if err != nil {
		return err
	}
	volumes, err := faults.NewVolumes(dir, nodes)
	if err != nil {
		return err
	}
	return errors.Join(t.slowNode(ctx, "a slow disk", volumes, (*faults.Cluster).SlowDisk), volumes.Unmount(), os.RemoveAll(dir))
}

func (t *trial) slowNode(ctx context.Context, how string, volumes faults.Volumes, harm func(*faults.Cluster, int) func() error) (err error) {
	t = &trial{options: t.options, system: t.system, results: t.results, proxied: true, volumes: volumes}
	defer func() { err = errors.Join(err, t.stop()) }()
	if err := t.start(ctx, 0, 0); err != nil {
		return err
	}
	c := t.ebb()
	node, err := c.leader(ctx)
	if err != nil {
		return err
	}
	run := t.checked.Start(ctx, offered(traffic.Plain, slowRate), "calm")
	_ = traffic.Sleep(ctx, slowPhase)
	run.SetPhase("turning")
	mend := harm(c.proxies, node)
	_ = traffic.Sleep(ctx, slowPhase)
	run.SetPhase("slow")
	_ = traffic.Sleep(ctx, slowPhase)
	log := run.Stop()
	status, statusErr := c.client.Status(ctx)
	if err := errors.Join(mend(), statusErr, ctx.Err()); err != nil {
		return err
	}
	calm, slow := log.Phase("calm"), log.Phase("slow")
	named := slices.DeleteFunc(status.Problems, func(p client.Problem) bool { return p.Node == 0 || p.Range != 0 })
	t.report("One node has "+how+": calm write p99, ms", calm.Writes.Millis(99))
	t.report("One node has "+how+": write p99 from 10 s on, ms", slow.Writes.Millis(99))
	t.report("One node has "+how+": read p99 from 10 s on, ms", slow.Reads.Millis(99))
	t.report("One node has "+how+": failed requests", float64(log.Phase("turning").Failed+slow.Failed))
	t.report("One node has "+how+": nodes that status names", float64(len(named)))
	return nil
}
