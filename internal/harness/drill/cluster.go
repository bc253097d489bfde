package drill

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// onOwnCluster starts a cluster, runs the drill on it and stops it. A node that exits by itself fails
// the drill. The cluster's folder is removed unless the caller named it, or it holds evidence of a bug.
func (d *drill) onOwnCluster(ctx context.Context, splits [][]byte, run func(context.Context) error, wrong func() bool) (err error) {
	options := d.Cluster
	options.SplitKeys = splits
	var crash error
	if options.Dir == "" {
		if options.Dir, err = os.MkdirTemp("", "ebb-drill-"); err != nil {
			return err
		}
		defer func() {
			if crash != nil || wrong() {
				d.tell("The nodes' data and logs are kept in %s.", options.Dir)
			} else {
				err = errors.Join(err, os.RemoveAll(options.Dir))
			}
		}()
	}
	d.tell("Starting %s with %s.", text.Count(options.Nodes, "node"), text.Count(len(options.SplitKeys)+1, "range"))
	if d.cluster, err = devcluster.Start(ctx, options); err != nil {
		return err
	}
	defer d.cluster.Stop()
	endpoints := d.cluster.Endpoints()
	if d.Gateway {
		gateway, err := d.cluster.AddGateway()
		if err == nil {
			err = gateway.AwaitReady(ctx)
		}
		if err != nil {
			return err
		}
		endpoints = []string{gateway.Address}
	}
	d.Open = func() (*client.Client, error) {
		return client.Open(client.Options{Endpoints: endpoints, Timeout: d.Timeout})
	}
	if d.Client, err = d.Open(); err != nil {
		return err
	}
	defer func() { _ = d.Client.Close() }()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		select {
		case crash = <-d.cluster.Crashes():
			cancel()
		case <-finished:
		}
	})
	err = run(ctx)
	close(finished)
	watching.Wait()
	return cmp.Or(crash, err)
}
