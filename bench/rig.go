//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

// rigKind is what points must have in common to share a cluster.
type rigKind struct {
	shape
	ledger bool
	ledgerKeys
	// volume puts the first node on a volume that can be paused.
	volume bool
	// logins gives the cluster TLS and users.
	logins bool
}

func (p point) rigKind() rigKind {
	return rigKind{p.shape, pointMixes[p.mix].ledger, pointMixes[p.mix].ledgerKeys, p.load == pausing, pointMixes[p.mix].secure || p.load == flooded || p.load == accompanied}
}

// rig is a loaded cluster, on which points are measured.
type rig struct {
	*rates.Target
	options   *options
	kind      rigKind
	endpoints []string // nil for the floor
	volumes   faults.Volumes
	// login is how clients connect.
	login transport.Config
	// own connects by the system's own protocol, and byEtcd by etcd's.
	own, byEtcd connector
	// through checks the answers of a store to the billing data.
	through  func(traffic.Store) *traffic.Client
	isEbb    bool
	cleanups []func() error
}

// startRig returns a rig that must be stopped, even after an error.
func (t *trial) startRig(ctx context.Context, kind rigKind) (*rig, error) {
	r := &rig{options: t.options, kind: kind, isEbb: t.system.isEbb}
	r.onStop(t.stop)
	if t.system.isFloor {
		servers := &commands{}
		r.onStop(func() error { servers.Stop(); return nil })
		connect, err := t.startFloor(ctx, servers)
		if r.own, r.byEtcd = connect, connect; err == nil {
			r.Target = t.target(servers, nil)
		}
		return r, err
	}
	if !t.system.isEbb {
		err := t.start(ctx, 0, 0)
		if err == nil {
			r.Target, r.endpoints, r.own, r.byEtcd = t.target(t.cluster, nil), t.cluster.Endpoints(), t.etcdClients, t.etcdClients
			err = t.load(ctx)
		}
		return r, err
	}
	if err := t.newData(0); err != nil {
		return r, err
	}
	r.Target = &rates.Target{Data: t.data, Report: t.report, Step: t.step, Hold: t.hold, From: t.from}
	checks := record.New(t.data)
	r.onStop(func() error { return rates.Judge(checks) })
	if kind.ledger {
		return r, r.startLedger(ctx, t, checks)
	}
	return r, r.startBilling(ctx, t, checks)
}

func (r *rig) onStop(cleanup func() error) { r.cleanups = append(r.cleanups, cleanup) }

// stop ends the cluster, if there is one, and judges its answers.
func (r *rig) stop() (err error) {
	if r != nil {
		for _, cleanup := range slices.Backward(r.cleanups) {
			err = errors.Join(err, cleanup())
		}
	}
	return err
}

func (r *rig) measure(ctx context.Context, p point) error {
	r.prepare(p)
	return pointLoads[p.load](r, ctx, p.String(), pointMixes[p.mix].Mix)
}

// prepare has the target connect and count as a point needs.
func (r *rig) prepare(p point) {
	mix := pointMixes[p.mix]
	if r.Connect = r.own; mix.byEtcd {
		r.Connect = r.byEtcd
	} else if mix.byHTTP {
		r.Connect = r.overHTTP(mix)
	}
	if r.WarmRate = 0; mix.large != nil {
		r.WarmRate = r.options.rate
	}
	r.Count = r.meter(p)
}

// divideCores gives each node its cores, and leaves this process the rest. On a small machine nodes share cores.
func (r *rig) divideCores() (each []string, _ error) {
	all, needed := r.options.allCores, r.kind.nodes*r.kind.cores
	servers := all[:min(needed, len(all)-2)]
	if len(servers) < needed {
		log.Printf("  the nodes have %d cores instead of %d, so trust only the counts", len(servers), needed)
	}
	for node := range r.kind.nodes {
		var cores []string
		for core := range r.kind.cores {
			cores = append(cores, servers[(node*r.kind.cores+core)%len(servers)])
		}
		each = append(each, strings.Join(cores, ","))
	}
	before, err := ownCores()
	r.onStop(func() error { return keepTo(before) })
	return each, errors.Join(err, keepTo(all[len(servers):]))
}

func (r *rig) startNodes(ctx context.Context, t *trial, splits [][]byte) error {
	cores, err := r.divideCores()
	if err != nil {
		return err
	}
	options := t.ebbOptions(t.dataDir())
	options.Nodes, options.SplitKeys = r.kind.nodes, splits
	options.Wrap = func(node int) []string { return []string{"taskset", "--cpu-list", cores[node]} }
	if r.kind.volume {
		if err := os.MkdirAll(t.dataDir(), 0o755); err != nil {
			return err
		}
		if r.volumes, err = faults.NewVolumes(t.dataDir(), 1); err != nil {
			return err
		}
		r.onStop(r.volumes.Unmount)
		options.NodeArgs = func(node int) []string {
			if node > 0 {
				return nil
			}
			return []string{"--data", filepath.Join(r.volumes.Dir(0), "data")}
		}
	}
	if r.kind.logins {
		if err := r.requireLogins(&options); err != nil {
			return err
		}
	}
	if others := options.NodeArgs; t.nodeMemory != "" {
		options.NodeArgs = func(node int) (args []string) {
			if others != nil {
				args = others(node)
			}
			return append(args, "--memory", t.nodeMemory)
		}
	}
	c, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	r.endpoints = c.Endpoints()
	for node := range r.kind.nodes {
		r.Pids = append(r.Pids, c.Pid(node))
	}
	r.onStop(func() (err error) {
		select {
		case err = <-c.Crashes():
		default:
		}
		for node := range r.kind.nodes {
			c.Kill(node) // its data is about to be deleted
		}
		c.Stop()
		return err
	})
	return nil
}

func (r *rig) open(n int) ([]*client.Client, func(), error) {
	return rates.OpenAll(n, func() (*client.Client, error) {
		return client.Open(client.Options{Endpoints: r.endpoints, TLS: r.login.TLS, Token: r.login.Token})
	})
}

// startBilling writes every key twice.
func (r *rig) startBilling(ctx context.Context, t *trial, checks *record.Record) error {
	splits := t.data.Splits(t.ranges, 0)
	var keys [][]byte
	for _, k := range splits {
		keys = append(keys, t.data.Bytes(k))
	}
	if err := r.startNodes(ctx, t, append(keys, t.data.BalanceSplits(t.ranges)...)); err != nil {
		return err
	}
	r.through = func(store traffic.Store) *traffic.Client {
		return &traffic.Client{Store: store, Data: r.Data, Record: checks}
	}
	r.own = func(n int) (traffic.Server, func(), error) {
		clients, closeAll, err := r.open(n)
		return r.through(drill.Store{Callers: clients}), closeAll, err
	}
	r.byEtcd = func(n int) (traffic.Server, func(), error) {
		store, err := openEtcdStores(r.endpoints, n)
		return r.through(store), store.close, err
	}
	loader, closeAll, err := r.own(1)
	if err != nil {
		return err
	}
	defer closeAll()
	for range 2 {
		err = errors.Join(err, rates.Load(ctx, loader.(*traffic.Client), splits, r.Pids))
	}
	return err
}

// startLedger opens the books. When the rig stops they must balance, and agree with every answer.
func (r *rig) startLedger(ctx context.Context, t *trial, checks *record.Record) error {
	schema := ledger.Schema{Prefix: r.Data.Prefix, Invoices: r.Data.Invoices, Layout: r.kind.layout}
	if err := r.startNodes(ctx, t, schema.Splits(t.ranges)); err != nil {
		return err
	}
	auditor, closeAuditor, err := r.open(1)
	if err != nil {
		return err
	}
	callers := auditor
	service := ledger.New(ledger.Options{
		Schema: schema, Block: r.kind.block, InvoiceSize: r.Data.ValueSize, Check: checks.Check,
		Client: func() *client.Client { return callers[rand.IntN(len(callers))] },
	})
	r.own = func(n int) (_ traffic.Server, closeAll func(), err error) {
		callers, closeAll, err = r.open(n)
		return ledger.Traffic{Service: service, Data: r.Data}, closeAll, err
	}
	r.onStop(func() error {
		defer closeAuditor()
		callers = auditor
		return auditLedger(ctx, service, auditor[0])
	})
	opening, openCtx := errgroup.WithContext(ctx)
	opening.SetLimit(32)
	for _, tenant := range rand.Perm(service.Tenants()) {
		opening.Go(func() error { return service.Open(openCtx, tenant) })
	}
	if err := opening.Wait(); err != nil {
		return fmt.Errorf("opening the books: %w", err)
	}
	return rates.Quiet(ctx, r.Pids)
}

func auditLedger(ctx context.Context, service *ledger.Service, c *client.Client) error {
	now, err := c.Now(ctx)
	if err != nil {
		return err
	}
	books, err := service.Books(ctx, now)
	if err = errors.Join(err, service.Resolve(ctx, c)); err == nil {
		service.Replay(nil, []*ledger.Books{books})
	}
	return err
}
