//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// etcdCluster is three etcd processes, tuned with GOGC=400 and a backend batch interval of 10 ms.
type etcdCluster struct {
	*etcdStore
	commands
	endpoints []string
}

func etcdVersion(ctx context.Context, binary string) string {
	out, _ := exec.CommandContext(ctx, binary, "--version").Output()
	line, _, _ := strings.Cut(string(out), "\n")
	return strings.TrimPrefix(line, "etcd Version: ")
}

func (t *trial) startEtcd(ctx context.Context, dir string) (_ cluster, err error) {
	addresses, err := freeAddresses(2 * nodes)
	if err != nil {
		return nil, err
	}
	c := &etcdCluster{commands: commands{env: []string{"GOGC=400"}}, endpoints: addresses[:nodes]}
	if c.etcdStore, err = openEtcdStore(c.endpoints); err != nil {
		return nil, err
	}
	var members []string
	for i, peer := range addresses[nodes:] {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, peer))
	}
	for i := range nodes {
		clients, peers := "http://"+addresses[i], "http://"+addresses[nodes+i]
		c.lines[i] = append(t.pinned(i), t.system.binary, "--name", fmt.Sprint("n", i), "--data-dir", filepath.Join(dir, fmt.Sprint("n", i)),
			"--listen-client-urls", clients, "--advertise-client-urls", clients, "--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers,
			"--initial-cluster", strings.Join(members, ","), "--backend-batch-interval", "10ms", "--quota-backend-bytes", fmt.Sprint(8<<30),
			"--logger", "zap", "--log-level", "error")
	}
	if err = c.startAll(); err == nil {
		err = await(ctx, c.healthy)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// withSecondChances tries a rate up to three times if only its tail was late. etcd's p99 is near the limit
// at half of its peak too, and it stalls once as it deletes the log of the load, so two unlucky steps
// in a row would end its ladder far too low. Ebb gets one try at each rate.
func withSecondChances(try func(rate float64) (traffic.Step, error)) func(float64) (traffic.Step, error) {
	return func(rate float64) (step traffic.Step, err error) {
		for range 3 {
			if step, err = try(rate); err != nil || step.Good() || step.P50 > 1000*traffic.LatencyLimit.Seconds() {
				break
			}
		}
		return step, err
	}
}

func (c *etcdCluster) Endpoints() []string { return c.endpoints }

func (c *etcdCluster) Stop() {
	c.close()
	c.commands.Stop()
}

func (c *etcdCluster) store() traffic.Store { return c.etcdStore }

// survey returns the leader, its term, and how many entries the slowest member has yet to apply.
func (c *etcdCluster) survey(ctx context.Context) (leader int, term, lag uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leader = -1
	committed, applied := uint64(0), ^uint64(0)
	for i, endpoint := range c.endpoints {
		s, err := c.next().Status(ctx, endpoint)
		if err != nil {
			return 0, 0, 0, err
		}
		if committed, applied = max(committed, s.RaftIndex), min(applied, s.RaftAppliedIndex); s.Leader == s.Header.MemberId {
			leader, term = i, s.RaftTerm
		}
	}
	if leader < 0 {
		return 0, 0, 0, errors.New("etcd has no leader")
	}
	return leader, term, committed - min(committed, applied), nil
}

func (c *etcdCluster) healthy(ctx context.Context) error {
	_, _, lag, err := c.survey(ctx)
	if err == nil && lag > 0 {
		return fmt.Errorf("a member is %d entries behind", lag)
	}
	return err
}

func (c *etcdCluster) leader(ctx context.Context) (int, error) {
	leader, _, _, err := c.survey(ctx)
	return leader, err
}

func (c *etcdCluster) leaderStore(ctx context.Context) (*etcdStore, error) {
	leader, err := c.leader(ctx)
	if err != nil {
		return nil, err
	}
	return openEtcdStore(c.endpoints[leader : leader+1])
}

func (c *etcdCluster) elections(ctx context.Context) (uint64, error) {
	_, term, _, err := c.survey(ctx)
	return term, err
}

// scanAll reads pieces of known bounds from all members at once. That is etcd's fastest way: a
// Range with a limit walks the index to the end of its span for every page.
func (c *etcdCluster) scanAll(ctx context.Context, data *dataset.Set, at int64, f func(traffic.Row)) error {
	const keysPerPiece, ahead = 5000, 12
	type piece struct {
		rows []traffic.Row
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	inOrder := make(chan chan piece, ahead)
	go func() {
		defer close(inOrder)
		pieces := int(data.Fixed().End)/keysPerPiece + 1
		for n := range pieces {
			keys, result := data.Fixed().Part(n, pieces), make(chan piece, 1)
			select {
			case inOrder <- result:
			case <-ctx.Done():
				return
			}
			go func() {
				rows := make([]traffic.Row, 0, keysPerPiece)
				_, err := c.Scan(ctx, data.Bytes(keys.Start), data.Bytes(keys.End), at, func(row traffic.Row) { rows = append(rows, row) })
				result <- piece{rows, err}
			}()
		}
	}()
	for result := range inOrder {
		p := <-result
		if p.err != nil {
			return p.err
		}
		for _, row := range p.rows {
			f(row)
		}
	}
	return ctx.Err()
}
