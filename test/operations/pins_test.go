//go:build integration && long

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// pinned starts a cluster with 5 s of retention, writes the ledger, and has hold pin it. It returns
// once the ledger has been overwritten twice and status names the pin, whose name starts with prefix.
func pinned(t *testing.T, prefix string, hold func(s *site, good client.Timestamp)) (s *site, good client.Timestamp) {
	t.Parallel()
	s = newSite(t, devcluster.Options{Settings: &pb.Settings{Retention: 5e6}})
	good = s.writeLedger("good")
	hold(s, good)
	s.writeLedger("next")
	s.writeLedger("last")
	s.await(15*time.Second, holds(prefix))
	return s, good
}

// letGo demands that a pin goes within limit, and then that the history which it held is refused and collected.
func (s *site) letGo(limit time.Duration, good client.Timestamp) {
	s.t.Helper()
	s.t.Logf("the pin went after %v", s.await(limit, healthy(len(s.Endpoints()))))
	s.t.Logf("its history went %v later", s.await(time.Minute, func(status client.Status) error {
		var collected uint64
		for _, n := range status.Nodes {
			if collected += n.CollectedBytes; n.Earliest <= good {
				return fmt.Errorf("node %d can still read at %v", n.ID, n.Earliest)
			}
		}
		if collected < 3*2*4000*4*ledgerWords { // two versions of the ledger on three replicas
			return fmt.Errorf("%d bytes have been collected", collected)
		}
		return nil
	}))
	for replica := 1; replica <= 3; replica++ {
		if _, err := s.client.Scan(s.ctx, ledger, client.ScanOptions{At: good, Replica: replica}).Collect(); !errors.Is(err, client.ErrTooOld) {
			s.t.Errorf("replica %d answers a read of collected history with %v", replica, err)
		}
	}
}

// exporter is an export whose output nobody reads yet.
type exporter struct {
	*exec.Cmd
	stdout io.Reader
	stderr bytes.Buffer
}

func (e *exporter) start(s *site, _ client.Timestamp) {
	var err error
	e.Cmd = s.command("export", "--prefix", "ledger/")
	e.Stderr = &e.stderr
	e.stdout, err = e.StdoutPipe()
	s.must(err)
	s.must(e.Start())
	_, err = e.stdout.Read(make([]byte, 1)) // so that it has chosen its time
	s.must(err)
}

func (e *exporter) finish() error {
	_, err := io.Copy(io.Discard, e.stdout)
	return errors.Join(err, e.Wait())
}

func TestDeadReadersPinExpires(t *testing.T) {
	var export exporter
	s, good := pinned(t, "scan/", export.start)
	s.must(export.Process.Kill())
	_ = export.Wait()
	s.letGo(35*time.Second, good)
}

func TestCancelledReaderDropsItsPin(t *testing.T) {
	var export exporter
	s, good := pinned(t, "scan/", export.start)
	s.must(export.Process.Signal(os.Interrupt))
	if export.finish() == nil {
		t.Error("an interrupted export succeeded")
	}
	s.letGo(5*time.Second, good)
}

// When it wakes, it must neither pass for complete nor get its pin back.
func TestPausedReadersPinExpires(t *testing.T) {
	var export exporter
	s, good := pinned(t, "scan/", export.start)
	s.must(export.Process.Signal(syscall.SIGSTOP))
	s.letGo(35*time.Second, good)
	s.must(export.Process.Signal(syscall.SIGCONT))
	time.Sleep(2 * time.Second)
	s.await(0, healthy(3))
	if err := export.finish(); err == nil || !bytes.Contains(export.stderr.Bytes(), []byte("earliest")) {
		t.Errorf("the export ended with %v: %s", err, &export.stderr)
	}
}

func TestNamedPinExpires(t *testing.T) {
	const lasts = 25 * time.Second
	var taken time.Time
	s, good := pinned(t, "INC-88", func(s *site, good client.Timestamp) {
		_, err := s.client.Pin(s.ctx, "INC-88", ledger, good, lasts)
		s.must(err)
		taken = time.Now()
	})
	s.readLedger(good, "good", func() {})
	s.letGo(time.Until(taken.Add(lasts+5*time.Second)), good)
}

// The rewind waits for a range that has lost its majority. Its pin must go however it ends.
func TestRewindsPinGoesWithIt(t *testing.T) {
	for _, fate := range []string{"cancelled", "coordinator killed", "coordinator paused"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, devcluster.Options{Nodes: 7, Settings: &pb.Settings{Retention: 10e6}})
			good := s.writeLedger("good")
			// The overwrites can outlast the window. This pin goes as soon as the rewind has its own.
			_, err := s.client.Pin(s.ctx, "set-up", ledger, good, time.Hour)
			s.must(err)
			s.writeLedger("next")
			s.writeLedger("last")
			stalled := s.stall([]byte("ledger/"))
			job, err := s.client.StartRewind(s.ctx, client.RewindPlan{Spans: ledger, To: good})
			s.must(err)
			s.must(s.client.Unpin(s.ctx, "set-up"))
			s.await(30*time.Second, holds("rewind/"))
			job, err = s.client.GetRewind(s.ctx, job.ID)
			s.must(err)

			coordinator, want := int(job.Coordinator)-1, "good"
			switch fate {
			case "cancelled":
				_, err = s.client.CancelRewind(s.ctx, job.ID)
				s.must(err)
				want = "last"
			case "coordinator killed":
				s.Kill(coordinator)
			default:
				s.Pause(coordinator)
			}
			stalled()
			if _, err = s.client.WaitRewind(s.ctx, job.ID, nil); !errors.Is(err, client.ErrRewindCancelled) {
				s.must(err)
			}
			s.await(10*time.Second, func(status client.Status) error {
				if len(status.Policy.Pins) > 0 {
					return fmt.Errorf("pins are left: %v", status.Policy.Pins)
				}
				return nil
			})
			if fate == "coordinator killed" {
				s.must(s.Restart(coordinator))
			}
			s.Resume(coordinator)
			s.letGo(30*time.Second, good)
			s.readLedger(client.Current, want, func() {})
		})
	}
}

// stall freezes two replicas of the range that holds a key.
func (s *site) stall(key []byte) (resume func()) {
	var stalled []uint32
	for r, err := range s.client.Ranges(s.ctx, client.Key(key)) {
		s.must(err)
		stalled = r.Voters[:2]
	}
	for _, id := range stalled {
		s.Pause(int(id) - 1)
	}
	return func() {
		for _, id := range stalled {
			s.Resume(int(id) - 1)
		}
	}
}
