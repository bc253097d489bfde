package store

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const (
	testEpoch = time.Hour
	testRoom  = 1 << 20
)

func batchOf(id int64, bytes int, timeoutMs uint32) *replica.Request {
	t := &pb.Txn{Then: []*pb.Write{{Key: []byte("k"), Value: make([]byte, bytes)}}}
	return &replica.Request{Request: &pb.Request{Clock: id, TimeoutMs: timeoutMs, Op: &pb.Request_Txn{Txn: t}}}
}

// departures queues batches at once, and returns the millisecond in which each goes.
func departures(t *testing.T, pace float64, queue ...*replica.Request) (at []int) {
	t.Helper()
	b := batches{pace: pace, room: testRoom}
	var sent []*pb.Request
	for _, q := range queue {
		sent = append(sent, q.Request)
		b.add(q, testEpoch)
	}
	timeouts := make([]uint32, len(sent))
	for i, req := range sent {
		timeouts[i] = req.TimeoutMs
	}
	for ms := 0; len(b.held) > 0; ms++ {
		b.release(testEpoch+time.Duration(ms)*time.Millisecond, func(q *replica.Request) {
			was := sent[len(at)]
			if q.Clock != was.Clock || q.GetTxn() != was.GetTxn() {
				t.Errorf("batch %d went in the place of %d", q.Clock, was.Clock)
			}
			if timeout := timeouts[len(at)]; q.TimeoutMs != timeout-uint32(ms) || was.TimeoutMs != timeout {
				t.Errorf("after %d of %d ms, batch %d has %d left, and its message says %d", ms, timeout, q.Clock, q.TimeoutMs, was.TimeoutMs)
			}
			at = append(at, ms)
		})
	}
	if b.bytes != 0 {
		t.Errorf("an empty queue counts %d bytes", b.bytes)
	}
	return at
}

func TestBatchesGoInOrderAtThePace(t *testing.T) {
	const size, long = 1000, 10_000
	one := batchOf(0, size, long).GetTxn().SizeVT() + writeWeight
	three := func(lastTimeout uint32) []*replica.Request {
		return []*replica.Request{batchOf(1, size, long), batchOf(2, size, long), batchOf(3, size, lastTimeout)}
	}
	for _, c := range []struct {
		name  string
		pace  float64
		queue []*replica.Request
		want  []int
	}{
		{"no limit", 0, three(long), []int{0, 0, 0}},
		{"eight a second", float64(8 * one), three(long), []int{0, 120, 245}},
		{"a pace too slow to wait for", 1, three(long), []int{0, 500, 500}},
		{"one with little time", 1, three(100), []int{0, 20, 20}},
		{"too much to hold", 1, []*replica.Request{batchOf(1, size, long), batchOf(2, testRoom, long), batchOf(3, size, long)}, []int{0, 0, 500}},
	} {
		if got := departures(t, c.pace, c.queue...); !slices.Equal(got, c.want) {
			t.Errorf("%s: they went at %v ms, want %v", c.name, got, c.want)
		}
	}
}

func TestThePaceFallsAsSmallRequestsGrow(t *testing.T) {
	cores := float64(runtime.GOMAXPROCS(0))
	for small, want := range map[float64]float64{0: 0, crowd / 10: 10 * leastPace, crowd: leastPace, 10 * crowd: leastPace} {
		if got := batchPace(small*cores) / cores; got != want {
			t.Errorf("with %v small requests a second for each core, the pace is %v, want %v", small, got, want)
		}
	}
}
