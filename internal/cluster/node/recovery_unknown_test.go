package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// doubling returns a fix that doubles a key's total, and so shows how often it has run.
func doubling(key, token string) client.FixPlan {
	set := &client.Set{Assignments: []string{"total=value.total * 2"}}
	return client.FixPlan{Spans: []client.Span{client.Key([]byte(key))}, Set: set, NoCounters: true, Token: token}
}

func TestRepairWhoseTokenARecoveryLostDoesNotRunAgain(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		key := l.soundRanges(c, []uint32{1, 2, 3, 4, 5})[0]
		l.put(c, key, `{"total":100}`)
		run := func(token string) error {
			_, err := c.Fixes().Run(ctx, doubling(key, token))
			return err
		}
		l.must(run("kept"))
		lost := l.starveMeta()
		l.must(run("lost"))
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})

		l.must(run("kept"))
		err := run("lost")
		l.check(errors.Is(err, client.ErrUnknownOutcome) && strings.Contains(err.Error(), "ebb ranges confirm resends"), "the resend ends with %v", err)
		l.expect(c, key, `{"total":400}`)

		l.must(run("")) // a token that the client makes up is sure to be new
		l.must(c.ConfirmResends(ctx))
		l.must(run("new"))
		l.expect(c, key, `{"total":1600}`)
	})
}

// No range logs such a rewind, so the recovery finds no trace of it.
func TestRewindThatChangedNothingDoesNotRunAgainAfterARecovery(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		key := l.soundRanges(c, []uint32{1, 2, 3, 4, 5})[0]
		plan := client.RewindPlan{Spans: []client.Span{client.Key([]byte(key))}, To: l.put(c, key, "good"), Token: "lost"}
		lost := l.starveMeta()
		l.rewind(c, plan)
		l.driver.Sleep(time.Second)
		l.put(c, key, "later")
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})

		_, err := c.Rewind(ctx, plan)
		l.refused(err, client.ErrUnknownOutcome)
		l.expect(c, key, "later")
	})
}

// The sender's own retry outlasts the recovery, with the ticket that the meta range's survivor still has.
func TestStartThatIsRetriedThroughARecoveryRunsOnce(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		key := l.soundRanges(c, []uint32{1, 2, 3, 4, 5})[0]
		l.put(c, key, `{"total":100}`)
		var lost []uint32
		start := l.holdStartAfterItsTicket(func() { lost = l.starveMeta() }, func() {
			_, err := c.Fixes().Run(ctx, doubling(key, ""))
			l.must(err)
		})
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})

		resp := l.handle(start)
		l.check(resp.GetTicket() != 0, "with its old ticket, the copy is answered with %v", resp)
		start.GetStartRewind().Ticket = resp.GetTicket()
		resp = l.handle(start)
		l.check(strings.Contains(resp.GetError().GetMessage(), "ebb ranges confirm resends"), "with a new one, it is answered with %v", resp)
		l.driver.Sleep(5 * time.Second)
		l.expect(c, key, `{"total":200}`)
	})
}

// holdStartAfterItsTicket runs a call that starts a job, and does something between its ticket and its start. It returns a copy of that start.
func (l *lab) holdStartAfterItsTicket(between, call func()) (start *pb.Request) {
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		if req, _ := message.(*pb.Request); start == nil && req.GetStartRewind().GetTicket() != 0 {
			start = &pb.Request{Op: &pb.Request_StartRewind{StartRewind: req.GetStartRewind().CloneVT()}}
			return 4 * time.Second, false
		}
		return 0, start != nil && isStart(message)
	}
	calling := sched.NewGroup(l.driver)
	calling.Go(call)
	for start == nil {
		l.driver.Sleep(time.Millisecond)
	}
	between()
	calling.Wait()
	return start
}

func isStart(message any) bool {
	req, _ := message.(*pb.Request)
	return req.GetStartRewind() != nil
}

// handle has the last node serve a request.
func (l *lab) handle(req *pb.Request) (resp *pb.Response) {
	l.machines[len(l.machines)-1].node.Handle(req.CloneVT(), func(r *pb.Response) { resp = r.CloneVT() })
	for resp == nil {
		l.driver.Sleep(time.Millisecond)
	}
	return resp
}

func TestCheckThatARecoveryBroughtBackFreezesNobodyUntilItIsConfirmed(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		key := l.soundRanges(c, []uint32{1, 2, 3, 4, 5})[0] + "/"
		_, err := client.ChecksOf(c).Add(ctx, client.CheckSettings{Name: "tax", Spans: []client.Span{client.Prefix([]byte(key))}, Require: "value.tax > 0", FreezeAfter: 1})
		l.must(err)
		lost := l.starveMeta()
		l.must(client.ChecksOf(c).Remove(ctx, "tax"))
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.names(c, "checks_unconfirmed", "ebb ranges confirm checks")

		written := 0
		write := func() error {
			written++
			_, err := c.WithTag("v2").Put(ctx, fmt.Append(nil, key, written), []byte(`{"tax":0}`))
			return err
		}
		for range 10 {
			l.must(write())
			l.driver.Sleep(time.Second)
		}
		check, err := client.ChecksOf(c).Get(ctx, "tax")
		l.check(err == nil && len(check.Writers) == 1 && strings.Contains(check.Writers[0].FreezeError, "ebb ranges confirm checks"), "the check is %+v, %v", check, err)

		l.must(c.ConfirmChecks(ctx))
		l.within(10*time.Second, func() error {
			if err := write(); !errors.Is(err, client.ErrFrozen) {
				return fmt.Errorf("a write ends with %w", err)
			}
			return nil
		})
	})
}

func TestUsedTokenRefusesAFixWithAnotherSnapshot(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		plan := doubling("invoice", "incident")
		plan.At = l.put(c, "invoice", `{"total":100}`)
		first, err := c.Fixes().Run(ctx, plan)
		l.must(err)
		for _, at := range []client.Timestamp{plan.At, 0} {
			plan.At = at
			again, err := c.Fixes().Run(ctx, plan)
			l.check(err == nil && again.ID == first.ID, "with the snapshot %d, a resend gives fix %d, %v", at, again.ID, err)
		}
		plan.At = l.put(c, "invoice", `{"total":7}`)
		_, err = c.Fixes().Run(ctx, plan)
		l.refused(err, client.ErrConflict)
	})
}
