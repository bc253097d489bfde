package route

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestANodeSharesAnEvenPassWithTheOtherReplicas(t *testing.T) {
	for seed := range seeds(10) {
		run(t, seed, 60, func(f *fake) {
			at := f.fill(600)
			f.rt.Sleep(time.Second)
			f.succeeds(f.get(f.ctx, key(0)))
			f.r.cfg.Self = 1
			shares := func(ctx context.Context) (pages [4]int) {
				f.delivered = nil
				f.succeeds(f.r.Each(ctx, span(0, 600), 12, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
					_, err := f.r.Do(ctx, &pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: part, At: at, Query: rowsQuery(false)}}})
					return err
				}))
				for _, req := range f.delivered {
					if req.GetPage() != nil {
						pages[req.Node]++
					}
				}
				return pages
			}
			pages := shares(f.ctx)
			f.require(pages[1] == 60, "a node with every replica asked itself for %d of 60 pages", pages[1])
			pages = shares(Evenly(f.ctx))
			f.require(slices.Min(pages[1:]) >= 10, "the nodes' shares of 60 pages are %v", pages[1:])
			f.before = func(node uint32, req *pb.Request) *pb.Response {
				if node == 2 && req.GetPage() != nil {
					return refuse(pb.Code_UNAVAILABLE)
				}
				return nil
			}
			pages = shares(Evenly(f.ctx))
			f.require(pages[2] < 10, "a node that refuses every page was asked for %d of 60", pages[2])
		})
	}
}
