package rewind

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestNoAnswerAboutAJobNamesAnErasedKey(t *testing.T) {
	name := []byte("user/ada/")
	for _, account := range []*pb.Account{
		{Negative: 1, NegativeKeys: [][]byte{name}},
		{AddsOnly: 1, AddsOnlyKeys: [][]byte{name}},
		{Holding: []*pb.PrefixCount{{Prefix: name}}},
		{OutsidePrefixes: []*pb.PrefixCount{{Prefix: name}}},
		{OutsideSpans: []*pb.Span{{Start: name}}},
		{OutsideSpans: []*pb.Span{{End: name}}},
	} {
		simulate(t, 1, 3, func(c *cluster) {
			start := func() *pb.StartRewind {
				return &pb.StartRewind{Spans: span(0, 1), To: c.epoch, Token: []byte("once"), Ticket: c.sendStart(0).GetTicket()}
			}
			resp, err := c.call(0, &pb.Request{Op: &pb.Request_StartRewind{StartRewind: start()}})
			c.check(err == nil, "starting: %v", err)
			id, n, changed := resp.GetJob().GetId(), c.nodes[1], c.main.NewSignal()
			c.wantEnd(id, pb.Job_DONE)
			n.Go(func() {
				_, err = n.jobs.change(context.Background(), id, func(job *pb.Job) { job.Phase, job.At, job.Account = pb.Job_FAILED, 0, account })
				changed.Notify()
			})
			c.check(changed.Wait(context.Background(), time.Minute) && err == nil, "recording a refusal: %v", err)

			var heard keys.Erasures // the node starts with a disk from before the erasure
			n.jobs.cfg.MayLackErasures = func() bool { return heard.Hidden == nil }
			n.jobs.plans.Erasures = func() keys.Erasures { return heard }
			for _, hidden := range [][]*pb.Span{nil, {keys.Prefix([]byte("user/"))}} {
				heard.Hidden = hidden
				for _, req := range []*pb.Request{
					{Op: &pb.Request_StartRewind{StartRewind: start()}},
					{Op: &pb.Request_CancelRewind{CancelRewind: &pb.CancelRewind{Id: id}}},
					{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id}}},
					{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{}}},
				} {
					resp, err := c.call(1, req)
					c.check(err == nil || hidden == nil && pb.Is(err, pb.Code_NOT_LEADER), "%T: %v", req.Op, err)
					c.check(!strings.Contains(resp.String(), string(name)), "%T is answered with %v", req.Op, resp)
				}
			}
		})
	}
}
