//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

// ebbCluster is three Ebb nodes with default settings.
type ebbCluster struct {
	*devcluster.Cluster
	client  *client.Client
	proxies *faults.Cluster // nil unless the trial is proxied
}

func (t *trial) ebbOptions(dir string) devcluster.Options {
	return devcluster.Options{Binary: t.system.binary, Dir: dir, Nodes: nodes, Wrap: t.pinned, Undeclared: true} // it may be an earlier release
}

func (t *trial) startEbb(ctx context.Context, dir string, retention time.Duration) (cluster, error) {
	options := t.ebbOptions(dir)
	options.Settings = &pb.Settings{Retention: retention.Microseconds()}
	for _, k := range t.splits() {
		options.SplitKeys = append(options.SplitKeys, t.data.Bytes(k))
	}
	c := &ebbCluster{}
	var err error
	if !t.proxied {
		c.Cluster, err = devcluster.Start(ctx, options)
	} else if c.proxies, err = faults.StartOn(ctx, options, t.volumes); err == nil {
		c.Cluster = c.proxies.Cluster
	}
	if err != nil {
		return nil, err
	}
	if c.client, err = client.Open(client.Options{Endpoints: c.Endpoints()}); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *ebbCluster) Stop() {
	if c.client != nil {
		_ = c.client.Close()
	}
	for i := range nodes {
		c.Kill(i) // its data is about to be deleted
	}
	if c.proxies != nil {
		c.proxies.Stop()
	} else {
		c.Cluster.Stop()
	}
}

func (c *ebbCluster) store() traffic.Store { return drill.Store{Client: c.client} }

// survey asks every node for its own status.
func (c *ebbCluster) survey(ctx context.Context) (statuses []client.NodeStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for id := range uint32(nodes) {
		s, err := c.client.NodeStatus(ctx, id+1)
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, s)
	}
	return statuses, nil
}

func (c *ebbCluster) healthy(ctx context.Context) error {
	statuses, err := c.survey(ctx)
	for _, s := range statuses {
		if s.Leaderless > 0 || s.ClosedLag > time.Second {
			err = errors.Join(err, fmt.Errorf("node %d has %d replicas without a leader, and lags by %v", s.ID, s.Leaderless, s.ClosedLag))
		}
	}
	return err
}

// leader returns the node that leads the most ranges.
func (c *ebbCluster) leader(ctx context.Context) (int, error) {
	statuses, err := c.survey(ctx)
	if err != nil {
		return 0, err
	}
	most := slices.MaxFunc(statuses, func(a, b client.NodeStatus) int { return a.Leaders - b.Leaders })
	return slices.Index(c.Endpoints(), most.Address), nil
}

func (c *ebbCluster) sum(ctx context.Context, of func(client.NodeStatus) int) (total int, err error) {
	statuses, err := c.survey(ctx)
	for _, s := range statuses {
		total += of(s)
	}
	return total, err
}

// elections leaves out the handovers with which a cluster evens out its load.
func (c *ebbCluster) elections(ctx context.Context) (uint64, error) {
	total, err := c.sum(ctx, func(s client.NodeStatus) int { return int(s.Elections - s.Handovers) })
	return uint64(total), err
}

func (c *ebbCluster) settled(ctx context.Context) error {
	markers, err := c.sum(ctx, func(s client.NodeStatus) int { return s.Markers })
	if err == nil && markers > 0 {
		return fmt.Errorf("%d markers are not settled", markers)
	}
	return err
}

// balanced fails while some node leads less than half of its share of the ranges, as one does after a restart.
func (c *ebbCluster) balanced(ctx context.Context) error {
	statuses, err := c.survey(ctx)
	for _, s := range statuses {
		if 2*nodes*s.Leaders < s.Replicas {
			return fmt.Errorf("node %d leads %d of %d ranges", s.ID, s.Leaders, s.Replicas)
		}
	}
	return err
}

func (c *ebbCluster) scanAll(ctx context.Context, data *dataset.Set, at int64, f func(traffic.Row)) error {
	_, err := c.store().Scan(ctx, data.Bytes(0), data.Bytes(data.Fixed().End), at, f)
	return err
}
