package drill

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	maxRanges  = 1_000_000
	maxRate    = 100_000_000
	maxClients = 100_000
)

// Config describes a drill. Rates are for all workers together.
type Config struct {
	// Client reaches a running cluster. If it is nil, the drill starts Cluster and stops it afterwards.
	Client  *client.Client
	Cluster devcluster.Options
	// Gateway puts one between that cluster and all the clients.
	Gateway bool
	// Clients is how many independent clients send the traffic. With Client, Open makes each beyond the first.
	Clients int
	Open    func() (*client.Client, error)
	// NewClients, if set, replaces all those clients at once after the calm, and measures the traffic for so long.
	NewClients time.Duration

	dataset.Shape // with Corrupt 0, there is traffic and no incident
	Worker        int
	Ranges        int // that hold the damage; without damage, all the data
	OtherRanges   int // 0: as many as make all ranges alike
	// RecordFile, if it exists, stands in for the load. The record is saved there at the end.
	RecordFile string

	Mix        string // "billing" or "plain"
	Transfers  string // "add" or "update"
	Rate       float64
	HotKeyCap  float64
	DeployRate float64       // keys a second; 0 for no limit
	Timeout    time.Duration // for each request
	Warmup     time.Duration // lets connections open and caches fill
	Duration   time.Duration // of the calm traffic
	SettleWait time.Duration // the longest wait for a rewind to settle; 0 for one that suits the damage

	// LadderStep, if set, first finds the peak rate by trying each rate that long, from Rate.
	// The rest of the drill then runs at the share OfPeak of it.
	LadderStep  time.Duration
	OfPeak      float64
	LadderLimit time.Duration // on p99

	// Ledger runs a billing service in place of random values, and repairs it by tag. The fields below go with it.
	Ledger     bool
	Dependents client.Dependents
	Paid       float64 // the share of bad invoices that are paid at once
	// The bad deploy has DeployWidth transactions in flight on each worker, and takes the tenants in runs of DeployRun.
	DeployWidth, DeployRun int
	Untagged               bool // only a predicate picks out the damage, and the preview is audited
	Chained                bool // each invoice builds on its tenant's last

	// Hard runs the story of hard.go, which is for more data than one client can read.
	Hard bool

	Filtered   bool         // repair only the bad deploy's writes
	RepairOnly bool         // leave out the undo and the second rewind
	Kill       bool         // kill a node during the as-of read, and the coordinator during the rewind
	KillIn     client.Phase // kill the coordinator once the rewind is in this phase
	Split      bool         // split damaged ranges during the rewind
	Checksum   bool         // read the whole dataset as of one time, from each replica, under traffic
	// RewindAt, if set, holds the rewind until then, so that a fault from outside can be timed to meet it.
	RewindAt time.Time

	// Tell receives each line of the story. Progress may call status, from any goroutine, until it is stopped.
	Tell     func(line string)
	Progress func(status func() string) (stop func())

	undoes uint64 // for a test, in place of the rewind that the hard case undoes
}

// Default returns a drill that a laptop finishes in well under a minute. It lacks a seed and a binary.
func Default() Config {
	return Config{
		Cluster: devcluster.Options{Nodes: 3},
		Shape:   dataset.Shape{Prefix: "drill/", Invoices: 200_000, Corrupt: 100_000, Spans: 1, ValueSize: 256, Workers: 1},
		Ranges:  200, Clients: 1, Transfers: "add", Paid: 0.01, DeployWidth: 512, DeployRun: 1,
		Mix: "billing", Rate: 5000, DeployRate: 100_000, Timeout: 10 * time.Second, Warmup: time.Second, Duration: 5 * time.Second, OfPeak: 0.5,
		LadderLimit: traffic.LatencyLimit,
		Tell:        func(string) {}, Progress: func(func() string) func() { return func() {} },
	}
}

var mixes = map[string]traffic.Mix{"billing": traffic.Billing, "plain": traffic.Plain}

func (c Config) mix() traffic.Mix {
	if c.Transfers == "update" {
		return mixes[c.Mix].WithUpdates()
	}
	return mixes[c.Mix]
}

// Check says what is wrong with the configuration, if anything.
func (c Config) Check() error {
	if _, err := dataset.New(c.Shape, c.Worker); err != nil {
		return err
	}
	within := func(v, low, high float64) bool { return v >= low && v <= high } // false for NaN
	_, knownMix := mixes[c.Mix]
	switch {
	case !knownMix:
		return fmt.Errorf("the mix must be billing or plain, not %q", c.Mix)
	case c.Transfers != "add" && c.Transfers != "update":
		return fmt.Errorf("transfers must be by add or update, not %q", c.Transfers)
	case c.ValueSize > client.MaxValue:
		return fmt.Errorf("a value can have at most %d bytes", client.MaxValue)
	case c.Spans > client.MaxRewindSpans:
		return fmt.Errorf("a rewind can have at most %d spans", client.MaxRewindSpans)
	case c.Ranges < 1 || c.OtherRanges < 0 || c.Ranges > maxRanges || c.OtherRanges > maxRanges:
		return fmt.Errorf("there must be 1 to %d ranges", maxRanges)
	case !within(c.Rate, 1, maxRate):
		return fmt.Errorf("the rate must be 1 to %d operations a second", maxRate)
	case !within(c.HotKeyCap, 0, math.MaxFloat64) || c.DeployRate != 0 && !within(c.DeployRate, 100, math.MaxFloat64):
		return errors.New("the hot-key cap must be 0 or more, and the deploy's rate 0 or at least 100")
	case !within(c.OfPeak, 0.01, 2):
		return errors.New("the share of the peak must be 0.01 to 2")
	case c.Clients < 1 || c.Clients > maxClients:
		return fmt.Errorf("there must be 1 to %d clients", maxClients)
	case c.NewClients > 0 && c.Clients < 2:
		return errors.New("restarting the clients needs at least two: give --clients")
	case c.Duration <= 0 || c.NewClients < 0 || c.Timeout <= 0 || c.LadderStep < 0 || c.LadderLimit <= 0 || c.Warmup < 0 || c.SettleWait < 0:
		return errors.New("durations must be positive")
	case c.Hard && (c.Ledger || c.Kill || c.Filtered || c.RepairOnly || c.Spans > 1 || !c.RewindAt.IsZero()):
		return errors.New("the hard case takes none of --ledger, --kill, --filtered, --repair-only, --spans and --rewind-at")
	case c.Hard != (c.Scattered > 0):
		return errors.New("the hard case needs some scattered damage, and no other drill has any")
	case c.Corrupt == 0 && (c.Kill || c.Filtered || c.RepairOnly || c.Split || !c.RewindAt.IsZero()):
		return errors.New("killing, splitting, filtering and timing the rewind are parts of the incident, and this run has none")
	}
	return cmp.Or(c.checkLedger(), c.checkCluster())
}

func (c Config) checkLedger() error {
	switch {
	case !c.Ledger:
	case c.Dependents == client.CutTransactions:
		return errors.New("a repair that cuts transactions does not leave the books balanced: choose keep or undo")
	case !(c.Paid >= 0 && c.Paid <= 1):
		return errors.New("the share of bad invoices that are paid must be 0 to 1")
	case c.DeployWidth < 1 || c.DeployWidth > maxClients || c.DeployRun < 1 || c.DeployRun > maxClients:
		return fmt.Errorf("the deploy's width and its runs must each be 1 to %d", maxClients)
	case c.RecordFile != "":
		return errors.New("a ledger's journal cannot be saved, so it takes no --record")
	case c.schema().Tenants() < c.Workers:
		return errors.New("a ledger needs 100 invoices for each worker")
	case c.Filtered || c.Split || c.Checksum || c.Spans > 1 || c.OtherRanges > 0 || !c.RewindAt.IsZero():
		return errors.New("a ledger takes none of --filtered, --split, --checksum, --spans, --other-ranges and --rewind-at")
	}
	return nil
}

func (c Config) checkCluster() error {
	switch own := c.Client == nil; {
	case own && c.Cluster.Nodes < 1:
		return errors.New("the cluster needs at least one node")
	case own && (c.Workers > 1 || c.RecordFile != ""):
		return errors.New("several workers, or a record kept between runs, need a running cluster: give --endpoints")
	case c.Kill && (!own || c.Cluster.Nodes < 3):
		return errors.New("the drill kills only nodes that it started, and needs at least three")
	}
	return nil
}

// SplitKeys returns the keys at which the drill wants ranges to start.
func (c Config) SplitKeys() ([][]byte, error) {
	data, err := dataset.New(c.Shape, c.Worker)
	if err != nil {
		return nil, err
	}
	if c.Ledger {
		return c.schema().Splits(c.Ranges), nil
	}
	var keys [][]byte
	for _, k := range data.Splits(c.Ranges, c.OtherRanges) {
		keys = append(keys, data.Bytes(k))
	}
	if m := c.mix(); m.Transfers > 0 && !m.ByUpdate {
		keys = append(keys, data.BalanceSplits(len(keys))...)
	}
	return keys, nil
}
