//go:build integration

package node_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The node that runs a recovery dies once it has rebuilt a range. The next node refuses the call, and knows nothing of that try.
func TestRecoveryWhoseNodeDiesHasAnUnknownOutcome(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		opts := client.RecoverOptions{Lost: dead.Voters[:2]}
		l.stop(l.machinesOf(opts.Lost)...)
		runner, held := "", false
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if req.GetRecoveryStep().GetRebuild() != nil {
				runner = from
			}
			hold := from == runner && req.GetRecoveryStep() != nil && req.GetRecoveryStep().Rebuild == nil
			held = held || hold
			return 0, hold
		}
		var outcome error
		call := sched.NewGroup(l.driver)
		call.Go(func() { _, outcome = c.Recover(ctx, opts) })
		l.asSoonAs(func() bool { return held })
		first := l.machines[slices.IndexFunc(l.machines, func(m *machine) bool { return m.address == runner })]
		l.stop(first)
		l.network.Divert = nil
		call.Wait()
		l.check(errors.Is(outcome, client.ErrUnknownOutcome), "a recovery that had rebuilt a range gave %v", outcome)

		_, err := c.Recover(ctx, opts)
		l.check(errors.Is(err, client.ErrConflict), "a call that changed nothing gave %v", err)
		l.start(first)
		l.driver.Sleep(5 * time.Second)
		l.recover(c, opts)
		l.expect(c, key, key)
	})
}

// Each run waits ten seconds before it records its gaps, and the other finishes meanwhile.
func TestOverlappingRecoveriesLeaveOneRecord(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		lost := dead.Voters[:2]
		l.stop(l.machinesOf(lost)...)
		running := slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m.node == nil })
		var answers []*pb.Response
		for i, m := range running[:2] {
			req := &pb.Request{TimeoutMs: 60_000, Op: &pb.Request_Recover{Recover: &pb.Recover{Lost: lost, Call: uint64(i + 1)}}}
			m.node.Handle(req, func(resp *pb.Response) { answers = append(answers, resp.CloneVT()) })
			l.driver.Sleep(5 * time.Second)
		}
		l.driver.Sleep(30 * time.Second)
		all, err := c.Recoveries(ctx)
		l.check(err == nil && len(all) == 1 && all[0].Finished, "the recoveries are %+v, %v", all, err)
		l.check(len(answers) == 2 && answers[0].Error == nil && answers[1].Error == nil, "the answers are %v", answers)
		l.expect(c, key, key)
	})
}

// The first run has waited, and found that it still has its tickets. It then stalls until the second has finished.
func TestRecoveryThatStallsBeforeItsRecordLeavesNone(t *testing.T) {
	isRecord := func(key []byte) bool { return bytes.HasPrefix(key, []byte("recovery/")) }
	for name, stallsAt := range map[string]func(*pb.Request) bool{
		"read": func(req *pb.Request) bool {
			return slices.ContainsFunc(req.GetPage().GetSpans(), func(s *pb.Span) bool { return isRecord(s.Start) })
		},
		"commit": func(req *pb.Request) bool {
			return slices.ContainsFunc(req.GetTxn().GetThen(), func(w *pb.Write) bool { return isRecord(w.Key) })
		},
	} {
		t.Run(name, func(t *testing.T) { inLab(t, func(l *lab) { l.overtakeARecovery(stallsAt) }) })
	}
}

func (l *lab) overtakeARecovery(stallsAt func(*pb.Request) bool) {
	c, dead, key := l.atRest()
	lost := dead.Voters[:2]
	l.stop(l.machinesOf(lost)...)
	l.driver.Sleep(5 * time.Second)
	// The meta range's leader would not use the network.
	running := slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m.node == nil })
	leader := l.machinesOf([]uint32{running[0].node.Router().Directory().Meta().Leader})[0]
	running = slices.DeleteFunc(running, func(m *machine) bool { return m == leader })
	var answers []*pb.Response
	start := func(i int) {
		req := &pb.Request{TimeoutMs: 120_000, Op: &pb.Request_Recover{Recover: &pb.Recover{Lost: lost, Call: uint64(i + 1)}}}
		running[i].node.Handle(req, func(resp *pb.Response) { answers = append(answers, resp.CloneVT()) })
	}
	start(0)
	l.driver.Sleep(8 * time.Second)
	stalled := false
	l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		hold := from == running[0].address && len(answers) == 0 && stallsAt(req)
		stalled = stalled || hold
		return 0, hold
	}
	l.asSoonAs(func() bool { return stalled })
	start(1)
	l.driver.Sleep(40 * time.Second)
	all, err := c.Recoveries(ctx)
	l.check(len(answers) == 2 && err == nil && len(all) == 1 && all[0].Finished, "after the answers %v, the recoveries are %+v, %v", answers, all, err)
	l.expect(c, key, key)
}
