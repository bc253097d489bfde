package rewind

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWritesUpToTheFenceCountAgainstThePreview(t *testing.T) {
	for _, late := range []struct {
		tag     string
		writes  uint64
		refusal string
	}{{"app", 2, ""}, {"app", 3, "6 writes made since"}, {pb.RewindTag(7), 1, "rewind 7 has changed"}} {
		simulateAt(t, pb.SpanDeletesRecorded, 1, 3, func(c *cluster) {
			previewed := c.now() - 1000
			c.ranges[0].written = []*pb.Bucket{{Tag: "app", Writes: 3, FirstWrite: previewed + 1}}
			c.when(isPrepare, func() { c.ranges[1].written = []*pb.Bucket{{Tag: late.tag, Writes: late.writes, FirstWrite: c.now()}} })
			job, err := c.try(0, &pb.StartRewind{Spans: span(0, 3), To: previewed - 1, Seen: &pb.Seen{At: previewed, MostUnseen: 5}})
			c.check(err == nil, "starting: %v", err)
			if late.refusal == "" {
				c.wantEnd(job.Id, pb.Job_DONE)
				return
			}
			job = c.wantEnd(job.Id, pb.Job_FAILED)
			c.check(job.Failure == pb.Code_REFUSED && strings.Contains(job.Detail, late.refusal) && !c.fenced(), "got %v", job)
		})
	}
}

func TestLastWritesToListedKeysCountAgainstThePreview(t *testing.T) {
	simulateAt(t, pb.SpanDeletesRecorded, 1, 3, func(c *cluster) {
		list := &pb.KeyList{Id: 1, Pieces: 1, Keys: 1}
		c.check(c.sendPiece("ann", list, 0, 1) == nil, "the piece was refused")
		c.when(isPrepare, func() { c.ranges[1].written = []*pb.Bucket{{Tag: "app", Writes: 6, FirstWrite: c.now()}} })
		job, err := c.try(1, &pb.StartRewind{Spans: span(0, 3), To: c.epoch, List: list, Seen: &pb.Seen{At: c.now(), MostUnseen: 5}})
		c.check(err == nil, "starting: %v", err)
		job = c.wantEnd(job.Id, pb.Job_FAILED)
		c.check(job.Failure == pb.Code_REFUSED && strings.Contains(job.Detail, "6 writes made since") && !c.fenced(), "got %v", job)
	})
}
