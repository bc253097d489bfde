//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func describe(took []time.Duration) string {
	if len(took) == 0 {
		return "none"
	}
	at := func(percent int) time.Duration { return took[(len(took)-1)*percent/100].Round(100 * time.Microsecond) }
	return fmt.Sprintf("%d, with median %v, p99 %v and worst %v", len(took), at(50), at(99), at(100))
}

func (r *rig) elections() uint64 {
	return r.node(0).Elections + r.node(1).Elections + r.node(2).Elections
}

// rebuild gives process 0 an empty disk, and waits until it has all its replicas back.
func (r *rig) rebuild() time.Duration {
	r.Helper()
	r.Terminate(0)
	r.must(os.RemoveAll(r.DataDir(0)))
	r.must(r.Restart(0))
	return r.eventually(2*time.Minute, func() error {
		id := r.node(0).ID
		if slices.ContainsFunc(r.ranges(), func(one client.Range) bool { return !slices.Contains(one.Voters, id) }) {
			return errors.New("the new node lacks a range")
		}
		return r.healthy()
	})
}

func TestLargestRequests(t *testing.T) {
	for _, memory := range []int{2048 * mib, 1024 * mib, 512 * mib, 256 * mib} {
		t.Run(fmt.Sprint(memory/mib, "MiB"), func(t *testing.T) {
			l := newRig(t, devcluster.Options{
				NodeArgs: withMemory(memory), SplitKeys: [][]byte{[]byte("b"), []byte("t")},
				// A split would hold an election of its own.
				Settings: &pb.Settings{RangeBytes: 1 << 40, Retention: (5 * time.Second).Microseconds()},
			}).newLedger()
			l.must(l.write(100, "a", "b", "t"))
			time.Sleep(2 * time.Second)
			before := l.elections()
			stopSmall := l.traffic(false)
			stopLarge := l.repeat(12, func(worker, _ int) error {
				name := func(prefix string, i int) string { return fmt.Sprint(prefix, worker, "/", i) }
				size, names := keys.MaxTxnBytes/4-kib, []string{name("a", 0), name("a", 1)}
				switch worker % 3 {
				case 0:
					size, names = keys.MaxValue, []string{name("u", 0)} // in the range of the small traffic
				case 1:
					names = append(names, name("a", 2), name("a", 3))
				case 2:
					names = append(names, name("b", 0), name("b", 1))
				}
				err := l.write(size, names...)
				if errors.Is(err, client.ErrOverloaded) {
					err = nil
				}
				return errors.Join(err, l.read(names[0]))
			})
			time.Sleep(20 * time.Second)
			t.Logf("large writes: %s; small: %s", describe(stopLarge()), describe(stopSmall()))
			if n := l.elections() - before; n > 0 {
				t.Errorf("there were %d elections", n)
			}
			l.audit()
			l.checkMemory(uint64(memory))
		})
	}
}

// Each leader keeps to its own limits, but their followers get the writes of several.
func TestLargeWritesFromManyNeighbours(t *testing.T) {
	const memory, nodes, ranges = 256 * mib, 9, 27
	options := devcluster.Options{
		Nodes: nodes, NodeArgs: withMemory(memory), Settings: &pb.Settings{RangeBytes: 1 << 40, Retention: (5 * time.Second).Microseconds()},
	}
	name := func(worker, i int) string { return fmt.Sprintf("r%02d/%d", worker, i) }
	for worker := range ranges {
		options.SplitKeys = append(options.SplitKeys, []byte(name(worker, 0)))
	}
	l := newRig(t, options).newLedger()
	stop := l.repeat(ranges, func(worker, _ int) error {
		err := l.write(keys.MaxTxnBytes/4-kib, name(worker, 0), name(worker, 1), name(worker, 2), name(worker, 3))
		if errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) {
			return nil
		}
		return err
	})
	// What is sent to a node while it stalls then arrives all at once.
	for i := range nodes {
		time.Sleep(2 * time.Second)
		l.Pause(i)
		time.Sleep(300 * time.Millisecond)
		l.Resume(i)
	}
	t.Log("large writes:", describe(stop()))
	l.checkMemory(memory)
	l.eventually(time.Minute, l.healthy)
	l.audit()
}

func TestSnapshotOfAFullRange(t *testing.T) {
	const memory = 256 * mib
	l := newRig(t, devcluster.Options{NodeArgs: withMemory(memory)}).newLedger()
	l.load(490_000, kib, numbered("a"))
	time.Sleep(5 * time.Second)
	stop := l.traffic(false)
	time.Sleep(8 * time.Second)
	t.Log("before:", describe(stop()))

	stop = l.traffic(false)
	took := l.rebuild()
	during := stop()
	t.Logf("while %d MiB in %d range were rebuilt in %v: %s", l.node(0).Bytes/mib, len(l.ranges()), took, describe(during))
	if n := l.node(0).Snapshots; n > 2 {
		t.Errorf("it took %d snapshots, with the meta range's", n)
	}
	l.audit()
	l.checkMemory(memory)
}

// The drill checks every answer, and has more data than the nodes have memory.
func TestDrillInTheLeastMemory(t *testing.T) {
	const memory = 256 * mib
	r := newRig(t, devcluster.Options{NodeArgs: withMemory(memory)})
	out, err := exec.CommandContext(t.Context(), devtest.Binary(t), "drill", "--endpoints", strings.Join(r.Endpoints(), ","),
		"--invoices", "1000000", "--corrupt", "300000").CombinedOutput()
	t.Logf("%s", out)
	r.must(err)
	r.checkMemory(memory)
}

// A lock lists each key three times, so a transaction of nothing but long keys, across two ranges, makes the largest entry.
func TestLargestEntryCostsNoElection(t *testing.T) {
	r := newRig(t, devcluster.Options{
		NodeArgs: withMemory(1024 * mib), SplitKeys: [][]byte{[]byte("b"), []byte("t")}, Settings: &pb.Settings{RangeBytes: 1 << 40},
	})
	l := r.newLedger()
	l.must(l.write(100, "a", "b", "t"))
	time.Sleep(2 * time.Second)
	patient, err := client.Open(client.Options{Endpoints: r.Endpoints(), Timeout: time.Minute})
	r.must(err)
	defer patient.Close()
	before, stopSmall := r.elections(), l.traffic(false)
	for round := range 6 {
		bulk, other := "ab"[round%2], "ba"[round%2] // either range may be the one that takes no lock
		writes := []client.Write{client.Put([]byte{other, '/'}, nil)}
		for i := range keys.MaxTxnBytes/keys.MaxKey - 8 {
			writes = append(writes, client.Put(fmt.Appendf(nil, "%c/%d/%0*d", bulk, round, keys.MaxKey-8, i), nil))
		}
		_, err := patient.Txn(t.Context(), client.Txn{Then: writes})
		r.must(err)
	}
	t.Logf("small writes: %s", describe(stopSmall()))
	if n := r.elections() - before; n > 0 {
		t.Errorf("there were %d elections", n)
	}
}
