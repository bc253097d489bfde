//go:build integration && long

package limits

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/transport"
)

// Each of these requests takes a few bytes, and gathers a page from many ranges before it is answered.
func TestManyWidePagesAtOnce(t *testing.T) {
	const memory, ranges, callers = 256 * mib, 24, 400
	options := devcluster.Options{Nodes: 1, NodeArgs: withMemory(memory)}
	for i := range ranges {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "r%02d", i))
	}
	l := newRig(t, options).newLedger()
	for i := range ranges {
		l.load(64, 16*kib, numbered(fmt.Sprintf("r%02d/", i)))
	}
	at, err := l.Now(t.Context())
	l.must(err)
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	var served atomic.Int64
	var calling sync.WaitGroup
	for range callers {
		calling.Go(func() {
			page := &pb.Page{Spans: []*pb.Span{keys.All()}, At: int64(at), Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}
			for answer, n := make(chan *pb.Response, 1), 0; n < 5; n++ {
				pool.Send(l.Endpoints()[0], &pb.Request{Wide: true, TimeoutMs: 20_000, Op: &pb.Request_Page{Page: page}}, func(r *pb.Response) { answer <- r })
				if (<-answer).SizeVT() > mib/4 {
					served.Add(1)
				}
			}
		})
	}
	calling.Wait()
	if t.Logf("%d answers had rows", served.Load()); served.Load() == 0 {
		t.Fail()
	}
	l.checkMemory(memory)
}
