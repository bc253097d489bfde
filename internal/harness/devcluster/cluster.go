// Package devcluster runs a cluster of real node processes on this machine, for `ebb dev`, the
// drill and tests. No node outlives the process that started it, however that ends.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// startTimeout bounds the wait for a node to listen or to serve.
const startTimeout = 2 * time.Minute

// Options describes a cluster. Only Dir is required.
type Options struct {
	// Binary is the ebb program. The default is this process's own.
	Binary string
	// Dir holds node i's data in n<i> and its log in n<i>.log. A cluster already there is resumed,
	// with all its nodes at their old addresses.
	Dir string
	// Nodes is how many to run, at least. The default is 3.
	Nodes int
	// Port is node 0's; node i gets Port+i. If it is 0 they get free ones.
	Port int
	// Host gives node i's IP address, which must be one of this machine's. The default is 127.0.0.1.
	Host func(i int) string
	// SplitKeys divide a new cluster into ranges.
	SplitKeys [][]byte
	// Settings' non-zero fields are applied, to a resumed cluster too.
	Settings *pb.Settings
	// Undeclared leaves a new cluster whose Settings name no counters as `ebb init` does, so that its repairs ask. Otherwise it declares none.
	Undeclared bool
	// Zones, if set, puts node i in zone z<i mod Zones>.
	Zones int
	// NodeArgs gives node i more flags. They replace the usual ones of the same names.
	NodeArgs func(i int) []string
	// Wrap gives a command, such as taskset, that node i is started through. It must exec the node.
	Wrap func(i int) []string
	// Admin is how to reach nodes that NodeArgs has given certificates.
	Admin transport.Config
	// Unformed has Start return as soon as the nodes listen, and leaves `ebb init` and `ebb nodes trust` to the caller.
	Unformed bool
	// Waiting, if set, is told each thing that is wrong with the cluster while its start takes long.
	Waiting func(problem string)
}

// Cluster is a set of node processes, numbered from 0. It is safe for concurrent use.
type Cluster struct {
	options Options
	crashes chan error

	mu        sync.Mutex
	addresses []string
	claims    []io.Closer // see reserve
	processes []*process
	gateways  []*Gateway
	stopped   bool
	// left has the addresses of the nodes that were found to be decommissioned or lost at the start.
	left []string
}

// Start starts or resumes a cluster, and returns when every node serves that has not left it. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, crashes: make(chan error, 64)}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.options.Binary == "" {
		if c.options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.options.Nodes == 0 {
		c.options.Nodes = 3
	}
	if err := c.planAddresses(); err != nil {
		return err
	}
	c.processes = make([]*process, len(c.addresses))
	for i := range c.addresses {
		if err := c.launch(i); err != nil {
			return err
		}
	}
	for i := range c.addresses {
		if err := c.await(ctx, i, "/healthz"); err != nil {
			return err
		}
	}
	before, err := Saved(c.options.Dir)
	if err = errors.Join(err, c.saveAddresses()); err != nil || c.options.Unformed {
		return err
	}
	return c.form(ctx, len(before))
}

// await waits until a page of node i answers 200.
func (c *Cluster) await(ctx context.Context, i int, path string) error {
	return c.poll(ctx, i, func(ctx context.Context) bool { return c.answers(ctx, i, path) })
}

func (c *Cluster) answers(ctx context.Context, i int, path string) bool {
	return answersAt(ctx, c.Endpoints()[i], path)
}

func answersAt(ctx context.Context, address, path string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return false
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	resp, err := client.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// poll calls done until it is true, node i exits, or time runs out.
func (c *Cluster) poll(ctx context.Context, i int, done func(context.Context) bool) error {
	return c.process(i).poll(ctx, done)
}

func (p *process) poll(ctx context.Context, done func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !done(ctx) {
		select {
		case <-p.exited:
			return p.failure()
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s, whose log is %s: %w", p.address, p.log, ctx.Err())
		case <-time.After(10 * time.Millisecond):
		}
	}
	return nil
}

// launch starts node i's process.
func (c *Cluster) launch(i int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopped {
		return errors.New("the cluster has been stopped")
	}
	if p := c.processes[i]; p != nil && p.running() {
		return fmt.Errorf("node %d is still running", i)
	}
	var args []string
	if c.options.Wrap != nil {
		args = slices.Clone(c.options.Wrap(i))
	}
	var given []string
	if c.options.NodeArgs != nil {
		given = c.options.NodeArgs(i)
	}
	args = append(append(args, c.options.Binary, "node", "--"+LifelineFlag), given...)
	usual := [][]string{{"--data", c.DataDir(i)}, {"--listen", c.addresses[i]}, {"--join", strings.Join(c.addresses, ",")}}
	if c.options.Zones > 0 {
		usual = append(usual, []string{"--zone", "z" + strconv.Itoa(i%c.options.Zones)})
	}
	for _, flag := range usual {
		if !slices.Contains(given, flag[0]) {
			args = append(args, flag...)
		}
	}
	p, err := startProcess(c.addresses[i], args, c.LogFile(i), c.crashes)
	if err == nil {
		c.processes[i] = p
	}
	return err
}

func (c *Cluster) process(i int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[i]
}

// Endpoints returns the nodes' addresses, in order.
func (c *Cluster) Endpoints() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.addresses)
}

// Members is Endpoints without the nodes that had left the cluster when it was started.
func (c *Cluster) Members() []string {
	return slices.DeleteFunc(c.Endpoints(), func(address string) bool { return slices.Contains(c.left, address) })
}

// DataDir returns node i's data folder.
func (c *Cluster) DataDir(i int) string { return filepath.Join(c.options.Dir, "n"+strconv.Itoa(i)) }

// LogFile returns the file that node i logs to.
func (c *Cluster) LogFile(i int) string { return c.DataDir(i) + ".log" }

// Pid returns the id of node i's latest process.
func (c *Cluster) Pid(i int) int { return c.process(i).cmd.Process.Pid }

// Crashes tells of nodes that exit without having been told to through this Cluster.
func (c *Cluster) Crashes() <-chan error { return c.crashes }

// Kill ends node i with SIGKILL, and returns when it is gone.
func (c *Cluster) Kill(i int) { c.process(i).end(syscall.SIGKILL) }

// Terminate ends node i with SIGTERM, which lets it drain, and returns when it is gone.
func (c *Cluster) Terminate(i int) { c.process(i).end(syscall.SIGTERM) }

// Pause freezes node i.
func (c *Cluster) Pause(i int) { c.process(i).pause() }

// Resume undoes Pause.
func (c *Cluster) Resume(i int) { c.process(i).signal(syscall.SIGCONT) }

// Restart starts node i again, killing it first if it still runs. It returns when the node
// listens, which may be before it serves.
func (c *Cluster) Restart(i int) error {
	c.Kill(i)
	if err := c.launch(i); err != nil {
		return err
	}
	err := c.await(context.Background(), i, "/healthz")
	if err == nil && len(c.Endpoints()) == 1 && !c.options.Unformed {
		pool := transport.NewPool(c.options.Admin)
		defer pool.Close()
		c.trustFirst(context.Background(), pool, 1)
	}
	return err
}

// AwaitReady waits until node i serves.
func (c *Cluster) AwaitReady(ctx context.Context, i int) error { return c.await(ctx, i, "/readyz") }

// Add starts one more node, and returns its number once it has joined.
func (c *Cluster) Add() (int, error) {
	c.mu.Lock()
	i := len(c.addresses)
	err := c.addAddress()
	if err == nil {
		c.processes = append(c.processes, nil)
		err = c.saveAddresses()
	}
	c.mu.Unlock()
	if err == nil {
		err = c.launch(i)
	}
	if err == nil {
		err = c.AwaitReady(context.Background(), i)
	}
	return i, err
}

// Stop ends every node cleanly, and returns when all are gone. Their folders stay.
func (c *Cluster) Stop() {
	c.mu.Lock()
	c.stopped = true
	processes, claims := slices.Clone(c.processes), c.claims
	for _, g := range c.gateways {
		processes = append(processes, g.process.Load())
	}
	c.claims = nil
	c.mu.Unlock()
	var stopping sync.WaitGroup
	for _, p := range processes {
		if p != nil {
			stopping.Go(p.stop)
		}
	}
	stopping.Wait()
	for _, claim := range claims {
		_ = claim.Close() // nothing was sent on it
	}
}
