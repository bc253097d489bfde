//go:build long

package limits

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// onSmallDisks starts three nodes, each on a file system of its own.
func onSmallDisks(t *testing.T, size int) *ledger {
	dir := t.TempDir()
	for i := range 3 {
		disk := filepath.Join(dir, fmt.Sprint("n", i))
		if err := errors.Join(os.Mkdir(disk, 0o700), unix.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", size))); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	}
	return newRig(t, devcluster.Options{Dir: dir, SplitKeys: [][]byte{[]byte("b"), []byte("t")}}).newLedger()
}

// crowd is another program, which takes every free byte of some nodes' disks until the result is called.
func (r *rig) crowd(nodes ...int) (leave func()) {
	var files []*os.File
	for _, i := range nodes {
		f, err := os.Create(filepath.Join(r.DataDir(i), "crowd"))
		r.must(err)
		files = append(files, f)
	}
	chunk := make([]byte, mib)
	stop := r.repeat(len(files), func(i, _ int) error {
		if _, err := files[i].Write(chunk); err != nil {
			time.Sleep(5 * time.Millisecond)
		}
		return nil
	})
	return func() {
		stop()
		for _, f := range files {
			r.must(errors.Join(f.Close(), os.Remove(f.Name())))
		}
	}
}

func (l *ledger) refused() error {
	err := l.write(100, "probe")
	if !errors.Is(err, client.ErrDiskFull) || !strings.Contains(err.Error(), "free some space") {
		return fmt.Errorf("a write ends with: %w", err)
	}
	status, err := l.Status(l.Context())
	if !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "disk_full" }) {
		return fmt.Errorf("status has %v: %w", status.Problems, err)
	}
	return nil
}

func TestDiskFilledByAnotherProgram(t *testing.T) {
	for name, nodes := range map[string][]int{"one": {0}, "all": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			l := onSmallDisks(t, 1024*mib)
			l.load(5000, 4*kib, numbered("a"))
			stop := l.traffic(true)
			stopBulk := l.repeat(1, func(_, n int) error {
				time.Sleep(5 * time.Millisecond)
				if err := l.write(128*kib, numbered("b")(n%100)); !errors.Is(err, client.ErrDiskFull) {
					return err
				}
				return nil
			})
			leave := l.crowd(nodes...)
			l.eventually(10*time.Second, l.refused)
			time.Sleep(10 * time.Second)

			// Stopping and starting must not need room either.
			began := time.Now()
			if l.Terminate(0); time.Since(began) > 15*time.Second {
				t.Errorf("stopping took %v", time.Since(began))
			}
			l.must(l.Restart(0))
			l.must(l.AwaitReady(t.Context(), 0))
			l.eventually(10*time.Second, l.refused)
			stopBulk()
			took := stop()
			t.Logf("the slowest of %d writes and reads took %v", len(took), took[len(took)-1])
			l.audit()

			leave()
			t.Logf("writes resumed after %v", l.eventually(10*time.Second, func() error { return l.write(100, "probe", "a") }))
			l.eventually(20*time.Second, l.healthy)
			l.audit()
		})
	}
}

func TestDiskFilledByHistory(t *testing.T) {
	l := onSmallDisks(t, 1536*mib)
	for round := range 2 {
		_, err := l.Configure(t.Context(), client.Settings{Retention: time.Hour})
		l.must(err)
		stop := l.traffic(true)
		// Compaction's own files come and go, so the first refusal may not be the last.
		written := 0
		for accepted := time.Now(); time.Since(accepted) < 8*time.Second; {
			if err := l.write(mib, numbered("a")(written%20), numbered("b")(written%20)); errors.Is(err, client.ErrDiskFull) {
				time.Sleep(100 * time.Millisecond)
			} else {
				l.must(err)
				written, accepted = written+1, time.Now()
			}
		}
		l.must(l.refused())
		t.Logf("round %d: full after %d MiB, with %d MiB free", round, 2*written, l.node(0).DiskFree/mib)
		stop()
		l.audit()
		if round == 1 {
			l.must(l.Restart(0))
		}

		_, err = l.Configure(t.Context(), client.Settings{Retention: 5 * time.Second})
		l.must(err)
		t.Logf("writes resumed after %v", l.eventually(time.Minute, func() error { return l.write(100, "probe", "a") }))
		l.eventually(time.Minute, func() error {
			if free := min(l.node(0).DiskFree, l.node(1).DiskFree, l.node(2).DiskFree); free < 900*mib {
				return fmt.Errorf("only %d MiB are free", free/mib)
			}
			return l.healthy()
		})
		l.audit()
	}
}
