// Package faults runs a cluster of real processes on this machine, and breaks it. It needs Linux,
// where every 127.0.0.x address is usable without setup.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Cluster is a local cluster behind proxies.
type Cluster struct {
	*devcluster.Cluster
	// Admin is an operator's client.
	Admin *client.Client
	// SpareClients keeps clients' bytes from being sent twice. The etcd protocol has no way to tell a copy from a new request.
	SpareClients bool
	// Trusted and Declared count the nodes that the operator has trusted, and declared lost.
	Trusted, Declared atomic.Int64

	network     *network
	volumes     Volumes
	dir, binary string
	nodeArgs    func(int) []string
	login       client.Options
	// disks holds the number of the disk that each process starts on.
	disks []int
	// desk is held while the operator looks at the nodes, and while a disk moves. It guards restored.
	desk sync.Mutex
	// restored is the folder that is an old copy, until the cluster has healed.
	restored string
	unasked  error
}

// OnTwoCores is a devcluster.Options.Wrap that keeps the nodes from crowding one machine with threads.
func OnTwoCores(int) []string { return []string{"env", "GOMAXPROCS=2"} }

// Start starts a new cluster.
func Start(ctx context.Context, options devcluster.Options) (*Cluster, error) {
	return StartOn(ctx, options, nil)
}

// StartOn starts a new cluster with its data on volumes, unless those are nil.
func StartOn(ctx context.Context, options devcluster.Options, volumes Volumes) (c *Cluster, err error) {
	for range 10 {
		if c, err = startAt(ctx, options, volumes, 10000+rand.IntN(22000)); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return c, err
}

func startAt(ctx context.Context, options devcluster.Options, volumes Volumes, port int) (*Cluster, error) {
	c := &Cluster{network: newNetwork(), volumes: volumes, dir: options.Dir, binary: options.Binary, nodeArgs: options.NodeArgs}
	if c.nodeArgs == nil {
		c.nodeArgs = func(int) []string { return nil }
	}
	var hosts []string
	for i := range options.Nodes {
		hosts, c.disks = append(hosts, fmt.Sprintf("127.0.0.%d", 10+i)), append(c.disks, i)
	}
	var proxyErr error
	options.Port = port
	if options.Wrap == nil {
		options.Wrap = OnTwoCores
	}
	options.NodeArgs = func(i int) []string {
		front, back := net.JoinHostPort("127.0.0.1", strconv.Itoa(port+i)), net.JoinHostPort(hosts[i], strconv.Itoa(port+i))
		if i == len(c.network.listeners) { // not sooner: devcluster wants to find the address free
			proxyErr = errors.Join(proxyErr, c.network.serve(i, front, back, hosts))
		}
		return append(c.nodeArgs(i), "--data", c.DataDir(i), "--listen", back, "--advertise", front)
	}
	var err error
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		c.network.close()
		return nil, errors.Join(err, proxyErr)
	}
	c.login = client.Options{Endpoints: c.Endpoints(), TLS: options.Admin.TLS, Token: options.Admin.Token, Timeout: 2 * time.Second}
	if c.Admin, err = client.Open(c.login); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends the nodes and the proxies.
func (c *Cluster) Stop() {
	if c.Admin != nil {
		_ = c.Admin.Close()
	}
	c.Cluster.Stop()
	c.network.close()
}

// Isolate cuts a node off from the other nodes, and perhaps from the clients too, until mend is called.
func (c *Cluster) Isolate(node int, fromClients bool) (mend func()) {
	return c.network.hold(func(f Flow) bool {
		return (fromClients || f.Dialler != Clients) && (f.From == node) != (f.To == node)
	})
}

// Await polls until lacks returns nil, and returns its last complaint if ctx ends first.
func Await(ctx context.Context, lacks func(context.Context) error) error {
	for {
		err := lacks(context.WithoutCancel(ctx))
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// Healed returns nil if every process is a live node, and every range has its replicas and a leader.
func (c *Cluster) Healed(ctx context.Context) error {
	status, err := c.Admin.Status(ctx)
	if err != nil {
		return err
	}
	for _, p := range status.Problems {
		if p.Kind != "collection_held" { // as the test's own pin does
			return errors.New(p.Message)
		}
	}
	active := map[uint32]bool{}
	for _, n := range status.Nodes {
		active[n.ID] = n.Live && n.State == client.Active
	}
	for i, address := range c.Endpoints() {
		if who, err := c.Admin.Hello(ctx, address); err != nil || !active[who.Node.ID] {
			return errors.Join(fmt.Errorf("process %d is not a live, active node", i), err)
		}
	}
	return nil
}

// Tidy returns nil if nothing is left of any transaction or rewind: no lock, marker, decision or pin.
// Pins that expire, and those whose names start with mine, are let be.
func (c *Cluster) Tidy(ctx context.Context, mine string) error {
	status, err := c.Admin.Status(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.Live && n.Locks+n.Markers+n.Decisions > 0 {
			return fmt.Errorf("node %d holds %d locks, %d markers and %d decisions", n.ID, n.Locks, n.Markers, n.Decisions)
		}
	}
	for _, pin := range status.Policy.Pins {
		if pin.Expires == 0 && !strings.HasPrefix(pin.Name, mine) {
			return fmt.Errorf("pin %q is left", pin.Name)
		}
	}
	return nil
}
