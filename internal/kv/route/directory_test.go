package route

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Whatever the order in which routes are heard, each key ends with the newest that covers it.
func TestDirectoryKeepsTheNewestRoute(t *testing.T) {
	const n = 40
	for seed := range seeds(200) {
		run(t, seed, 1, func(f *fake) {
			var heard []*pb.Route
			for range 30 {
				k := key(f.w.Rand.IntN(n))
				[]func(){func() { f.split(k) }, func() { f.move(k, 1, 2, 3) }, func() { f.elect(k, 2) }}[f.w.Rand.IntN(3)]()
				heard = append(heard, f.routes[f.w.Rand.IntN(len(f.routes))])
			}
			f.w.Rand.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
			for i, route := range heard {
				f.r.dir.Learn(route)
				for k := range n {
					f.checkSegment(key(k), heard[:i+1])
				}
			}
		})
	}
}

func (f *fake) checkSegment(key []byte, heard []*pb.Route) {
	var want *pb.Route
	for _, r := range heard {
		newer := r.Range.Generation > want.GetRange().GetGeneration() || r.Range.Generation == want.Range.Generation && r.Term > want.Term
		if newer && keys.Contains(r.Range.Span, key) {
			want = r
		}
	}
	seg := f.r.dir.find(key)
	if f.require(seg.Known() == (want != nil), "%s: got %v, want %v", key, seg, want); want == nil {
		return
	}
	got := seg.Route()
	f.require(got.Range.Id == want.Range.Id && got.Range.Generation == want.Range.Generation && got.Term >= want.Term, "%s: got %v, want %v", key, got, want)
	f.require(keys.Encloses(seg.Span(), f.routes[f.index(key)].Range.Span), "the segment %v cuts a range", seg.Span())
}

func TestDirectoryIgnoresMalformedRoutes(t *testing.T) {
	d := newDirectory()
	d.Learn(nil, &pb.Route{}, &pb.Route{Range: &pb.Range{Id: 2}}, &pb.Route{Range: &pb.Range{Id: 2, Members: members(1), Span: span(2, 1)[0]}})
	if routes := d.Routes(keys.All(), 0); routes != nil {
		t.Fatalf("learned %v", routes)
	}
}

// instant is a network that answers every get and write inline.
type instant struct{ get, txn *pb.Response }

func (n instant) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	if req.GetTxn() != nil {
		done(n.txn)
	} else {
		done(n.get)
	}
}

func warmRouter(ranges int) *Router {
	r := New(Config{Runtime: sched.Real, Timeout: time.Minute, Network: instant{
		get: &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{Versions: []*pb.Version{{}}}}},
		txn: &pb.Response{Result: &pb.Response_Txn{Txn: &pb.TxnResult{}}},
	}})
	r.dir.SetNodes([]*pb.Node{{Id: 1, Address: "n1"}})
	for i := range ranges {
		r.dir.Learn(routeOf(i, 1))
	}
	return r
}

func routeOf(i int, generation uint64) *pb.Route {
	return &pb.Route{Range: &pb.Range{Id: uint64(i + 2), Span: span(i, i+1)[0], Generation: generation, Members: members(1)}, Leader: 1}
}

// Run with the race detector: readers use the tree without a lock while it is being replaced.
func TestDirectoryIsSafeForConcurrentUse(t *testing.T) {
	const ranges = 100
	r := warmRouter(ranges)
	var tasks sync.WaitGroup
	for range 4 {
		tasks.Go(func() {
			for i := range 2000 {
				r.dir.Learn(routeOf(rand.IntN(ranges), uint64(i)))
				if _, err := r.Get(context.Background(), [][]byte{key(rand.IntN(ranges))}, 0); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	tasks.Wait()
}

// BenchmarkHotPath is the router's own cost for one request.
func BenchmarkHotPath(b *testing.B) {
	for _, ranges := range []int{30, 80_000} {
		r, ctx := warmRouter(ranges), context.Background()
		txns := make([]*pb.Txn, 1024)
		for i := range txns {
			txns[i] = &pb.Txn{Then: []*pb.Write{{Key: key(rand.IntN(ranges))}}}
		}
		measure := func(op string, request func(t *pb.Txn) error) {
			b.Run(fmt.Sprintf("%s/ranges=%d", op, ranges), func(b *testing.B) {
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					if err := request(txns[i%len(txns)]); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		measure("get", func(t *pb.Txn) error { _, err := r.Get(ctx, [][]byte{t.Then[0].Key}, 0); return err })
		measure("put", func(t *pb.Txn) error { _, err := r.Txn(ctx, t); return err })
	}
}
