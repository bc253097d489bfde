//go:build linux

package main

import (
	"context"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// connector opens some clients of a cluster.
type connector = func(clients int) (_ traffic.Server, closeAll func(), _ error)

// rateScenarios run before those that strain the cluster. The floor and older builds run only those of package rates.
func rateScenarios() (all []scenario) {
	for _, s := range rates.Scenarios {
		all = append(all, scenario{name: s.Name, about: s.About, shares: true, run: func(t *trial, ctx context.Context) error {
			return t.overwritten(ctx, t.ownClients, s.Run)
		}})
	}
	return append(all,
		scenario{name: "held-etcd", about: "held, through etcd's client", shares: true, run: (*trial).heldEtcd},
		scenario{name: "held-billing", about: "held, with the billing mix and collection running", run: heldBilling("Billing mix held", traffic.Billing)},
		scenario{name: "held-update", about: "the same with transfers by Update", run: heldBilling("Billing mix by Update held", traffic.Billing.WithUpdates())},
	)
}

func (t *trial) target(servers processes, connect connector) *rates.Target {
	return &rates.Target{Data: t.data, Connect: connect, Pids: pids(servers), Report: t.report, Step: t.step, Hold: t.hold, From: t.from}
}

// overwritten measures the trial's cluster once every key has been written at least twice.
func (t *trial) overwritten(ctx context.Context, connect connector, measure func(*rates.Target, context.Context) error) error {
	for t.loads < 2 {
		if err := t.load(ctx); err != nil {
			return err
		}
	}
	return measure(t.target(t.cluster, connect), ctx)
}

func (t *trial) through(store traffic.Store) traffic.Server {
	return &traffic.Client{Store: store, Data: t.data, Record: t.checked.Record}
}

// ownClients is a connector for the system's own protocol.
func (t *trial) ownClients(n int) (traffic.Server, func(), error) {
	if !t.system.isEbb {
		return t.etcdClients(n)
	}
	clients, closeAll, err := rates.OpenAll(n, func() (*client.Client, error) { return client.Open(client.Options{Endpoints: t.cluster.Endpoints()}) })
	return t.through(drill.Store{Callers: clients}), closeAll, err
}

func (t *trial) etcdClients(n int) (traffic.Server, func(), error) {
	store, err := openEtcdStores(t.cluster.Endpoints(), n)
	if err != nil {
		return nil, nil, err
	}
	return t.through(store), store.close, nil
}

func (t *trial) heldEtcd(ctx context.Context) error {
	return t.overwritten(ctx, t.etcdClients, func(target *rates.Target, ctx context.Context) error {
		return target.Held(ctx, "Plain mix held, etcd's client", traffic.Plain)
	})
}

func heldBilling(what string, mix traffic.Mix) func(*trial, context.Context) error {
	return func(t *trial, ctx context.Context) error {
		if err := t.startCollecting(ctx); err != nil {
			return err
		}
		return t.overwritten(ctx, t.ownClients, func(target *rates.Target, ctx context.Context) error { return target.Held(ctx, what, mix) })
	}
}

func init() { scenarios = append(rateScenarios(), scenarios...) }
