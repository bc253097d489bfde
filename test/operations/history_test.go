//go:build integration && long

package operations

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

const window = 30 * time.Second

var (
	shortWindow = &pb.Settings{Retention: window.Microseconds()}
	ledger      = []client.Span{client.Prefix([]byte("ledger/"))}
)

func TestDiskLevelsOff(t *testing.T) {
	const valueSize, rate = 2048, 5000
	s := newSite(t, devcluster.Options{Settings: shortWindow})
	traffic := s.load("--invoices", "20000", "--ranges", "20", "--mix", "plain", "--rate", fmt.Sprint(rate), "--value-size", fmt.Sprint(valueSize))
	// The log and the tables each rise and fall by over a minute's writes, in their own time, so the peaks show no trend.
	const minutes, samples = 10, 12
	sums := map[uint32][]uint64{} // of each node's samples, in each minute
	for minute := range minutes {
		for range samples {
			time.Sleep(5 * time.Second)
			status, err := s.client.Status(s.ctx)
			s.must(err)
			for _, n := range status.Nodes {
				if sums[n.ID] == nil {
					sums[n.ID] = make([]uint64, minutes)
				}
				sums[n.ID][minute] += n.DiskBytes >> 20
			}
		}
	}
	const writtenAMinute = rate / 5 * valueSize * 60 >> 20
	for id, sum := range sums {
		early, late := (sum[2]+sum[3]+sum[4])/(3*samples), (sum[7]+sum[8]+sum[9])/(3*samples)
		t.Logf("node %d had a mean of %d MiB and then of %d, with %d MiB written a minute", id, early, late, writtenAMinute)
		if late > early+writtenAMinute/2 {
			t.Errorf("the disk use of node %d grew from %d to %d MiB over five minutes", id, early, late)
		}
	}

	now, err := s.client.Now(s.ctx)
	s.must(err)
	for replica := 1; replica <= 3; replica++ {
		options := client.ScanOptions{At: now.Add(-window - 500*time.Millisecond), Replica: replica}
		_, err := s.client.Scan(s.ctx, ledger, options).Collect()
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Kind != client.ErrTooOld || refusal.Earliest <= options.At { //nolint:errorlint // the kind is a constant
			t.Errorf("replica %d answers a read just outside the window with %v", replica, err)
		}
	}
	traffic.finish()
}

// ledgerWords makes the ledger 188 MiB. A client reads 128 MiB ahead, and would not need its pin for less.
const ledgerWords = 12 << 10

// writeLedger gives 4,000 keys a large value, made of a word of four letters.
func (s *site) writeLedger(value string) (at client.Timestamp) {
	s.t.Helper()
	for batch := range 40 {
		var writes []client.Write
		for i := range 100 {
			writes = append(writes, client.Put(fmt.Appendf(nil, "ledger/%02d%02d", batch, i), []byte(strings.Repeat(value, ledgerWords))))
		}
		result, err := s.client.Txn(s.ctx, client.Txn{Then: writes})
		s.must(err)
		at = result.At
	}
	return at
}

// readLedger checks every value, and calls stall after the first.
func (s *site) readLedger(at client.Timestamp, value string, stall func()) {
	s.t.Helper()
	rows := 0
	for row, err := range s.client.Scan(s.ctx, ledger, client.ScanOptions{At: at}).All() {
		s.must(err)
		if string(row.Value) != strings.Repeat(value, ledgerWords) {
			s.t.Fatalf("%s holds %.8q, want %q", row.Key, row.Value, value)
		}
		if rows++; rows == 1 {
			stall()
		}
	}
	if rows != 4000 {
		s.t.Fatalf("read %d rows", rows)
	}
}

// sleepUntilEdge returns when at has two seconds left in the window.
func sleepUntilEdge(at client.Timestamp) {
	time.Sleep(time.Until(at.Time().Add(window - 2*time.Second)))
}

func holds(prefix string) func(client.Status) error {
	return func(status client.Status) error {
		if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "collection_held" && strings.Contains(p.Message, prefix) }) {
			return fmt.Errorf("no pin %s… is named among %v", prefix, status.Problems)
		}
		return nil
	}
}

func TestScanOutlastsTheWindow(t *testing.T) {
	s := newSite(t, devcluster.Options{Settings: shortWindow})
	traffic := s.load("--invoices", "20000", "--ranges", "20")
	good := s.writeLedger("good")
	s.writeLedger("evil")
	sleepUntilEdge(good)
	s.readLedger(good, "good", func() {
		time.Sleep(window + 15*time.Second)
		s.await(0, holds("scan/"))
	})
	s.await(5*time.Second, healthy(3))
	traffic.finish()
}

func TestRewindOutlastsTheWindow(t *testing.T) {
	s := newSite(t, devcluster.Options{Nodes: 5, Settings: shortWindow, SplitKeys: [][]byte{[]byte("ledger/"), []byte("ledger/20")}})
	traffic := s.load("--invoices", "20000", "--ranges", "20", "--rate", "1000")
	good := s.writeLedger("good")
	s.writeLedger("evil")
	sleepUntilEdge(good)

	// One of the ranges loses its majority, so the rewind has to wait.
	resume := s.stall([]byte("ledger/30"))
	job, err := s.client.StartRewind(s.ctx, client.RewindPlan{Spans: ledger, To: good})
	s.must(err)
	time.Sleep(window)
	s.await(0, holds("rewind/"))
	resume()
	job, err = s.client.WaitRewind(s.ctx, job.ID, nil)
	s.must(err)
	t.Logf("the rewind committed %v after its target", job.At.Time().Sub(good.Time()).Round(time.Second))
	s.readLedger(client.Current, "good", func() {})
	s.await(30*time.Second, healthy(5))
	traffic.finish()
}
