//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// There are twice as many clients as callers, so few requests share a packet.
const scalingCallers, scalingClients = 1024, 2048

func init() {
	scenarios = append(scenarios, scenario{
		name: "cores", about: "lone requests to one node of 2, 4 and 8 cores, and to four nodes of 2", ebbOnly: true, run: (*trial).scaling,
	})
}

// scaling takes two more cores from the generator, which needs about twice as many as the nodes have.
func (t *trial) scaling(ctx context.Context) (err error) {
	own, err := ownCores()
	if err != nil || len(own) < 4 {
		return errors.Join(err, errors.New("it needs ten cores"))
	}
	cores := append(strings.Split(strings.Join(t.nodeCores, ","), ","), own[:2]...)
	if err := errors.Join(keepTo(own[2:]), t.newData(0)); err != nil {
		return err
	}
	for _, n := range []int{2, 4, 8} {
		err = errors.Join(err, t.lonePeak(ctx, fmt.Sprintf("One node of %d cores", n), [][]string{cores[:n]}))
	}
	return errors.Join(err, t.lonePeak(ctx, "Four nodes of 2 cores", slices.Collect(slices.Chunk(cores, 2))), keepTo(own))
}

// lonePeak gives each set of cores a cluster of one node, with all the data, and spreads the requests over them.
// So several nodes have no more replicating to do than one has.
func (t *trial) lonePeak(ctx context.Context, what string, sets [][]string) (err error) {
	target := &rates.Target{Data: t.data, Report: t.report, Step: t.step}
	var endpoints [][]string
	var records []*record.Record
	for i, cores := range sets {
		options := t.ebbOptions(filepath.Join(t.dataDir(), strconv.Itoa(i)))
		options.Nodes, options.Wrap = 1, func(int) []string { return []string{"taskset", "--cpu-list", strings.Join(cores, ",")} }
		for _, k := range t.splits() {
			options.SplitKeys = append(options.SplitKeys, t.data.Bytes(k))
		}
		c, startErr := devcluster.Start(ctx, options)
		if startErr != nil {
			return startErr
		}
		r := record.New(t.data)
		defer func() {
			c.Kill(0)
			c.Stop()
			err = errors.Join(err, rates.Judge(r), os.RemoveAll(options.Dir))
		}()
		target.Pids, endpoints, records = append(target.Pids, c.Pid(0)), append(endpoints, c.Endpoints()), append(records, r)
	}
	target.Connect = func(clients int) (traffic.Server, func(), error) {
		opened := 0
		all, closeAll, err := rates.OpenAll(clients, func() (*client.Client, error) {
			opened++
			return client.Open(client.Options{Endpoints: endpoints[(opened-1)*len(sets)/clients]})
		})
		var each anyOf
		for part := range slices.Chunk(all, clients/len(sets)) {
			each = append(each, &traffic.Client{Store: drill.Store{Client: part[0], Callers: part}, Data: t.data, Record: records[len(each)]})
		}
		return each, closeAll, err
	}
	loaders, closeAll, err := target.Connect(len(sets))
	if err != nil {
		return err
	}
	defer closeAll()
	for _, c := range loaders.(anyOf) {
		if err := rates.Load(ctx, c, t.splits(), target.Pids); err != nil {
			return err
		}
	}
	return target.Closed(ctx, what, traffic.Plain, scalingClients, scalingCallers)
}

// anyOf sends each request to one of several clusters.
type anyOf []*traffic.Client

func (anyOf) Inside(traffic.Request) bool { return false }

func (a anyOf) Do(ctx context.Context, r traffic.Request) error {
	return a[rand.IntN(len(a))].Do(ctx, r)
}
