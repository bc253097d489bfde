//go:build integration

package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

func small(t *testing.T) Config {
	c := Default()
	c.Seed, c.Invoices, c.Corrupt, c.Ranges = 1, 2000, 1000, 8
	c.Rate, c.Warmup, c.Duration, c.Timeout = 600, 100*time.Millisecond, 200*time.Millisecond, 30*time.Second
	c.Tell = func(line string) { t.Log(line) }
	return c
}

func mustPass(t *testing.T, c Config) *report.Report {
	t.Helper()
	r, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	if r.Wrong > 0 || r.Checked < int64(c.Invoices) || r.Ops == 0 {
		t.Fatal(r)
	}
	return r
}

func connect(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestIncidentWithNodesKilled(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Cluster.Binary, c.Cluster.Dir, c.Kill = devtest.Binary(t), t.TempDir(), true
	r := mustPass(t, c)
	if r.ScanRows != 1000 || r.DamagedRanges != 8 || r.BadDiscarded != 1000 || len(r.Kills) != 2 || len(r.Nodes) != 3 || r.CPUSeconds == 0 {
		t.Errorf("%+v, kills %+v, nodes %+v", r.Repair, r.Kills, r.Nodes)
	}
}

func TestThreeWorkersRepairOnlyTheTag(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{})
	reports, errs := make([]*report.Report, 3), make([]error, 3)
	var workers sync.WaitGroup
	for worker := range reports {
		c := small(t)
		c.Client, c.Worker, c.Workers = connect(t, cluster), worker, 3
		c.Filtered, c.Checksum, c.Split, c.Spans, c.Corrupt = true, true, true, 10, 500
		workers.Go(func() { reports[worker], errs[worker] = Run(t.Context(), c) })
	}
	workers.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	for _, r := range reports {
		if r.Wrong > 0 || r.Checked != reports[0].Checked || r.Ops != reports[0].Ops || r.Changed+r.Conflicts != 500 || r.GoodDiscarded != 0 {
			t.Errorf("%v\n%+v", r, r.Repair)
		}
		if s := r.Checksums; len(s) != 4 || s[0].Rows < 2200 || s[0].Checksum != s[1].Checksum || s[0].Checksum != s[2].Checksum {
			t.Errorf("checksums %+v", s)
		}
	}
}

func TestTwoWorkersPassTheHardCase(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{})
	reports, errs := make([]*report.Report, 2), make([]error, 2)
	var workers sync.WaitGroup
	for worker := range reports {
		c := small(t)
		c.Client, c.Worker, c.Workers = connect(t, cluster), worker, 2
		c.Hard, c.Split, c.Corrupt, c.Scattered, c.Filler = true, true, c.Invoices, 30, 100
		workers.Go(func() { reports[worker], errs[worker] = Run(t.Context(), c) })
	}
	workers.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	for _, r := range reports {
		if s := r.Checksums; r.Wrong > 0 || r.BadDiscarded < 2000 || r.LateRepairS == 0 || r.UndoS == 0 || len(s) != 5 || r.UndoFailure != "" || s[0].Rows != 2000 || s[1].Rows != 2000 {
			t.Errorf("%v\n%+v\n%+v", r, r.Repair, s)
		}
	}
}

func TestTheHardCaseIsJudgedThoughItsUndoFails(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Client = connect(t, devtest.Start(t, devcluster.Options{Nodes: 1}))
	c.Hard, c.Corrupt, c.Scattered = true, c.Invoices, 30
	c.undoes = 99 // there is none
	r := mustPass(t, c)
	if s := r.Checksums; r.UndoFailure == "" || len(s) != 4 || s[1].Rows != 2000 {
		t.Errorf("%+v\n%+v", r.Repair, s)
	}
}

// Ebb lists at most 4 MiB of one key's discarded versions, and counts the rest.
func TestDiscardedVersionsThatAreOnlyCounted(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector the client cannot read 40 MB a second, and the node rightly refuses it")
	}
	t.Parallel()
	c := small(t)
	c.Cluster.Binary, c.Cluster.Nodes = devtest.Binary(t), 1
	c.Invoices, c.Corrupt, c.Ranges, c.ValueSize, c.Rate = 20, 10, 1, 2<<20, 20
	mustPass(t, c) // the second rewind discards three versions of each key
}

func TestOnARunningCluster(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Client, c.Corrupt = connect(t, devtest.Start(t, devcluster.Options{})), 0
	mustPass(t, c)

	// A smaller drill clears what the first one left.
	c.Invoices, c.RecordFile = 1000, filepath.Join(t.TempDir(), "record")
	mustPass(t, c)
	if r := mustPass(t, c); r.LoadS != 0 {
		t.Error("it loaded again, in spite of its record")
	}

	// The record notices a change that the drill did not make.
	if _, err := c.Client.Delete(t.Context(), []byte("drill/new/000/000000000000000000")); err != nil {
		t.Fatal(err)
	}
	if r, err := Run(t.Context(), c); err != nil || r.Wrong != 1 || !strings.Contains(r.Examples[0], "is missing") {
		t.Errorf("with a key deleted behind its back: %v, %v", r, err)
	}

	// It touches nothing under a prefix that holds someone else's key.
	at, err := c.Client.Put(t.Context(), []byte("drill/bit"), []byte("8 mm"))
	if err != nil {
		t.Fatal(err)
	}
	c.RecordFile = ""
	if _, err := Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "drill/bit") {
		t.Errorf("with a foreign key: %v", err)
	}
	if diff, err := c.Client.DiffSummary(t.Context(), []client.Span{client.All()}, at, 0); err != nil || diff.Total.Keys() > 0 {
		t.Errorf("it changed %+v (%v)", diff.Total, err)
	}
}

// No later transfer meets the balance, so only the final check can notice.
func TestALostHalfOfATransferIsNoticed(t *testing.T) {
	t.Parallel()
	teller := Teller{new(books.Books), connect(t, devtest.Start(t, devcluster.Options{}))}
	if _, err := teller.Transfer(t.Context(), []byte("a"), []byte("b"), 5, -5); err != nil {
		t.Fatal(err)
	}
	for _, lost := range []bool{false, true} {
		if lost {
			if _, err := teller.Client.Delete(t.Context(), []byte("b")); err != nil {
				t.Fatal(err)
			}
		}
		if err := teller.ReadAll(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, err := teller.Books.Audit(-5); (err != nil) != lost {
			t.Errorf("lost is %v, and the audit says %v", lost, err)
		}
	}
}

func TestAnInterruptEndsTrafficWithAReport(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := small(t)
	c.Cluster.Binary, c.Corrupt, c.Duration = devtest.Binary(t), 0, time.Hour
	c.Tell = func(line string) {
		if strings.Contains(line, "traffic is running") {
			time.AfterFunc(100*time.Millisecond, cancel)
		}
	}
	if r, err := Run(ctx, c); err != nil || r.Wrong > 0 || r.Failed > 0 || r.Ops == 0 {
		t.Errorf("%v, %v", r, err)
	}
}

func TestADrillThatFailsStillReportsItsTraffic(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := small(t)
	c.Client = connect(t, devtest.Start(t, devcluster.Options{Nodes: 1}))
	c.Tell = func(line string) {
		if strings.HasSuffix(line, "as rewind 1.") {
			cancel()
		}
	}
	if r, err := Run(ctx, c); err == nil || r == nil || r.Failure != err.Error() || r.Checked == 0 || len(r.Timeline) == 0 || !strings.Contains(r.String(), "Unfinished") {
		t.Errorf("%v, %v", r, err)
	}
}

func TestBadConfigurationsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"cannot corrupt": func(c *Config) { c.Corrupt = c.Invoices + 1 },
		"too few":        func(c *Config) { c.Spans = 20_000 },
		"mix":            func(c *Config) { c.Mix = "heavy" },
		"rate":           func(c *Config) { c.Rate = math.NaN() },
		"prefix":         func(c *Config) { c.Prefix = "" },
		"I/N":            func(c *Config) { c.Worker = 1 },
		"--endpoints":    func(c *Config) { c.Workers = 2 },
		"at least three": func(c *Config) { c.Kill, c.Cluster.Nodes = true, 2 },
		"has none":       func(c *Config) { c.Filtered, c.Corrupt = true, 0 },
		"a value":        func(c *Config) { c.ValueSize = 5 << 20 },
	} {
		c := Default()
		spoil(&c)
		if _, err := Run(t.Context(), c); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}
