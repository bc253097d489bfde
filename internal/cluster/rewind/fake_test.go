package rewind

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// cluster is three nodes that run Jobs, and fake ranges that keep only fences and markers, in virtual time.
type cluster struct {
	t      *testing.T
	world  *world.World
	main   *world.Process // runs the test and the ranges
	epoch  int64
	meta   metatest.Range
	metaAt time.Duration // how far the meta range's clock has been moved
	nodes  [3]*node
	ranges []*fakeRange

	// One request in lossOdds is delayed for long or loses its answer.
	lossOdds int
	// before, if set, sees each request to a range as it arrives.
	before func(*pb.Request)
	// withheld, if set, says which requests a range is too busy for.
	withheld func(*fakeRange, *pb.Request) bool
	// chains, if set, gives the writes that a range shows to a planner.
	chains   func(*fakeRange) []chain.Write
	fencedBy map[[2]uint64]*node // by lock id
}

type fakeRange struct {
	*pb.Range
	ahead   int64 // of the true time
	refusal error // given to every request
	fence   *pb.Lock
	markers []*pb.Marker
	fences  int // ever logged
	// written is what it tells an ActivityQuery of.
	written []*pb.Bucket
}

// simulate runs test in a cluster of n ranges, the i-th of which starts at key(i).
func simulate(t *testing.T, seed uint64, n int, test func(c *cluster)) {
	simulateAt(t, pb.BuildVersions().Newest, seed, n, test)
}

// simulateAt is simulate at a cluster version.
func simulateAt(t *testing.T, version uint32, seed uint64, n int, test func(c *cluster)) {
	// The meta range's fake reads the wall clock, which stands still in a bubble.
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, world: world.New(seed), epoch: time.Now().UnixMicro(), fencedBy: map[[2]uint64]*node{}}
		c.main = c.world.NewProcess(&world.Clock{})
		records := c.meta.Seeded(t)
		if _, err := records.RaiseVersion(t.Context(), version, []uint32{1, 2, 3}); err != nil {
			t.Fatal(err)
		}
		if err := records.NoteNoOldHistory(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.ranges = []*fakeRange{{Range: &pb.Range{Id: 2, Span: keys.All()}}}
		for i := 1; i < n; i++ {
			c.split(key(i))
		}
		err := c.world.Run(c.main, 5_000_000, func() {
			for i := range c.nodes {
				c.restart(i)
			}
			c.main.Go(c.resolveOverdue)
			c.main.Sleep(time.Second)
			test(c)
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	})
}

func key(i int) []byte { return fmt.Appendf(nil, "%06d", 1000*i) }

func span(from, to int) []*pb.Span { return []*pb.Span{{Start: key(from), End: key(to)}} }

func (c *cluster) now() int64 { return c.epoch + c.world.Now().Microseconds() }

// check stops the run unless ok.
func (c *cluster) check(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}

func (c *cluster) rangeOf(key []byte) *fakeRange {
	return c.ranges[slices.IndexFunc(c.ranges, func(r *fakeRange) bool { return keys.Contains(r.Span, key) })]
}

func (c *cluster) split(at []byte) {
	left := c.rangeOf(at)
	if string(left.Span.Start) == string(at) {
		return
	}
	right := &fakeRange{Range: &pb.Range{Id: uint64(len(c.ranges) + 2), Span: &pb.Span{Start: at, End: left.Span.End}}}
	left.Range = &pb.Range{Id: left.Id, Span: &pb.Span{Start: left.Span.Start, End: at}}
	right.ahead = max(left.ahead, c.world.Rand.Int64N(50_000))
	if whole := left.fence; whole != nil {
		for _, half := range []*fakeRange{left, right} {
			half.fence = whole.CloneVT()
			if half.fence.Spans = keys.Clip(whole.Spans, half.Span); len(half.fence.Spans) == 0 {
				half.fence = nil
			}
		}
	}
	c.ranges = append(c.ranges, right)
}

// serve is a range's leader.
func (c *cluster) serve(from *node, req *pb.Request) (*pb.Response, error) {
	if c.before != nil {
		c.before(req)
	}
	spans := slices.Concat(req.GetProbe().GetSpans(), req.GetPrepare().GetLock().GetSpans(), req.GetResolve().GetSpans(), req.GetPage().GetSpans(),
		req.GetStage().GetSpans())
	r := c.rangeOf(spans[0].Start)
	switch {
	case !keys.Encloses(r.Span, keys.Hull(spans)):
		return nil, pb.Errorf(pb.Code_WRONG_RANGE, "split")
	case r.refusal != nil:
		return nil, r.refusal
	case c.withheld != nil && c.withheld(r, req):
		return nil, pb.Errorf(pb.Code_OVERLOADED, "not yet")
	case req.GetPage() != nil: // it has a key, and a write that any filter chooses
		page := &pb.PageResult{Occupied: [][]byte{spans[0].Start}}
		if req.GetPage().GetChosen() != nil {
			page.FirstWrite = 1
		}
		for _, b := range r.written {
			if q := req.GetPage().GetActivity(); q != nil && q.From < b.FirstWrite && b.FirstWrite <= req.GetPage().At {
				page.Buckets = append(page.Buckets, b)
			}
		}
		if q := req.GetPage().GetChains(); q != nil && c.chains != nil {
			page.Census = new(pb.Census)
			writes := c.chains(r)
			if chain.Enter(page.Census, writes, q.To); !chain.Inert(chain.Value{}, writes, q.To) {
				page.Chains = chain.Append(nil, 0, spans[0].Start, chain.Value{}, writes, q.To)
			}
		}
		return &pb.Response{Result: &pb.Response_Page{Page: page}}, nil
	case req.GetResolve() != nil:
		c.resolve(r, req.GetResolve().Id, req.GetResolve().Outcome)
	case req.GetPrepare() != nil:
		lock := req.GetPrepare().Lock
		id := [2]uint64{lock.Id.High, lock.Id.Low}
		c.check(c.fencedBy[id] == nil || c.fencedBy[id] == from, "two coordinators fence %v", lock.Fence)
		c.fencedBy[id] = from
		if r.fence == nil {
			r.fence = lock.CloneVT()
			r.fence.Stamp = c.now() + r.ahead
			r.fences++
		} else if !sameID(r.fence.Id, lock.Id) {
			return nil, pb.Errorf(pb.Code_CONFLICT, "fenced by another rewind")
		}
		return &pb.Response{At: r.fence.Stamp, Result: &pb.Response_Prepare{Prepare: &pb.PrepareResult{Written: true}}}, nil
	}
	return &pb.Response{}, nil
}

func sameID(a, b *pb.LockID) bool { return a.GetHigh() == b.High && a.GetLow() == b.Low }

func (c *cluster) resolve(r *fakeRange, id *pb.LockID, outcome *pb.Outcome) {
	if !sameID(r.fence.GetId(), id) {
		return
	}
	if f := r.fence; outcome.At > f.Stamp {
		r.markers = append(r.markers, &pb.Marker{Spans: f.Spans, At: outcome.At, To: f.Fence.To, Rule: f.Fence.Rule, Job: f.Fence.Job})
		r.ahead = max(r.ahead, outcome.At-c.now())
	}
	r.fence = nil
}

// resolveOverdue asks a node about each fence that is past its deadline, as its range would.
func (c *cluster) resolveOverdue() {
	for ; ; c.main.Sleep(100 * time.Millisecond) {
		for _, r := range c.ranges {
			if lock := r.fence; lock != nil && lock.Deadline < c.now() && r.refusal == nil {
				n := c.nodes[c.world.Rand.IntN(len(c.nodes))]
				n.Go(func() {
					if res, err := n.jobs.ResolveFence(context.Background(), lock); err == nil {
						c.resolve(r, lock.Id, res.Outcome)
					}
				})
			}
		}
	}
}

// node is one incarnation of a node, and its router.
type node struct {
	*world.Process
	c     *cluster
	clock *hlc.Clock
	jobs  *Jobs
	stuck []*pb.Problem
}

// restart replaces node i. Node 0 adopts orphans, as the meta range's leader does.
func (c *cluster) restart(i int) {
	if c.nodes[i] != nil {
		c.nodes[i].Kill()
	}
	n := &node{Process: c.world.NewProcess(&world.Clock{}), c: c}
	n.clock = hlc.New(n)
	n.clock.Lift(c.now())
	n.jobs = New(Config{Runtime: n, Router: n, Meta: meta.New(n, n), Clock: n.clock, Order: noKeepers{}, Node: uint32(i + 1), Policy: func() *pb.Policy { return nil }})
	c.nodes[i] = n
	n.Go(func() {
		for ; i == 0; n.Sleep(500 * time.Millisecond) {
			n.stuck, _ = n.jobs.Adopt(context.Background())
		}
	})
}

// send delivers a request after a delay, whether or not its sender still waits or lives.
func (n *node) send(ctx context.Context, serve func() (*pb.Response, error)) (resp *pb.Response, err error) {
	w, answered := n.c.world, n.NewSignal()
	delay, lost := w.Between(100*time.Microsecond, time.Millisecond), w.OneIn(n.c.lossOdds)
	if lost {
		delay = w.Spread(time.Millisecond, 4*time.Second)
	}
	n.c.main.After(delay, func() {
		if r, e := serve(); !lost {
			resp, err = r, e
			answered.Notify()
		}
	})
	defer func() { n.clock.Lift(n.c.now()) }()
	if !answered.Wait(ctx, 300*time.Millisecond) {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "no answer")
	}
	return resp, err
}

func (n *node) Meta(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	return n.send(ctx, func() (*pb.Response, error) {
		c := n.c
		c.meta.Jump(c.world.Now() - c.metaAt)
		c.metaAt = c.world.Now()
		return c.meta.Meta(ctx, req)
	})
}

// Do retries as the router does.
func (n *node) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	for {
		resp, err := n.send(ctx, func() (*pb.Response, error) { return n.c.serve(n, req) })
		retry := pb.Is(err, pb.Code_UNKNOWN_OUTCOME) || pb.Is(err, pb.Code_UNAVAILABLE) || pb.Is(err, pb.Code_OVERLOADED)
		if !retry || !sched.Sleep(ctx, n, 50*time.Millisecond) {
			return resp, err
		}
	}
}

func (n *node) Each(ctx context.Context, spans []*pb.Span, width int, f func(context.Context, *pb.Range, []*pb.Span) error) (failure error) {
	var ranges []*pb.Range
	for _, r := range n.c.ranges {
		if keys.Meet(spans, []*pb.Span{r.Span}) {
			ranges = append(ranges, r.Range)
		}
	}
	sched.Parallel(n, len(ranges), width, func(i int) {
		part := keys.Clip(spans, ranges[i].Span)
		err := f(ctx, ranges[i], part)
		if pb.Is(err, pb.Code_WRONG_RANGE) {
			err = n.Each(ctx, part, width, f)
		}
		if failure == nil {
			failure = err
		}
	})
	return failure
}

func (n *node) Divide(_ context.Context, spans []*pb.Span) (*route.Division, error) {
	d := &route.Division{Spans: spans}
	for _, r := range n.c.ranges {
		if keys.Meet(spans, []*pb.Span{r.Span}) {
			d.Ranges++
		}
	}
	return d, nil
}

func (n *node) Ask(ctx context.Context, d *route.Division, q route.Question) error {
	return n.Each(ctx, d.Spans, d.Ranges, func(ctx context.Context, rg *pb.Range, part []*pb.Span) error {
		resp, err := n.Do(ctx, q.Request(part))
		if pb.Is(err, pb.Code_WRONG_RANGE) {
			return err
		}
		return q.Take(route.Answer{Spans: part, Range: rg, Response: resp, Err: err, Ranges: 1, Stamped: int(min(resp.GetAt(), 1))})
	})
}

// call sends a request to node i from a client that gives up after ten seconds.
func (c *cluster) call(i int, req *pb.Request) (resp *pb.Response, err error) {
	n, done := c.nodes[i], c.main.NewSignal()
	req.TimeoutMs = 10_000
	n.Go(func() {
		resp, err = n.jobs.Handle(context.Background(), req)
		done.Notify()
	})
	if !done.Wait(context.Background(), 10*time.Second) {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "node %d is silent", i)
	}
	return resp, err
}

func (c *cluster) try(i int, start *pb.StartRewind) (*pb.Job, error) {
	for ticket := uint64(0); ; {
		start = start.CloneVT()
		start.Ticket = ticket
		resp, err := c.call(i, &pb.Request{User: "ann", Op: &pb.Request_StartRewind{StartRewind: start}})
		if ticket = resp.GetTicket(); ticket == 0 {
			return resp.GetJob(), err
		}
	}
}

func (c *cluster) start(i int, spans []*pb.Span) uint64 {
	job, err := c.try(i, &pb.StartRewind{Spans: spans, To: c.epoch})
	c.check(err == nil, "starting: %v", err)
	return job.Id
}

func (c *cluster) get(i int, id uint64, wait bool) *pb.Job {
	resp, err := c.call(i, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, Wait: wait, AllSpans: true}}})
	c.check(err == nil, "getting job %d: %v", id, err)
	return resp.GetJob()
}

func (c *cluster) cancel(i int, id uint64) error {
	_, err := c.call(i, &pb.Request{Op: &pb.Request_CancelRewind{CancelRewind: &pb.CancelRewind{Id: id}}})
	return err
}

// wantEnd waits for a job, and checks that it left one marker on each of its keys, or none at all.
func (c *cluster) wantEnd(id uint64, phases ...pb.Job_Phase) *pb.Job {
	job := c.get(2, id, true)
	c.check(slices.Contains(phases, job.Phase), "job %v is not in %v", job, phases)
	var marked []*pb.Span
	for _, r := range c.ranges {
		for _, m := range r.markers {
			if m.Job == id {
				c.check(m.At == job.At && m.To == job.To && proto.Equal(m.Rule, job.Rule), "job %v left %v", job, m)
				c.check(!keys.Meet(marked, m.Spans), "job %v marked %v twice", job, m.Spans)
				marked = keys.Normalize(append(marked, m.Spans...))
			}
		}
	}
	if job.Phase == pb.Job_DONE {
		c.check(len(keys.Subtract(job.Spans, marked))+len(keys.Subtract(marked, job.Spans)) == 0, "job %v marked %v", job, marked)
	}
	return job
}

func (c *cluster) fenced() bool {
	return slices.ContainsFunc(c.ranges, func(r *fakeRange) bool { return r.fence != nil })
}

func (c *cluster) pins() []*pb.Pin {
	s, err := meta.New(c.main, &c.meta).Snapshot(context.Background())
	c.check(err == nil, "reading the pins: %v", err)
	return s.Policy.Pins
}

// noKeepers is the order of a cluster whose nodes all hear each other's clocks anyway.
type noKeepers struct{}

func (noKeepers) Round(context.Context) (int64, *pb.Epoch, error) { return 0, nil, nil }
func (noKeepers) AwaitQuorumAck(context.Context, int64) error     { return nil }
