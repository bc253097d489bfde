//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"maps"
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
	return onSmallDisksSplitAt(t, size, [][]byte{[]byte("b"), []byte("t")})
}

func onSmallDisksSplitAt(t *testing.T, size int, splits [][]byte) *ledger {
	return newRig(t, devcluster.Options{Dir: smallDisks(t, 3, size), SplitKeys: splits}).newLedger()
}

// smallDisks returns a cluster's folder, with a file system for each node.
func smallDisks(t *testing.T, nodes, size int) string {
	dir := t.TempDir()
	for i := range nodes {
		disk := filepath.Join(dir, fmt.Sprint("n", i))
		if err := errors.Join(os.Mkdir(disk, 0o700), unix.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", size))); err != nil {
			t.Skipf("cannot mount a tmpfs: %v", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	}
	return dir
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
	return l.reportedFull()
}

func (l *ledger) reportedFull() error {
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
			// One full disk may refuse nothing.
			most, noticed := len(nodes) > 1, l.reportedFull
			if most {
				noticed = l.refused
			}
			stop := l.traffic(most)
			stopBulk := l.repeat(1, func(_, n int) error {
				// The others go on taking these, and must not fill up too.
				if time.Sleep(5 * time.Millisecond); !most && n >= 1000 {
					return nil
				}
				if err := l.write(128*kib, numbered("b")(n%100)); !most || !errors.Is(err, client.ErrDiskFull) {
					return err
				}
				return nil
			})
			leave := l.crowd(nodes...)
			l.eventually(10*time.Second, noticed)
			time.Sleep(10 * time.Second)

			// Stopping and starting must not need room either.
			began := time.Now()
			if l.Terminate(0); time.Since(began) > 15*time.Second {
				t.Errorf("stopping took %v", time.Since(began))
			}
			l.must(l.Restart(0))
			l.must(l.AwaitReady(t.Context(), 0))
			l.eventually(10*time.Second, noticed)
			stopBulk()
			took := stop()
			t.Logf("the slowest of %d writes and reads took %v", len(took), took[len(took)-1])
			if most {
				l.audit()
			} else {
				// The replicas that are left behind may be unable to answer. No other may, and none may answer wrongly.
				l.must(l.compare(0))
				behind := fmt.Sprintf("(node %d: ", l.node(0).ID)
				for n := 1; n <= 3; n++ {
					if err := l.compare(n); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), behind) {
						l.must(err)
					}
				}
			}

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
			if free := l.leastFree(); free < 900*mib {
				return fmt.Errorf("only %d MiB are free", free/mib)
			}
			return l.healthy()
		})
		l.audit()
	}
}

func (r *rig) leastFree() (free uint64) {
	return min(r.node(0).DiskFree, r.node(1).DiskFree, r.node(2).DiskFree)
}

func TestDeletingMakesRoom(t *testing.T) {
	l := onSmallDisks(t, 1536*mib)
	written := 0
	for ; l.refused() != nil; written++ {
		if err := l.write(4*mib, numbered(string(rune('a'+written%2)))(written)); !errors.Is(err, client.ErrDiskFull) {
			l.must(err)
		}
	}
	t.Logf("full after %d MiB, with %d MiB free", 4*written, l.leastFree()/mib)
	_, err := l.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("a")))}})
	l.must(err)
	maps.DeleteFunc(l.allowed, func(key string, _ []uint64) bool { return key[0] == 'a' })
	_, err = l.Configure(t.Context(), client.Settings{Retention: 2 * time.Second})
	l.must(err)
	t.Logf("writes resumed after %v", l.eventually(time.Minute, func() error { return l.write(100, "probe") }))
	l.eventually(time.Minute, l.healthy)
	l.audit()
}

// Settling both rewinds would take more room than there is.
func TestSettlingLeavesRoom(t *testing.T) {
	l := onSmallDisks(t, 2400*mib)
	ctx, spans := t.Context(), []client.Span{client.Prefix([]byte("a"))}
	l.load(600, mib, numbered("a"))
	good, err := l.Now(ctx)
	l.must(err)
	l.load(600, mib, numbered("a"))
	t.Logf("%d MiB are free", l.leastFree()/mib)
	stop := l.traffic(false)
	rewind, err := l.Rewind(ctx, client.RewindPlan{Spans: spans, To: good})
	l.must(err)
	_, err = l.Undo(ctx, rewind.ID, "")
	l.must(err)
	time.Sleep(20 * time.Second)
	stop()
	l.must(atLeast(l.node(0).Markers, 1, "markers"))
	l.audit()

	_, err = l.Configure(ctx, client.Settings{Retention: 2 * time.Second})
	l.must(err)
	t.Logf("the room was back after %v", l.eventually(3*time.Minute, func() error {
		if markers := l.node(0).Markers + l.node(1).Markers + l.node(2).Markers; markers > 0 || l.leastFree() < 1200*mib {
			return fmt.Errorf("%d markers are left, and %d MiB are free", markers, l.leastFree()/mib)
		}
		return l.healthy()
	}))
	l.audit()
}

// The node that fills first misses the deletes, and has no room to compact.
func TestDeletingMakesRoomOnANodeThatIsLeftBehind(t *testing.T) {
	for _, free := range []int64{8 * mib, 0} {
		t.Run(fmt.Sprint(free), func(t *testing.T) {
			l := onSmallDisks(t, 1200*mib)
			l.load(25_000, 8*kib, numbered("a"))
			l.load(25_000, 8*kib, numbered("b"))
			filler, err := os.Create(filepath.Join(l.DataDir(0), "filler"))
			l.must(err)
			size := int64(0)
			for chunk := make([]byte, mib); err == nil; size += mib {
				_, err = filler.Write(chunk)
			}
			l.must(errors.Join(filler.Truncate(size-mib-free), filler.Close()))
			l.eventually(10*time.Second, l.reportedFull)
			_, err = l.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.All())}})
			l.must(err)
			clear(l.allowed)
			_, err = l.Configure(t.Context(), client.Settings{Retention: 2 * time.Second})
			l.must(err)
			t.Logf("the room was back after %v", l.eventually(time.Minute, func() error {
				if used := l.node(0).DiskBytes; used > 300*mib {
					return fmt.Errorf("it still uses %d MiB", used/mib)
				}
				return l.healthy()
			}))
			l.audit()
		})
	}
}

// fillUp takes every free byte of a node's disk, for good.
func (r *rig) fillUp(node int) {
	filler, err := os.CreateTemp(r.DataDir(node), "filler")
	r.must(err)
	for chunk := make([]byte, mib); err == nil; {
		_, err = filler.Write(chunk)
	}
	r.must(filler.Close())
}

// Another program takes the last byte of every disk, and then what the nodes' logs give up.
func TestDeletingMakesRoomOnDisksThatAnotherProgramHasFilled(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			l := onSmallDisks(t, 1600*mib)
			l.load(50_000, 8*kib, numbered("a"))
			l.load(25_000, 8*kib, numbered("b"))
			for range 4 {
				time.Sleep(2 * time.Second)
				for i := range 3 {
					l.fillUp(i)
				}
			}
			l.eventually(10*time.Second, l.refused)
			for i := 0; restart && i < 3; i++ {
				l.Terminate(i)
				l.must(l.Restart(i))
				l.must(l.AwaitReady(t.Context(), i))
			}
			l.eventually(10*time.Second, func() error {
				_, err := l.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.All())}})
				return err
			})
			clear(l.allowed)
			_, err := l.Configure(t.Context(), client.Settings{Retention: 2 * time.Second})
			l.must(err)
			t.Logf("writes resumed after %v", l.eventually(2*time.Minute, func() error { return l.write(100, "probe") }))
			l.eventually(time.Minute, l.healthy)
			l.audit()
		})
	}
}

// The deletions of these keys take more room than the disks have left, and so does collecting them.
func TestDeletingMakesRoomWhenTheDataIsMostlyKeys(t *testing.T) {
	const parts, keyBytes = 32, 1000
	var splits [][]byte
	for i := range parts {
		splits = append(splits, fmt.Appendf(nil, "k/%02d/", i))
	}
	l := onSmallDisksSplitAt(t, 1500*mib, append(splits, []byte("l")))
	ctx := t.Context()
	retain := func(d time.Duration) {
		_, err := l.Configure(ctx, client.Settings{Retention: d})
		l.must(err)
	}
	retain(5 * time.Second)
	l.must(l.write(100, "other"))
	for n, accepted := 0, time.Now(); time.Since(accepted) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		writes := many(2000, func(i int) client.Write {
			name := fmt.Sprintf("k/%02d/%05d/%04d", n%parts, n, i)
			return client.Put(append([]byte(name), valueOf(name, 0, keyBytes)...), nil)
		})
		if _, err := l.Txn(ctx, client.Txn{Then: writes}); !errors.Is(err, client.ErrDiskFull) {
			l.must(err)
			n, accepted = n+1, time.Now()
		}
	}
	retain(time.Hour)
	_, err := l.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("k/")))}})
	l.must(err)
	stop := l.repeat(1, func(int, int) error {
		time.Sleep(100 * time.Millisecond)
		return l.read("other")
	})
	time.Sleep(15 * time.Second)
	retain(5 * time.Second)
	t.Logf("the room was back after %v", l.eventually(3*time.Minute, func() error {
		if free := l.leastFree(); free < 900*mib {
			return fmt.Errorf("only %d MiB are free", free/mib)
		}
		return l.healthy()
	}))
	stop()
	l.audit()
}
