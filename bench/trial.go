//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

const (
	ranges         = 30
	requestTimeout = 5 * time.Second
)

// processes is the part of devcluster.Cluster that the benchmark uses.
type processes interface {
	Pid(node int) int
	Kill(node int)
	Restart(node int) error
	Pause(node int)
	Resume(node int)
	Stop()
}

// cluster is what differs between the systems.
type cluster interface {
	processes
	Endpoints() []string
	store() traffic.Store
	healthy(context.Context) error
	leader(context.Context) (node int, err error)
	elections(context.Context) (uint64, error)
	// scanAll delivers every loaded key as of a timestamp, in order, as fast as the system can.
	scanAll(ctx context.Context, data *dataset.Set, at int64, f func(traffic.Row)) error
}

// trial is one run of one system. Scenarios that can share a loaded cluster do, which saves most of the time.
type trial struct {
	*options
	system  *system
	results *table
	bySize  *table // for the sizes scenario, whose columns are not systems
	// seed, unless it is 0, gives several trials the same data.
	seed uint64
	// proxied puts Ebb's nodes behind proxies, which can cut them off.
	proxied bool
	// volumes, if any, hold the data of those nodes.
	volumes faults.Volumes

	cluster cluster // nil until a scenario needs it
	data    *dataset.Set
	checked *traffic.Client
	loads   int          // how often every key has been written
	peak    traffic.Step // of the plain mix; zero until a scenario needs it
}

// run goes on after a scenario fails, on a fresh cluster, and returns every failure.
func (t *trial) run(ctx context.Context, chosen []scenario) (failures error) {
	defer t.reportSteal(machineTime())
	failures = t.measurePoints(ctx)
	if t.system.ratesOnly != nil && len(chosen) > 0 {
		var names []string
		for _, s := range chosen {
			names = append(names, s.name)
		}
		return errors.Join(failures, t.system.ratesOnly(t, ctx, names))
	}
	for _, s := range chosen {
		if ctx.Err() != nil || s.ebbOnly && !t.system.isEbb || t.system.scanOnly && s.name != "scan" {
			continue
		}
		var err error
		switch {
		case !s.shares:
			err = t.stop()
		case t.cluster == nil:
			err = t.start(ctx, 0, 0)
		}
		if err == nil {
			err = s.run(t, ctx)
		}
		if err != nil {
			log.Printf("  %s failed: %v", s.name, err)
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.name, err), t.stop())
		}
	}
	return errors.Join(failures, t.stop())
}

func (t *trial) report(measure string, figure float64) {
	log.Printf("  %s: %s", measure, number(figure))
	t.results.add(measure, t.system.name, figure)
}

func (t *trial) scaled(n int) int { return int(float64(n) * t.scale) }

func (t *trial) dataDir() string { return filepath.Join(t.dir, "data of "+t.system.name) }

func (t *trial) splits() []dataset.Key { return t.data.Splits(ranges, 0) }

func (t *trial) newData(corrupt int) (err error) {
	shape := dataset.Shape{Prefix: "drill/", Seed: cmp.Or(t.seed, rand.Uint64()), Invoices: t.scaled(1_000_000), Corrupt: t.scaled(corrupt), Spans: 1, ValueSize: 256, Workers: 1}
	t.data, err = dataset.New(shape, 0)
	return err
}

// start starts a cluster and loads a million fresh invoices. Only Ebb has a retention; 0 is its default.
func (t *trial) start(ctx context.Context, retention time.Duration, corrupt int) (err error) {
	if err := t.newData(corrupt); err != nil {
		return err
	}
	if t.system.isEbb {
		t.cluster, err = t.startEbb(ctx, t.dataDir(), retention)
	} else {
		t.cluster, err = t.startEtcd(ctx, t.dataDir())
	}
	if err != nil {
		return err
	}
	t.checked = &traffic.Client{Store: t.cluster.store(), Data: t.data, Record: record.New(t.data)}
	return t.load(ctx)
}

func (t *trial) load(ctx context.Context) error {
	t.loads++
	return rates.Load(ctx, t.checked, t.splits(), pids(t.cluster))
}

func (t *trial) quiet(ctx context.Context) error { return rates.Quiet(ctx, pids(t.cluster)) }

func (t *trial) cpuDuring(ctx context.Context, d time.Duration) (float64, error) {
	return rates.CPUDuring(ctx, pids(t.cluster), d)
}

// stop ends the cluster, if there is one. A wrong answer fails the whole benchmark.
func (t *trial) stop() error {
	if t.cluster != nil {
		t.cluster.Stop()
	}
	err := os.RemoveAll(t.dataDir())
	if t.checked != nil {
		err = errors.Join(err, rates.Judge(t.checked.Record))
	}
	t.cluster, t.checked, t.loads = nil, nil, 0
	return err
}

func offered(mix traffic.Mix, rate float64) traffic.Load {
	return traffic.Load{Mix: mix, Rate: rate, Timeout: requestTimeout}
}

// climb finds the peak of a mix through a client.
func (t *trial) climb(ctx context.Context, name string, c *traffic.Client, mix traffic.Mix) (traffic.Step, error) {
	if etcd, ok := t.cluster.(*etcdCluster); ok && t.etcdLeader {
		store, err := etcd.leaderStore(ctx)
		if err != nil {
			return traffic.Step{}, err
		}
		defer store.close()
		c = &traffic.Client{Store: store, Data: c.Data, Record: c.Record}
	}
	try := func(rate float64) (traffic.Step, error) {
		step, _, err := t.target(t.cluster, nil).Offer(ctx, c, offered(mix, rate), t.step)
		return step, err
	}
	if !t.system.isEbb {
		try = withSecondChances(try)
	}
	_, peak, err := traffic.Climb(max(t.from, 0.8*t.system.lastPeak[name]), try)
	if err == nil && peak.Offered == 0 {
		err = errors.New("no rate was served within the limit")
	}
	t.system.lastPeak[name] = peak.Offered
	return peak, err
}

// plainPeak returns the peak of the plain mix, which several scenarios need.
func (t *trial) plainPeak(ctx context.Context) (_ traffic.Step, err error) {
	if t.peak.Offered == 0 {
		t.peak, err = t.climb(ctx, "plain", t.checked, traffic.Plain)
	}
	return t.peak, err
}

// await calls check until it succeeds, for a minute at most.
func await(ctx context.Context, check func(context.Context) error) error {
	return awaitWithin(ctx, time.Minute, check)
}

func awaitWithin(ctx context.Context, limit time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if err := check(ctx); err == nil || traffic.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}
