//go:build integration

package server_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

const memoryCap = 512 << 20

func numbered(prefix string, i int) []byte { return fmt.Appendf(nil, "%s%07d", prefix, i) }

func startCapped(t *testing.T, splitKeys [][]byte) (*devcluster.Cluster, *client.Client) {
	usesProcesses(t)
	cluster := devtest.Start(t, devcluster.Options{
		SplitKeys: splitKeys, NodeArgs: func(int) []string { return []string{"--memory", fmt.Sprint(memoryCap)} },
	})
	return cluster, open(t, client.Options{Endpoints: cluster.Endpoints()})
}

func checkMemory(t *testing.T, c *client.Client) {
	t.Helper()
	for id := uint32(1); id <= 3; id++ {
		status, err := c.NodeStatus(t.Context(), id)
		check(t, err)
		t.Logf("node %d peaked at %d MiB", id, status.PeakMemory>>20)
		if status.PeakMemory == 0 || status.PeakMemory > memoryCap {
			t.Errorf("node %d is not within its %d MiB", id, memoryCap>>20)
		}
	}
}

//ci:alone a node's peak of memory rises when its garbage collector is short of CPU
func TestEachLimitJustUnderAndFarOver(t *testing.T) {
	var splitKeys [][]byte
	for i := range keys.MaxCurrentRanges + 2 {
		splitKeys = append(splitKeys, numbered("r/", i))
	}
	cluster, c := startCapped(t, splitKeys)
	atTheLimits(t, c)
	before, err := c.Now(t.Context())
	check(t, err)

	// The client would refuse these itself, so they go straight to a node.
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	for _, test := range pastTheLimits(int64(before)) {
		answer := make(chan *pb.Error, 1)
		for again := true; again; time.Sleep(10 * time.Millisecond) {
			pool.Send(cluster.Endpoints()[0], test.req, func(resp *pb.Response) { answer <- resp.Error })
			err := <-answer
			again = err.GetCode() == pb.Code_UNREACHABLE || err.GetCode() == pb.Code_INTERRUPTED
			if !again && (err.GetCode() != pb.Code_LIMIT || !strings.Contains(err.Message, test.name)) {
				t.Errorf("%d bytes, past the limit on %s: got %v %q", test.req.SizeVT(), test.name, err.GetCode(), err.GetMessage())
			}
		}
	}
	if _, _, err := c.Count(t.Context(), []client.Span{client.All()}, client.Current); err != nil {
		t.Errorf("a current read of more idle ranges than it may hold: got %v", err)
	}
	changes, err := c.DiffSummary(t.Context(), []client.Span{client.All()}, before, client.AsOfNow)
	if err != nil || changes.Total.Keys() != 0 {
		t.Errorf("refused requests changed %d keys (%v)", changes.Total.Keys(), err)
	}
	checkMemory(t, c)
}

func atTheLimits(t *testing.T, c *client.Client) {
	ctx := t.Context()
	empty, err := c.Now(ctx)
	check(t, err)
	key, value, tag := bytes.Repeat([]byte("k"), keys.MaxKey), bytes.Repeat([]byte("v"), keys.MaxValue), strings.Repeat("t", keys.MaxTag)
	_, err = c.WithTag(tag).Put(ctx, key, value)
	check(t, err)
	if got, err := c.Get(ctx, key); err != nil || !bytes.Equal(got.Value, value) || got.Tag != tag {
		t.Errorf("the largest key, value and tag did not come back (%v)", err)
	}

	// Both at once: the most operations and all but the last of the bytes, across ranges.
	var writes []client.Write
	for i := range keys.MaxTxnOps {
		key := append(numbered("r/", i%100), numbered("/", i)...)
		writes = append(writes, client.Put(key, value[:keys.MaxTxnBytes/keys.MaxTxnOps-len(key)]))
	}
	_, err = c.Txn(ctx, client.Txn{Then: writes})
	check(t, err)
	widest := []client.Span{{Start: numbered("r/", 0), End: numbered("r/", keys.MaxCurrentRanges)}}
	if n, _, err := c.Count(ctx, widest, client.Current); err != nil || n != keys.MaxTxnOps {
		t.Errorf("a current read of the most ranges counted %d keys (%v)", n, err)
	}

	spans := make([]client.Span, keys.MaxRewindSpans)
	for i := range spans {
		spans[i] = client.Key(append(numbered("r/", i%100), numbered("/", i)...))
	}
	_, err = c.Rewind(ctx, client.RewindPlan{Spans: spans, To: empty})
	check(t, err)
	if n, _, err := c.Count(ctx, widest, client.Current); err != nil || n != 0 {
		t.Errorf("the rewind of the most spans left %d keys (%v)", n, err)
	}
}

type excess struct {
	name string // in the refusal
	req  *pb.Request
}

func pastTheLimits(to int64) []excess {
	txn := func(n, key, value, tag int) *pb.Request {
		t, value0 := &pb.Txn{Client: 1, Sequence: 1, Tag: strings.Repeat("t", tag)}, make([]byte, value)
		for i := range n {
			t.Then = append(t.Then, &pb.Write{Key: append(numbered("", i), make([]byte, key-7)...), Value: value0})
		}
		return &pb.Request{Op: &pb.Request_Txn{Txn: t}}
	}
	rewind := func(n int) *pb.Request {
		r := &pb.StartRewind{To: to, Token: []byte("t")}
		for i := range n {
			r.Spans = append(r.Spans, keys.Point(numbered("", i)))
		}
		return &pb.Request{Op: &pb.Request_StartRewind{StartRewind: r}}
	}
	// Small on the wire, and over a gigabyte if it were decoded.
	blank, blanks := new(pb.Write), make([]*pb.Write, 10<<20-100)
	for i := range blanks {
		blanks[i] = blank
	}
	return []excess{
		{"key", txn(1, keys.MaxKey+1, 0, 0)},
		{"key", txn(1, 10<<20, 0, 0)},
		{"value", txn(1, 8, keys.MaxValue+1, 0)},
		{"limit", txn(1, 8, 50<<20, 0)},
		{"tag", txn(1, 8, 0, keys.MaxTag+1)},
		{"tag", txn(1, 8, 0, 10<<20)},
		{"operations", txn(keys.MaxTxnOps+1, 8, 0, 0)},
		{"operations", txn(100*keys.MaxTxnOps, 8, 0, 0)},
		{"operations", &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Then: blanks}}}},
		{"transaction", txn(4, 8, keys.MaxValue, 0)},
		{"transaction", txn(14, 8, keys.MaxValue, 0)},
		{"limit", txn(100, 8, keys.MaxValue, 0)},
		{"spans", rewind(keys.MaxRewindSpans + 1)},
		{"spans", rewind(8 * keys.MaxRewindSpans)},
	}
}

//ci:alone a node's peak of memory rises when its garbage collector is short of CPU
func TestManyLargeValuesAtOnceStayWithinMemory(t *testing.T) {
	cluster, c := startCapped(t, [][]byte{numbered("", 16), numbered("", 32)})
	value := bytes.Repeat([]byte("v"), keys.MaxValue)
	var clients sync.WaitGroup
	for i := range 48 {
		own := open(t, client.Options{Endpoints: cluster.Endpoints()})
		clients.Go(func() {
			if _, err := own.Put(t.Context(), numbered("", i), value); err != nil {
				t.Error(err)
				return
			}
			for range 4 {
				clients.Go(func() {
					if got, err := own.Get(t.Context(), numbered("", i)); err != nil || !bytes.Equal(got.Value, value) {
						t.Errorf("value %d did not come back (%v)", i, err)
					}
				})
			}
		})
	}
	clients.Wait()
	checkMemory(t, c)
}
