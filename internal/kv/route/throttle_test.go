package route

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// slowNode takes serviceTime over each get and transaction, one after another, and never answers for stuckKey.
type slowNode struct {
	*fake
	free    time.Duration // when it will have served all that has arrived
	longest time.Duration // the longest wait for it
}

const (
	serviceTime = time.Millisecond
	busyAbove   = 50 * serviceTime
)

var stuckKey = key(9)

func (n *slowNode) Send(address string, req *pb.Request, done func(*pb.Response)) {
	switch get := req.GetGet(); {
	case get == nil && req.GetTxn() == nil:
		n.fake.Send(address, req, done)
	case n.down[req.Node]:
		done(refuse(pb.Code_UNREACHABLE))
	case get != nil && bytes.Equal(get.Keys[0], stuckKey):
	default:
		n.free = max(n.free, n.w.Now()) + serviceTime
		wait := n.free - n.w.Now()
		n.longest = max(n.longest, wait)
		n.rt.After(wait, func() {
			n.fake.Send(address, req, func(resp *pb.Response) {
				resp.Busy = n.free-n.w.Now() > busyAbove
				done(resp)
			})
		})
	}
}

func (n *slowNode) newRouter() *Router {
	return New(Config{Runtime: n.rt, Network: n, Seeds: []string{"n1"}, Timeout: 10 * time.Second})
}

func TestRoutersShareABusyNodeAndKeepItsQueueShort(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		const settle, measure = 20 * time.Second, 10 * time.Second
		node, callers, served := &slowNode{fake: f}, []int{100, 400, 1500}, make([]int, 3)
		f.rt.After(settle, func() { node.longest = 0; clear(served) })
		sched.Parallel(f.rt, len(callers), len(callers), func(i int) {
			r := node.newRouter()
			sched.Parallel(f.rt, callers[i], callers[i], func(int) {
				for f.w.Now() < settle+measure {
					_, err := r.Get(f.ctx, [][]byte{key(1)}, 0)
					if f.succeeds(err); f.w.Now() < settle+measure {
						served[i]++
					}
				}
			})
		})
		f.require(node.longest < 3*busyAbove, "a request waited %v at the node", node.longest)
		f.require(served[0]+served[1]+served[2] > int(measure/serviceTime)*95/100, "the node was left idle: it served %v", served)
		f.require(slices.Max(served) < 2*slices.Min(served), "the routers were served %v", served)
	})
}

func TestStuckRequestsDoNotShutOutOthers(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		r, stuck := (&slowNode{fake: f}).newRouter(), sched.NewGroup(f.rt)
		for range maxInFlight + 10 {
			stuck.Go(func() { _, _ = r.Get(f.within(5*time.Second), [][]byte{stuckKey}, 0) })
		}
		sched.Sleep(f.ctx, f.rt, 20*time.Millisecond)
		_, err := r.Get(f.within(4*inFlightAge), [][]byte{key(1)}, 0)
		f.succeeds(err)
		stuck.Wait()
	})
}

func TestWritesThatOutstayTheQueueAreNeverSent(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		const writers = 3000
		r, refused := (&slowNode{fake: f}).newRouter(), 0
		r.link(1).setLimit(minInFlight)
		sched.Parallel(f.rt, writers, writers, func(i int) {
			_, err := r.Txn(f.within(time.Second), &pb.Txn{Then: []*pb.Write{{Key: key(10 + i)}}})
			if err != nil {
				f.fails(err, pb.Code_OVERLOADED)
				refused++
			}
		})
		sent := count(f, (*pb.Request).GetTxn)
		f.require(refused > writers/2 && sent == writers-refused && sent > 700, "%d were refused and %d sent", refused, sent)
	})
}

// Calls queue for one node, which hands their range to another that has a queue of younger calls.
func TestARedirectedCallKeepsItsAge(t *testing.T) {
	run(t, 1, 2, func(f *fake) {
		const each = 200
		r := (&slowNode{fake: f}).newRouter()
		get := func(k int) {
			_, err := r.Get(f.ctx, [][]byte{key(k)}, 0)
			f.succeeds(err)
		}
		get(0)
		get(10)
		r.link(1).setLimit(minInFlight)
		r.link(2).setLimit(minInFlight)
		f.elect(key(0), 2)
		f.delivered = nil
		var done []int
		sched.Parallel(f.rt, 2*each, 2*each, func(i int) {
			f.rt.Sleep(time.Duration(i/each) * 5 * time.Millisecond)
			get(10 * (i / each))
			done = append(done, i/each)
		})
		f.require(!slices.Contains(done[each+each/10:], 0), "older calls ended behind younger ones: %v", done)
		f.require(len(f.delivered) < 2*each+each/10, "%d requests: those queued for the old leader were sent to it", len(f.delivered))
	})
}

// The other tests run one task at a time, and so cannot race.
func TestNoPlaceIsLostAmongGoroutinesThatGiveUp(t *testing.T) {
	th := &New(Config{Runtime: sched.Real}).link(1).throttle
	th.setLimit(minInFlight)
	var callers sync.WaitGroup
	var served atomic.Int64
	for i := range 200 {
		callers.Go(func() {
			for n := range 50 {
				patience := time.Hour
				if i%2 == 0 {
					patience = time.Duration(n) * 10 * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				if p, w := th.enter(false, int64(n)); w == nil {
					runtime.Gosched()
					th.leave(p, nil)
					served.Add(int64(i % 2))
				} else if th.await(ctx, w) {
					runtime.Gosched()
					th.leave(w.place, nil)
					served.Add(int64(i % 2))
				}
				cancel()
			}
		})
	}
	callers.Wait()
	for th.waiting.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	if left := flight(th.flight.Load()).count(); left != 0 || served.Load() != 100*50 {
		t.Errorf("%v places were not given back, and %d patient calls were served", left, served.Load())
	}
}
