package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const testRoom = 1 << 20

// testBatch is a number of bytes, and the time that its sender allows.
type testBatch struct {
	bytes    int
	patience time.Duration
}

// departures queues batches that each cost 10 ms, and returns the millisecond in which each goes.
func departures(t *testing.T, cores float64, queue ...testBatch) (at []int) {
	t.Helper()
	clock, config := &steppedClock{now: time.Hour}, budget.Config{Cores: cores}
	config.Runtime, config.LeastStep[budget.Batch] = clock, 10*time.Millisecond
	a, began := newAdmission(budget.New(t.Context(), config), testRoom), clock.now
	for i, b := range queue {
		txn := &pb.Txn{Then: []*pb.Write{{Key: []byte("k"), Value: make([]byte, b.bytes)}}}
		a.batches.add(replica.NewRequest(&pb.Request{Clock: int64(i), Op: &pb.Request_Txn{Txn: txn}}, began+b.patience, nil), began)
	}
	for ; len(at) < len(queue); clock.now = max(clock.now, a.due()) {
		a.release(clock.now, func(q *replica.Request) {
			if int(q.Clock) != len(at) {
				t.Errorf("batch %d went in the place of %d", q.Clock, len(at))
			}
			at = append(at, int((clock.now - began).Milliseconds()))
		})
	}
	if a.batches.bytes != 0 {
		t.Errorf("an empty line counts %d bytes", a.batches.bytes)
	}
	return at
}

func TestBatchesGoInOrderAsTheBudgetAllows(t *testing.T) {
	usual := testBatch{1000, time.Minute}
	for _, c := range []struct {
		name  string
		cores float64
		queue []testBatch
		want  []int
	}{
		{"plenty", 1e3, []testBatch{usual, usual, usual}, []int{0, 0, 0}},
		{"ten a second", 0.05, []testBatch{usual, usual, usual}, []int{0, 100, 200}},
		{"a pace too slow to wait for", 1e-3, []testBatch{usual, usual, usual}, []int{0, 500, 500}},
		{"one with little time", 1e-3, []testBatch{usual, usual, {1000, 80 * time.Millisecond}}, []int{0, 20, 20}},
		{"too much to hold", 1e-3, []testBatch{usual, {testRoom, time.Minute}, usual}, []int{0, 0, 500}},
	} {
		if got := departures(t, c.cores, c.queue...); !slices.Equal(got, c.want) {
			t.Errorf("%s: they went at %v ms, want %v", c.name, got, c.want)
		}
	}
}

func TestWhichRequestsWait(t *testing.T) {
	s := &loop{resources: &resources{budget: budget.New(t.Context(), budget.Config{Runtime: &steppedClock{}, Cores: 1}), sizes: sizes{batchWrites: 2}}}
	small, batches := &s.admission.small, &s.admission.batches
	one, two := make([]*pb.Write, 1), make([]*pb.Write, 2)
	txn := func(t *pb.Txn) *pb.Request { return &pb.Request{Op: &pb.Request_Txn{Txn: t}} }
	for name, c := range map[string]struct {
		request       *pb.Request
		usual, behind *line
	}{
		"a get":                 {&pb.Request{Op: &pb.Request_Get{Get: &pb.Get{}}}, nil, nil},
		"a commit":              {&pb.Request{Op: &pb.Request_Commit{}}, nil, nil},
		"a change of records":   {&pb.Request{Meta: true, Op: &pb.Request_Txn{Txn: &pb.Txn{Then: two}}}, nil, nil},
		"an update's last step": {txn(&pb.Txn{Then: one, Yields: true}), nil, nil},
		"a put":                 {txn(&pb.Txn{Then: one}), nil, small},
		"conditional writes":    {txn(&pb.Txn{Then: two, Conditions: make([]*pb.Condition, 1)}), nil, small},
		"a batch":               {txn(&pb.Txn{Then: two}), batches, batches},
	} {
		for debt, want := range map[float64]*line{1: c.usual, 1.1: c.behind} {
			if s.budget.SetDebt(budget.Compaction, debt); s.lineFor(replica.NewRequest(c.request, 0, nil)) != want {
				t.Errorf("at a debt of %v, %s is in the wrong line", debt, name)
			}
		}
	}
}

func TestUsualSyncIgnoresStallsAndFollowsTheDisk(t *testing.T) {
	var q quartile
	feed := func(syncs int, took func(i int) time.Duration) float64 {
		for i := range syncs {
			q.follow(took(i))
		}
		return q.estimate.Seconds() * 1000
	}
	if ms := feed(5000, func(i int) time.Duration { return time.Duration(50-i%2*49) * time.Millisecond }); ms > 1.1 {
		t.Errorf("with every other sync stalled, the usual is %.2f ms", ms)
	}
	slow := func(int) time.Duration { return 20 * time.Millisecond }
	if soon, later := feed(200, slow), feed(5000, slow); soon > 1.5 || later < 19 {
		t.Errorf("on a slowed disk the usual is %.2f ms soon, and %.2f later", soon, later)
	}
}
