//go:build long && linux

package hypervisor

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ebbkv/ebb/client"
)

var pauses = flag.Int("pauses", 100, "how often to pause the leader")

var errStale = errors.New("stale")

// A reader asks the guest's node something, and returns errStale if the answer lacks the last write.
type reader func(ctx context.Context, value string) error

func fresh(ok bool, err error) error {
	if err == nil && !ok {
		return errStale
	}
	return err
}

// readers each have a connection of their own, so that none learns of a new leader from another.
func (c *cluster) readers() map[string]reader {
	getter, scanner, comparer, present := c.open(c.node), c.open(c.node), c.open(c.node), c.open(c.node)
	conn, err := grpc.NewClient(c.node, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return map[string]reader{
		"a get from outside": func(ctx context.Context, value string) error {
			v, err := getter.Get(ctx, key)
			return fresh(string(v.Value) == value, err)
		},
		"a scan from outside": func(ctx context.Context, value string) error {
			rows, err := scanner.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{}).Collect()
			return fresh(len(rows) == 1 && string(rows[0].Value) == value, err)
		},
		"a condition from outside": func(ctx context.Context, value string) error {
			_, err := comparer.Txn(ctx, client.Txn{If: []client.Condition{client.ValueIs(key, []byte(value))}})
			if errors.Is(err, client.ErrConditionFailed) {
				return errStale
			}
			return err
		},
		"a get as of now from outside": func(ctx context.Context, value string) error {
			v, err := present.GetAt(ctx, key, client.AsOfNow)
			return fresh(string(v.Value) == value, err)
		},
		"etcd's range from outside": func(ctx context.Context, value string) error {
			resp, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: key})
			return fresh(len(resp.GetKvs()) == 1 && string(resp.Kvs[0].Value) == value, err)
		},
		"a get from inside": func(ctx context.Context, value string) error {
			req, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.client, nil) // the address is well formed
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			body, err := io.ReadAll(resp.Body)
			if resp.StatusCode != http.StatusOK {
				return fmt.Errorf("%s", body)
			}
			return fresh(string(body) == value, err)
		},
	}
}

// Each round pauses the leader's machine, writes through the others, starts the reads, and lets the machine go on.
func TestPausedLeaderGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	id, readers, writer := c.favour(inGuest), c.readers(), c.open(c.addresses[:inGuest]...)
	var mu sync.Mutex
	right, stale := map[string]int{}, map[string]int{}
	value := "first"
	for round := range *pauses {
		c.awaitLeader(id)
		for name, read := range readers { // which teaches it who leads
			eventually(t, name, func() error { return read(t.Context(), value) })
		}
		c.do("stop")
		value = fmt.Sprint("round ", round)
		c.put(writer, value)
		var reading sync.WaitGroup
		for name, read := range readers {
			reading.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				err := read(ctx, value)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					right[name]++
				} else if errors.Is(err, errStale) {
					stale[name]++
				} else {
					t.Logf("round %d, %s: %v", round, name, err)
				}
			})
		}
		time.Sleep(20 * time.Millisecond) // for the requests to be on their way
		c.do("cont")
		reading.Wait()
	}
	for name := range readers {
		if t.Logf("%s: %d right and %d stale, of %d", name, right[name], stale[name], *pauses); stale[name] > 0 || right[name] < *pauses*9/10 {
			t.Fail()
		}
	}
}

// Only the leader and the guest have the write. The leader stops, and the guest forgets.
func TestRevertedFollowerLosesNoWrite(t *testing.T) {
	t.Parallel()
	const leader, other = 0, 1
	c := startCluster(t)
	c.awaitLeader(c.favour(leader))
	writer, reader := c.open(c.addresses[leader]), c.open(c.addresses[other])
	c.put(writer, "old")
	c.do("savevm before")
	// Saving pauses the guest, so the leader has to be connected to it again.
	time.Sleep(5 * time.Second)
	c.signal(other, syscall.SIGSTOP)
	time.Sleep(3 * time.Second) // until the leader no longer sends to it
	c.put(writer, "new")
	c.signal(leader, syscall.SIGSTOP)
	c.revert("before")
	c.signal(other, syscall.SIGCONT)

	for began := time.Now(); time.Since(began) < 20*time.Second; {
		if v, err := reader.Get(t.Context(), key); err == nil {
			t.Errorf("without the leader, the key is %q", v.Value)
			break
		}
	}
	c.signal(leader, syscall.SIGCONT)
	eventually(t, "a read", func() error {
		v, err := reader.Get(t.Context(), key)
		if err == nil && string(v.Value) != "new" {
			t.Fatalf("the write is lost: the key is %q", v.Value)
		}
		return err
	})
	must(t, c.logged("may have been reverted"))
	c.awaitLeader(c.favour(inGuest))
	c.signal(leader, syscall.SIGSTOP)
	c.put(reader, "through the guest")
}

// The neighbours are stopped, so they give no evidence.
func TestNewGenerationIdIsNoticed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.signal(0, syscall.SIGSTOP)
	c.signal(1, syscall.SIGSTOP)
	c.do("savevm before")
	c.boot("-loadvm", "before")
	eventually(t, "the node to notice", func() error { return c.logged("generation id has changed") })
	c.signal(0, syscall.SIGCONT)
	c.signal(1, syscall.SIGCONT)
	c.put(c.admin, "after")
}
