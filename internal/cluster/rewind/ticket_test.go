package rewind

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func (c *cluster) sendStart(ticket uint64) *pb.Response {
	resp, err := c.call(0, &pb.Request{Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{Spans: span(0, 1), To: c.epoch, Ticket: ticket}}})
	c.check(err == nil, "starting: %v", err)
	return resp
}

func (c *cluster) listed() int {
	resp, err := c.call(1, &pb.Request{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{}}})
	c.check(err == nil, "listing: %v", err)
	return len(resp.GetJobs().GetJobs())
}

func TestStartThatWasNotOnRecordNeverRuns(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		ticket := c.sendStart(0).GetTicket()
		c.check(c.listed() == 0, "a ticket is listed as a rewind")
		c.check(c.sendStart(ticket).GetJob() == nil, "a start ran after a listing without it")

		ticket = c.sendStart(0).GetTicket()
		_, err := c.call(1, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: 1}}})
		c.check(pb.Is(err, pb.Code_NOT_FOUND), "got %v", err)
		c.check(c.sendStart(ticket).GetJob() == nil, "a start ran after its id was not found")

		ticket = c.sendStart(0).GetTicket()
		c.check(c.sendStart(ticket).GetJob().GetId() == 1, "a valid ticket started nothing")
		c.check(c.sendStart(ticket).GetJob() == nil, "a ticket was used twice")
	})
}

func TestListingWaitsForAStartUnderWay(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		ticket, done, listed := c.sendStart(0).GetTicket(), c.main.NewSignal(), 0
		c.main.Go(func() { listed = c.listed(); done.Notify() })
		c.main.Sleep(meta.TicketGrace / 2)
		c.check(c.sendStart(ticket).GetJob() != nil, "a listing voided a young ticket")
		c.check(done.Wait(context.Background(), time.Second) && listed == 1, "the listing has %d rewinds", listed)
	})
}

func TestTokenIsForOnePlan(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		token := []byte("INC-88")
		for _, reason := range []string{"first", "again"} {
			job, err := c.try(0, &pb.StartRewind{Token: token, Spans: span(0, 1), To: c.epoch, Reason: reason})
			c.check(job.GetId() == 1, "%s: %v, %v", reason, job, err)
		}
		c.wantEnd(1, pb.Job_DONE)
		for _, other := range []*pb.StartRewind{
			{Spans: span(0, 2), To: c.epoch}, {Spans: span(0, 1), To: c.epoch + 1}, {Spans: span(0, 1), To: c.epoch, OnlyTag: "bad"}, {Undoes: 1},
		} {
			other.Token = token
			_, err := c.try(1, other)
			c.check(pb.Is(err, pb.Code_CONFLICT), "%v: got %v", other, err)
		}
		c.check(c.listed() == 1, "a refused plan was recorded")
	})
}
