package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// straggling is a network on which one answer in fifty is 100 ms late.
type straggling struct{ *fake }

func (s straggling) Send(address string, req *pb.Request, done func(*pb.Response)) {
	s.fake.Send(address, req, func(resp *pb.Response) {
		if s.w.OneIn(50) {
			s.rt.After(100*time.Millisecond, func() { done(resp) })
		} else {
			done(resp)
		}
	})
}

// Three million invoices lie in 4,000 ranges of about 200 KiB. This is a quarter of them, at 10 ms a round trip.
func TestOrderedScanOfManyNodesOutrunsStragglers(t *testing.T) {
	t.Parallel()
	const ranges = 1000
	run(t, 1, ranges, func(f *fake) {
		f.growTo(100)
		f.r, f.latency = New(Config{Runtime: f.rt, Network: straggling{f}, Seeds: []string{"n1"}, Client: true}), 9*time.Millisecond
		var at int64
		for i, value := 0, make([]byte, 200<<10); i < ranges; i++ {
			at = f.write(key(10*i), value)
		}
		f.rt.Sleep(time.Second)
		began, pages := f.w.Now(), 0
		for page, err := range f.r.Pages(f.ctx, &pb.Page{Spans: span(0, 10*ranges), At: at, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}) {
			f.succeeds(err)
			pages += int(page.Count)
			rows.Recycle(page.Rows)
		}
		took := f.w.Now() - began
		f.require(pages == ranges && took < 550*time.Millisecond, "%d pages took %v", pages, took)
	})
}
