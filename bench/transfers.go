//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// The scenarios here make transfers by adds that may not overdraw. All of them cross ranges, but for a few between cold accounts.
const (
	coldRanges, accountsPerRange = 15, 4000
	hotAccounts                  = 8
	// A cold account starts with coldFunds, and a hot one with hotFunds. Neither runs out in a usual run.
	coldFunds, hotFunds = 100_000, 10_000_000_000
	// hotReaders read the first hot account, each at most every readEvery.
	hotReaders, readEvery = 8, 4 * time.Millisecond
)

func init() {
	coldToHot := func() (from, to []byte) { return anyCold(), hotAccount(0) }
	hotToCold := func() (from, to []byte) { return hotAccount(0), anyCold() }
	coldToCold := func() (from, to []byte) {
		i := rand.N(coldRanges * accountsPerRange)
		return coldAccount(i), coldAccount((i + 1 + rand.N(coldRanges*accountsPerRange-1)) % (coldRanges * accountsPerRange))
	}
	among := func(n int) func() (from, to []byte) {
		return func() (from, to []byte) {
			i := rand.N(n)
			return hotAccount(i), hotAccount((i + 1 + rand.N(n-1)) % n)
		}
	}
	for _, s := range []struct {
		name, what string
		pick       func() (from, to []byte)
		readers    int
		measure    func(*bank, context.Context, string) error
	}{
		{"payments", "Payments into one account", coldToHot, hotReaders, (*bank).closedLoop},
		{"transfers", "Transfers between cold accounts", coldToCold, 0, (*bank).closedLoop},
		{"lone-transfers", "Lone transfers between cold accounts", coldToCold, 0, (*bank).everyday},
		{"hot-payer", "Transfers out of one account", hotToCold, hotReaders, (*bank).ladder},
		{"hot-pair", "Transfers between two accounts", among(2), hotReaders, (*bank).ladder},
		{"hot-eight", "Transfers among eight accounts", among(hotAccounts), hotReaders, (*bank).closedLoop},
	} {
		scenarios = append(scenarios, scenario{name: s.name, about: s.what, ebbOnly: true, run: func(t *trial, ctx context.Context) error {
			b, err := t.openBank(ctx, s.pick)
			if err != nil {
				return err
			}
			return b.whileRead(ctx, s.readers, func() error { return s.measure(b, ctx, s.what) })
		}})
	}
}

func coldAccount(i int) []byte { return fmt.Appendf(nil, "account/%024d", i) }
func hotAccount(i int) []byte  { return fmt.Appendf(nil, "merchant/%023d", i) }
func anyCold() []byte          { return coldAccount(rand.N(coldRanges * accountsPerRange)) }

// bank is a cluster of accounts, in which each hot one has a range to itself.
type bank struct {
	*trial
	books.Books
	own     drill.Teller
	pick    func() (from, to []byte)
	callers []*client.Client
}

// startEmpty starts the trial's Ebb cluster with no data.
func (t *trial) startEmpty(ctx context.Context, splits [][]byte) (*client.Client, error) {
	options, c := t.ebbOptions(t.dataDir()), &ebbCluster{}
	options.SplitKeys = splits
	var err error
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return nil, err
	}
	t.cluster = c
	c.client, err = client.Open(client.Options{Endpoints: c.Endpoints()})
	return c.client, errors.Join(err, t.newData(0))
}

func (t *trial) openBank(ctx context.Context, pick func() (from, to []byte)) (*bank, error) {
	var splits [][]byte
	for i := 1; i < coldRanges; i++ {
		splits = append(splits, coldAccount(i*accountsPerRange))
	}
	for i := range hotAccounts {
		splits = append(splits, hotAccount(i))
	}
	c, err := t.startEmpty(ctx, splits)
	if err != nil {
		return nil, err
	}
	b := &bank{trial: t, pick: pick}
	b.own = drill.Teller{Books: &b.Books, Client: c}
	return b, b.eachBatch(func(funds int64, accounts [][]byte) error { return b.own.Deposit(ctx, funds, accounts...) })
}

func (b *bank) eachBatch(f func(funds int64, accounts [][]byte) error) (err error) {
	var cold, hot [][]byte
	for i := range coldRanges * accountsPerRange {
		cold = append(cold, coldAccount(i))
	}
	for i := range hotAccounts {
		hot = append(hot, hotAccount(i))
	}
	for batch := range slices.Chunk(cold, 1000) {
		err = errors.Join(err, f(coldFunds, batch))
	}
	return errors.Join(err, f(hotFunds, hot))
}

// whileRead measures while n callers read the first hot account. It then reads every account, and checks all answers.
func (b *bank) whileRead(ctx context.Context, n int, measure func() error) error {
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	failures := make([]error, n)
	for i := range n {
		readers.Go(func() {
			for failures[i] == nil && traffic.Sleep(reading, readEvery) == nil {
				failures[i] = b.own.Read(ctx, hotAccount(0))
			}
		})
	}
	err := measure()
	stop()
	readers.Wait()
	err = errors.Join(append(failures, err, b.eachBatch(func(_ int64, accounts [][]byte) error { return b.own.Read(ctx, accounts...) }))...)
	answers, wrong := b.Audit(0)
	log.Printf("  %d answers checked", answers)
	return errors.Join(err, wrong)
}

// Do implements traffic.Server. A refusal for want of money would be cheaper than a transfer, so it counts as a failure.
func (b *bank) Do(ctx context.Context, _ traffic.Request) error {
	from, to := b.pick()
	made, err := drill.Teller{Books: &b.Books, Client: b.callers[rand.N(len(b.callers))]}.Transfer(ctx, from, to, 1+rand.Int64N(100), 0)
	if err == nil && !made {
		return fmt.Errorf("%s has run out of money", from)
	}
	return err
}

// Inside implements traffic.Server.
func (*bank) Inside(traffic.Request) bool { return false }

func (b *bank) connect(clients int) (closeAll func(), err error) {
	b.callers, closeAll, err = rates.OpenAll(clients, func() (*client.Client, error) {
		return client.Open(client.Options{Endpoints: b.cluster.Endpoints()})
	})
	return closeAll, err
}

func (b *bank) offer(ctx context.Context, rate float64, d time.Duration) (traffic.Step, error) {
	load := traffic.Load{Mix: traffic.Mix{Transfers: 1}, Rate: rate, Timeout: requestTimeout, Poisson: true}
	step, _, err := b.target(b.cluster, nil).Offer(ctx, b, load, d)
	return step, err
}

func (b *bank) reportStep(what string, step traffic.Step) {
	b.report(what+": a second", step.Served)
	b.report(what+": p50, ms", step.P50)
	b.report(what+": p99, ms", step.P99)
	b.report(what+": server CPU, µs each", 1e6/step.OpsPerCPU)
}

// everyday offers a rate at which transfers seldom meet, from independent clients.
func (b *bank) everyday(ctx context.Context, what string) error {
	closeAll, err := b.connect(rates.Independent)
	if err != nil {
		return err
	}
	defer closeAll()
	if _, err := b.offer(ctx, 1000, b.step); err != nil { // every client finds its routes
		return err
	}
	step, err := b.offer(ctx, 1000, 2*b.step)
	if b.reportStep(what, step); step.Failed > 0 {
		return fmt.Errorf("%d transfers failed", step.Failed)
	}
	return err
}

// ladder finds the highest rate from independent clients whose p99 is within the limit, and then holds it.
func (b *bank) ladder(ctx context.Context, what string) error {
	closeAll, err := b.connect(rates.Independent)
	if err != nil {
		return err
	}
	defer closeAll()
	_, peak, err := traffic.Climb(b.from, func(rate float64) (traffic.Step, error) { return b.offer(ctx, rate, b.step) })
	for rate := 0.85 * peak.Offered; err == nil && rate > peak.Offered/8; rate *= 0.85 {
		var step traffic.Step
		if step, err = b.offer(ctx, rate, b.hold); err == nil && step.Good() {
			b.reportStep(what+", held at p99 <= 20 ms", step)
			return nil
		}
	}
	return errors.Join(err, errors.New("no rate lasted within the limit"))
}

// closedLoop has 1,024 callers on five new clients. The slowest transfer is taken from the very start.
func (b *bank) closedLoop(ctx context.Context, what string) error {
	closeAll, err := b.connect(5)
	if err != nil {
		return err
	}
	defer closeAll()
	start, from, to := time.Now(), b.step/2, 3*b.step
	each, slowest := make([]latency.Stats, 1024), make([]time.Duration, 1024)
	var running sync.WaitGroup
	for n := range each {
		running.Go(func() {
			for sent := time.Since(start); sent < to && ctx.Err() == nil; {
				err := b.Do(ctx, traffic.Request{})
				now := time.Since(start)
				if now >= from && now < to || err != nil {
					each[n].Record(latency.Sample{Took: now - sent, Write: true, Failed: err != nil})
				}
				slowest[n], sent = max(slowest[n], now-sent), now
			}
		})
	}
	_ = traffic.Sleep(ctx, from)
	cpu, err := b.cpuDuring(ctx, to-from)
	running.Wait()
	var stats latency.Stats
	for n := range each {
		stats.Add(&each[n])
	}
	stats.Ended = stats.Served()
	b.reportStep(what, traffic.NewStep(0, &stats, to-from, cpu))
	if b.report(what+": slowest, ms", 1000*slices.Max(slowest).Seconds()); stats.Failed > 0 {
		return fmt.Errorf("%d transfers failed", stats.Failed)
	}
	return err
}
