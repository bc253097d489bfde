//go:build linux

// Command older runs package rates against a cluster of an older build. The benchmark copies it into that
// build's checkout and compiles it there, so it uses only what every version of the client has had.
//
// It reads a rates.Job from its input, and prints a rates.Figure on each line.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

func main() {
	log.SetFlags(log.Ltime)
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	var job rates.Job
	if err := json.NewDecoder(os.Stdin).Decode(&job); err != nil {
		return err
	}
	data, err := dataset.New(job.Shape, 0)
	if err != nil {
		return err
	}
	checks, out := record.New(data), json.NewEncoder(os.Stdout)
	connect := func(clients int) (*traffic.Client, func(), error) {
		s, closeAll, err := rates.OpenAll(clients, func() (*client.Client, error) { return client.Open(client.Options{Endpoints: job.Endpoints}) })
		return &traffic.Client{Store: store{clients: s}, Data: data, Record: checks}, closeAll, err
	}
	loader, closeLoader, err := connect(1)
	if err != nil {
		return err
	}
	defer closeLoader()
	for range 2 { // as the benchmark does for the others, so that every key has been overwritten
		if err := rates.Load(ctx, loader, job.Splits, job.Pids); err != nil {
			return err
		}
	}
	target := &rates.Target{
		Data: data, Pids: job.Pids, Step: job.Step, Hold: job.Hold, From: job.From,
		Connect: func(clients int) (traffic.Server, func(), error) { return connect(clients) },
		Report:  func(measure string, figure float64) { _ = out.Encode(rates.Figure{Measure: measure, Value: figure}) },
	}
	for _, s := range rates.Scenarios {
		if slices.Contains(job.Scenarios, s.Name) {
			if err := s.Run(target, ctx); err != nil {
				return fmt.Errorf("%s: %w", s.Name, err)
			}
		}
	}
	return rates.Judge(checks)
}

// store has the calls of the plain mix. It leaves the outcome of every failed write open.
type store struct {
	traffic.Store
	clients []*client.Client
}

func (s store) any() *client.Client { return s.clients[rand.IntN(len(s.clients))] }

func (s store) Get(ctx context.Context, key []byte) (traffic.Row, int64, error) {
	v, at, err := s.any().GetMany(ctx, [][]byte{key}, client.Current)
	if err != nil {
		return traffic.Row{}, 0, err
	}
	return traffic.Row{Key: key, Value: v[0].Value, Exists: v[0].Exists, At: int64(v[0].At), Tag: v[0].Tag}, int64(at), nil
}

func (s store) Write(ctx context.Context, tag string, puts ...traffic.Put) (int64, error) {
	txn := client.Txn{Tag: tag}
	for _, p := range puts {
		txn.Then = append(txn.Then, client.Put(p.Key, p.Value))
	}
	result, err := s.any().Txn(ctx, txn)
	return int64(result.At), err
}
