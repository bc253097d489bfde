package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// dialling is a network that notes when each address was first used.
type dialling struct {
	*fake
	first map[string]time.Duration
}

func (d *dialling) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if _, used := d.first[address]; !used {
		d.first[address] = d.w.Now()
	}
	d.fake.Send(address, req, done)
}

// growTo adds nodes until there are so many, and spreads the ranges over them.
func (f *fake) growTo(nodes uint32) {
	for n := uint32(len(f.nodes)) + 1; n <= nodes; n++ {
		f.nodes = append(f.nodes, &pb.Node{Id: n, Address: fmt.Sprint("n", n)})
	}
	for i := range uint32(len(f.routes)) {
		f.move(key(10*int(i)), i%nodes+1, (i+1)%nodes+1, (i+2)%nodes+1)
	}
}

// newcomer spreads the ranges over 100 nodes, and replaces the router with a client's that has yet to be used.
func (f *fake) newcomer() *dialling {
	f.growTo(100)
	d := &dialling{f, map[string]time.Duration{}}
	f.r = New(Config{Runtime: f.rt, Network: d, Seeds: []string{"n1"}, Timeout: 10 * time.Second, FewNodes: 4})
	return d
}

func (f *fake) putAnywhere() { f.succeeds(f.put(f.ctx, key(f.w.Rand.IntN(10*len(f.routes))))) }

func TestNewClientDialsAndLearnsAsFastAsItIsUsed(t *testing.T) {
	t.Parallel()
	run(t, 1, 20_000, func(f *fake) {
		d := f.newcomer()
		for range 20 {
			f.putAnywhere()
		}
		routes := len(f.r.dir.Routes(nil, 0))
		f.require(len(d.first) <= 6 && routes <= 20*usualPrefetch, "20 calls took %d connections and %d routes", len(d.first), routes)

		sched.Parallel(f.rt, 10_000, 8, func(int) { f.putAnywhere() })
		calls, greetings := 0, 0
		for _, req := range f.delivered {
			if req.GetTxn() != nil {
				calls++
			} else if req.GetHello() != nil {
				greetings++
			}
			f.require(greetings <= 3+calls/8, "it greeted %d nodes in %d calls", greetings, calls)
		}
		f.delivered = nil
		for range 200 {
			f.putAnywhere()
		}
		f.require(count(f, (*pb.Request).GetRelay) == 0, "a busy client still has calls passed on")
	})
}

// A call that is passed on goes on when either node fails, and applies once when its answer is lost.
func TestPassedCallsApplyOnce(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		run(t, seed, 1000, func(f *fake) {
			f.newcomer()
			f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.Relay && f.w.OneIn(3) }
			for i := range 100 {
				f.succeeds(f.put(f.ctx, key(97*i)))
				f.require(len(f.versions[string(key(97*i))]) == 1, "%s was written twice", key(97*i))
				if via := f.r.links.connected[i%passGroups].Load(); via != 0 && i%10 == 0 {
					f.cut = map[uint32]bool{via: true}
				}
			}
			f.require(count(f, (*pb.Request).GetRelay) > 20, "few calls were passed on")
		})
	}
}
