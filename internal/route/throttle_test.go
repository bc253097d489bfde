package route

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sched"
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
		r.throttle(1).limit = minInFlight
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
