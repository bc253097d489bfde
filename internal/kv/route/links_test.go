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

// newcomer spreads the ranges over 100 nodes, and replaces the router with a client's that has yet to be used.
func (f *fake) newcomer() *dialling {
	for n := uint32(len(f.nodes)) + 1; n <= 100; n++ {
		f.nodes = append(f.nodes, &pb.Node{Id: n, Address: fmt.Sprint("n", n)})
	}
	for i := range uint32(len(f.routes)) {
		f.move(key(10*int(i)), i%100+1, (i+1)%100+1, (i+2)%100+1)
	}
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
		perTenth := map[time.Duration]int{}
		for _, at := range d.first {
			perTenth[at/(100*time.Millisecond)]++
			f.require(perTenth[at/(100*time.Millisecond)] <= 12, "it dialled more than 12 nodes in a tenth of a second")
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
				if via := f.r.links.connected[i%8].Load(); via != 0 && i%10 == 0 {
					f.cut = map[uint32]bool{via: true}
				}
			}
			f.require(count(f, (*pb.Request).GetRelay) > 20, "few calls were passed on")
		})
	}
}
