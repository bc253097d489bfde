package repair

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Any node can count a slice, and gets the same answer. So the plan's node and its helpers take slices from one queue. A helper
// that fails puts its slice back and takes no more. Once the queue is empty and the helpers fall silent, the plan's node
// counts their slices too, and the first answer stands. A node that dies or hangs therefore costs only the slices that it had.

const (
	// slicesPerNode is how many a node counts at once, so that it has work while one waits for its ranges.
	slicesPerNode = 2
	// ownSlices is the same for the plan's node, if it has no helpers.
	ownSlices = 8
	// helperPatience is how long the helpers may all be silent, beyond twice the time of the slowest slice so far.
	helperPatience = 300 * time.Millisecond
)

// nodeRouter is a Router that can ask one node. *route.Router is one.
type nodeRouter interface {
	Node(ctx context.Context, id uint32, req *pb.Request) (*pb.Response, error)
}

// peers returns the other nodes of a router that cannot say who leads what, if it knows of any.
func (e *Env) peers() []uint32 {
	if router, ok := e.Router.(interface{ Peers() []uint32 }); ok {
		return router.Peers()
	}
	return nil
}

// cachingRouter is a Router that has a directory. *route.Router is one.
type cachingRouter interface{ Directory() *route.Directory }

// attachRoutes gives a helper the routes that the plan has just used. Its own are missing or old, and it would find that out range by range.
func (e *Env) attachRoutes(req *pb.CountSlice) {
	if router, ok := e.Router.(cachingRouter); ok {
		for _, source := range req.Sources {
			for _, span := range source.Spans {
				// A range may have hundreds of the spans, and every helper's request is in memory at once.
				if packed, n := router.Directory().Packed(span, 0), len(req.Routes); n == 0 || !bytes.Equal(packed, req.Routes[n-1]) {
					req.Routes = append(req.Routes, bytes.Clone(packed))
				}
			}
		}
	}
}

func (e *Env) learnRoutes(req *pb.CountSlice) {
	if router, ok := e.Router.(cachingRouter); ok {
		for _, packed := range req.Routes {
			router.Directory().Absorb(&pb.LookupResult{Packed: packed})
		}
	}
}

// sliceQueue is some slices that are being counted.
type sliceQueue struct {
	*Env
	request func(i int) *pb.CountSlice
	// take is given each slice's count once, from many tasks at once.
	take func(i int, count *pb.SliceCount) error
	// changed wakes the plan's node when a helper has answered or failed.
	changed sched.Signal

	mu sync.Mutex
	// waiting has the slices that nobody is counting, the next one last.
	waiting []int
	done    []bool
	left    int
	slowest time.Duration
	err     error
}

// countAll counts n slices, with the help of some other nodes.
func (e *Env) countAll(ctx context.Context, n int, helpers []uint32, request func(int) *pb.CountSlice, take func(int, *pb.SliceCount) error) error {
	q := &sliceQueue{Env: e, request: request, take: take, changed: e.Runtime.NewSignal(), done: make([]bool, n), left: n}
	q.requeue()
	ctx, cancel := e.Runtime.WithCancel(ctx)
	helping, width := sched.NewGroup(e.Runtime), ownSlices
	if router, ok := e.Router.(nodeRouter); ok && len(helpers) > 0 {
		width = slicesPerNode
		for i := range min(n-1, slicesPerNode*len(helpers)) {
			helping.Go(func() { q.help(ctx, router, helpers[i%len(helpers)]) })
		}
	}
	err := q.work(ctx, width)
	cancel()
	helping.Wait()
	if err != nil {
		return err
	}
	return q.err
}

// work is the plan's node's share. It returns once every slice has been counted.
func (q *sliceQueue) work(ctx context.Context, width int) error {
	for {
		err := q.parallel(ctx, width, width, func(ctx context.Context, _ int) error { return q.drain(ctx, q.CountSlice) })
		q.mu.Lock()
		ended, patience := q.left == 0 || q.err != nil, helperPatience+2*q.slowest
		q.mu.Unlock()
		if ended || err != nil {
			return err
		}
		if !q.changed.Wait(ctx, patience) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			q.requeue()
		}
	}
}

func (q *sliceQueue) help(ctx context.Context, router nodeRouter, node uint32) {
	// If the error is no fault of the helper's, the plan's node meets it too.
	_ = q.drain(ctx, func(ctx context.Context, req *pb.CountSlice) (*pb.SliceCount, error) {
		q.attachRoutes(req)
		resp, err := router.Node(ctx, node, &pb.Request{Op: &pb.Request_CountSlice{CountSlice: req}})
		if err == nil && resp.GetSliceCount() == nil {
			err = pb.Errorf(pb.Code_INTERNAL, "node %d answered without a count", node)
		}
		return resp.GetSliceCount(), err
	})
}

// drain counts slices until none is waiting, or one fails.
func (q *sliceQueue) drain(ctx context.Context, count func(context.Context, *pb.CountSlice) (*pb.SliceCount, error)) error {
	for i, ok := q.next(); ok; i, ok = q.next() {
		began := q.Runtime.Mono()
		result, err := count(ctx, q.request(i))
		if q.finish(i, result, q.Runtime.Mono()-began); err != nil {
			return err
		}
	}
	return nil
}

func (q *sliceQueue) next() (i int, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 && q.err == nil {
		if i, q.waiting = q.waiting[len(q.waiting)-1], q.waiting[:len(q.waiting)-1]; !q.done[i] {
			return i, true
		}
	}
	return 0, false
}

// finish takes a slice's count unless it has been taken, or without one, puts the slice back.
func (q *sliceQueue) finish(i int, result *pb.SliceCount, took time.Duration) {
	defer q.changed.Notify()
	q.mu.Lock()
	first := result != nil && !q.done[i]
	if first {
		q.done[i], q.slowest = true, max(q.slowest, took)
	} else if result == nil {
		q.waiting = append(q.waiting, i)
	}
	q.mu.Unlock()
	if !first {
		return
	}
	err := q.take(i, result)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.left--; q.err == nil {
		q.err = err
	}
}

// requeue makes every slice that has yet to be counted wait, whoever has it.
func (q *sliceQueue) requeue() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = q.waiting[:0]
	for i := len(q.done) - 1; i >= 0; i-- {
		if !q.done[i] {
			q.waiting = append(q.waiting, i)
		}
	}
}
