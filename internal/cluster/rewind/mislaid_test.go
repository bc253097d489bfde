package rewind

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAMislaidSpanDeleteIsDoubtedAfterARewindOfItsKeys(t *testing.T) {
	simulateAt(t, pb.SpanDeletesRecorded, 1, 3, func(c *cluster) {
		made := c.now() - 1000
		rewind := func(start *pb.StartRewind) int64 {
			job, err := c.try(0, start)
			c.check(err == nil, "starting: %v", err)
			return c.wantEnd(job.Id, pb.Job_DONE).At
		}
		rewind(&pb.StartRewind{Spans: span(0, 3), To: made})
		rewind(&pb.StartRewind{Spans: span(0, 3), To: made - 1, OnlyTag: "other"})
		first := rewind(&pb.StartRewind{Spans: span(1, 3), To: made - 1, OnlyTag: "bad"})
		second := rewind(&pb.StartRewind{Spans: span(2, 3), To: first - 1})
		var records []*pb.SpanDelete
		for i := range 3 {
			records = append(records, &pb.SpanDelete{At: made, Tag: "bad", Parts: []*pb.SpanDelete_Part{{Spans: span(i, i+1)}}})
		}
		c.nodes[1].Go(func() {
			c.check(c.nodes[1].jobs.DoubtMislaid(context.Background(), records) == nil, "the records cannot be read")
		})
		c.main.Sleep(time.Second)
		for i, want := range []int64{0, first, second} {
			c.check(records[i].UnsureUntil == want, "record %d is unsure until %d, want %d", i, records[i].UnsureUntil, want)
		}
	})
}
