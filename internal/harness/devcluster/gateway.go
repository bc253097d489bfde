package devcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// Gateway is an `ebb gateway` process, which ends with its cluster.
type Gateway struct {
	Address, LogFile string

	cluster *Cluster
	args    []string
	process atomic.Pointer[process]
}

// AddGateway starts one with some more flags, and returns once it listens.
func (c *Cluster) AddGateway(flags ...string) (*Gateway, error) {
	c.mu.Lock()
	address, err := c.reserveAny(0)
	g := &Gateway{Address: address, LogFile: filepath.Join(c.options.Dir, fmt.Sprintf("g%d.log", len(c.gateways))), cluster: c}
	g.args = slices.Concat([]string{c.options.Binary, "gateway", "--" + LifelineFlag, "--listen", address, "--endpoints", strings.Join(c.addresses, ",")}, flags)
	c.gateways = append(c.gateways, g)
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return g, g.Restart()
}

// Restart starts the gateway again, killing it first if it still runs. It returns once it listens.
func (g *Gateway) Restart() error {
	if g.process.Load() != nil {
		g.Kill()
	}
	c := g.cluster
	c.mu.Lock()
	p, err := (*process)(nil), errors.New("the cluster has been stopped")
	if !c.stopped {
		p, err = startProcess(g.Address, g.args, g.LogFile, c.crashes)
	}
	if err == nil {
		g.process.Store(p)
	}
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return g.await(context.Background(), "/healthz")
}

// AwaitReady waits until the gateway serves.
func (g *Gateway) AwaitReady(ctx context.Context) error { return g.await(ctx, "/readyz") }

func (g *Gateway) await(ctx context.Context, path string) error {
	return g.process.Load().poll(ctx, func(ctx context.Context) bool { return answersAt(ctx, g.Address, path) })
}

// Pid returns the id of its latest process.
func (g *Gateway) Pid() int { return g.process.Load().cmd.Process.Pid }

// Kill ends it with SIGKILL, and returns when it is gone.
func (g *Gateway) Kill() { g.process.Load().end(syscall.SIGKILL) }

// Terminate ends it with SIGTERM, and returns when it is gone.
func (g *Gateway) Terminate() { g.process.Load().end(syscall.SIGTERM) }

// Pause freezes it.
func (g *Gateway) Pause() { g.process.Load().pause() }

// Resume undoes Pause.
func (g *Gateway) Resume() { g.process.Load().signal(syscall.SIGCONT) }
