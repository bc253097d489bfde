//go:build integration

package limits

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/sched/schedtest"
	"github.com/ebbkv/ebb/internal/cluster/node"
)

// bench is nodes in this process, with the real engine, on disks of which a test can hang chosen calls.
type bench struct {
	*ledger
	rt    sched.Runtime
	nodes sync.Map // by address
	// hangs picks the calls that wait, at any address, until it is replaced.
	hangs atomic.Pointer[func(address string, op errorfs.Op) bool]
	// noInodes says that n1 can make no table, though it has bytes to spare.
	noInodes atomic.Bool
	// refuses, if set, picks the calls of n1 that fail.
	refuses atomic.Pointer[func(errorfs.Op) error]
}

func newBench(t *testing.T, rt sched.Runtime, splitKeys ...[]byte) *bench {
	b, addresses := &bench{rt: rt}, []string{"n1", "n2", "n3"}
	b.ledger = (&rig{TB: t, Client: client.Over(rt, b, client.Options{Endpoints: addresses, Timeout: 20 * time.Second})}).newLedger()
	for _, address := range addresses {
		b.start(address)
	}
	b.must(b.Init(t.Context(), client.InitOptions{SplitKeys: splitKeys}))
	return b
}

func (b *bench) start(address string) {
	fs := errorfs.Wrap(&memDisk{MemFS: vfs.NewMem()}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if b.noInodes.Load() && address == "n1" && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		if refuses := b.refuses.Load(); refuses != nil && address == "n1" {
			return (*refuses)(op)
		}
		if hangs := b.hangs.Load(); hangs != nil && (*hangs)(address, op) {
			for b.hangs.Load() == hangs {
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	}))
	n, err := node.Start(node.Config{
		Runtime: b.rt, FS: fs, Dir: "data", Address: address, Join: []string{"n1", "n2", "n3"}, Memory: 256 * mib, Network: b,
		SendPacket: func(to string, p *pb.Packet) {
			if n, ok := b.nodes.Load(to); ok {
				n.(*node.Node).Deliver(p.CloneVT())
			}
		},
		Fatal: func(err error) { b.Errorf("%s: %v", address, err) },
	})
	b.must(err)
	b.nodes.Store(address, n)
	b.Cleanup(func() {
		b.hangs.Store(nil)
		b.refuses.Store(nil)
		b.noInodes.Store(false)
		b.nodes.Delete(address)
		b.must(n.Close())
	})
}

// Send is the bench's network.
func (b *bench) Send(address string, req *pb.Request, done func(*pb.Response)) {
	n, ok := b.nodes.Load(address)
	if !ok {
		done(pb.Failure(pb.Errorf(pb.Code_UNREACHABLE, "nothing listens at %s", address)))
		return
	}
	var once sync.Once
	answer := func(resp *pb.Response) { once.Do(func() { done(resp.CloneVT()) }) }
	time.AfterFunc(time.Duration(req.TimeoutMs)*time.Millisecond, func() { answer(pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "no answer"))) })
	n.(*node.Node).Handle(req.CloneVT(), answer)
}

// The log goes on syncing, so the node would keep its leases while its memtables piled up, and every leader would wait for it.
func TestHungTablesAreNoWorseThanADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, schedtest.Bubble, []byte("b"), []byte("c"))
		hangs := func(address string, op errorfs.Op) bool {
			return address == "n1" && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst")
		}
		b.hangs.Store(&hangs)
		for _, prefix := range []string{"a", "b", "c"} {
			b.load(500, 32*kib, numbered(prefix))
		}
		b.eventually(10*time.Second, func() error {
			if err := b.healthy(); err == nil || !strings.Contains(err.Error(), "(n1) is down") {
				return fmt.Errorf("status does not name the node: %w", err)
			}
			return nil
		})
		b.hangs.Store(nil)
		b.eventually(30*time.Second, b.healthy)
		b.audit()
	})
}

func TestDiskWithoutInodesIsNoWorseThanADeadNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, schedtest.Bubble, []byte("b"), []byte("c"))
		b.noInodes.Store(true)
		for _, prefix := range []string{"a", "b", "c"} {
			b.load(500, 32*kib, numbered(prefix))
		}
		b.eventually(10*time.Second, func() error {
			if err := b.healthy(); err == nil || !strings.Contains(err.Error(), "inodes") {
				return fmt.Errorf("status does not give the cause: %w", err)
			}
			return nil
		})
		b.noInodes.Store(false)
		b.eventually(time.Minute, b.healthy)
		b.audit()
	})
}

// Pebble holds every batch back while it records an ingestion in its manifest.
//
//ci:alone the loop has 2 s to answer, and Pebble waits on a mutex, which would stop a virtual clock
func TestSlowIngestionLeavesTheLoopFree(t *testing.T) {
	b := newBench(t, sched.Real, []byte("b"), []byte("c"), []byte("d"))
	for _, prefix := range []string{"a", "b", "c", "d"} {
		b.load(100, 32*kib, numbered(prefix))
	}
	var linked, arrivals, stuck atomic.Int32
	hangs := func(address string, op errorfs.Op) bool {
		if address == "n4" && op.Kind == errorfs.OpLink {
			linked.Add(1)
		}
		// The first snapshot goes through, so that the node has a replica with writes to apply.
		ingesting := address == "n4" && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") && linked.Swap(0) > 0
		return ingesting && arrivals.Add(1) > 1 && stuck.Add(1) > 0
	}
	b.hangs.Store(&hangs)
	stop := b.repeat(1, func(_, n int) error { return b.write(100, numbered(string(rune('a'+rand.IntN(4))))(n%100)) })
	b.start("n4")
	b.eventually(time.Minute, func() error { return atLeast(int(stuck.Load()), 1, "ingestions held") })

	n, _ := b.nodes.Load("n4")
	answered := make(chan error, 1)
	go func() {
		time.Sleep(500 * time.Millisecond)
		_, err := n.(*node.Node).Status(context.Background())
		answered <- err
	}()
	select {
	case err := <-answered:
		b.must(err)
	case <-time.After(2500 * time.Millisecond):
		t.Error("the loop waits for the ingestion")
	}
	b.hangs.Store(nil)
	stop()
	b.eventually(30*time.Second, b.healthy)
	b.audit()
}
