package node_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (l *lab) declareCounters(c *client.Client, prefixes ...string) {
	l.t.Helper()
	var change client.CounterChange
	for _, prefix := range prefixes {
		change.Add = append(change.Add, []byte(prefix))
	}
	_, err := c.DeclareCounters(ctx, change)
	l.must(err)
}

func (l *lab) tagged(c *client.Client, tag string, writes ...client.Write) client.Timestamp {
	l.t.Helper()
	done, err := c.Txn(ctx, client.Txn{Tag: tag, Then: writes})
	l.must(err)
	return done.At
}

func addTo(key string, n int64) client.Write { return client.Add([]byte(key), n) }
func setTo(key string, n int) client.Write   { return client.Put([]byte(key), []byte(strconv.Itoa(n))) }
func tagIs(tag string) client.Filter         { return client.Filter{Tags: []string{tag}} }

// besideOneRange makes a cluster with one range of keys, and a client whose node must use the network to reach it.
func (l *lab) besideOneRange() *client.Client {
	machines, c := l.cluster(3, client.Settings{})
	l.put(c, "first", "write")
	leader := l.machinesOf([]uint32{l.ranges(c)[0].Leader})[0]
	return l.client(machines[slices.IndexFunc(machines, func(m *machine) bool { return m != leader })])
}

// delayFences holds up the requests that would fence a job's keys, and says when the first has been sent.
func (l *lab) delayFences(job uint64, delay time.Duration) (sent *bool) {
	sent = new(bool)
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		if req.GetPrepare().GetLock().GetFence().GetJob() != job {
			return 0, false
		}
		*sent = true
		return delay, false
	}
	return sent
}

func TestUndoOfAFixLeavesACounterThatWasDeclaredSince(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "m")
		to := l.tagged(c, "app", addTo("n/a", 5), setTo("invoice", 5))
		l.tagged(c, "bad", addTo("n/a", -3), setTo("invoice", 0))
		fix, err := c.Fixes().Run(ctx, client.FixPlan{Spans: everything, To: to, Filter: tagIs("bad"), Revert: &client.Revert{}})
		l.must(err)
		l.declareCounters(c, "n/")
		l.tagged(c, "app", addTo("n/a", 2))

		preview, err := c.Preview(ctx, client.RewindPlan{Undo: fix.ID})
		l.check(err == nil && preview.Refusal == nil && preview.Total.Keys() == 1, "the preview is %+v, %v", preview, err)
		preview.Close()
		undo, err := c.Undo(ctx, fix.ID, "")
		l.must(err)
		l.expect(c, "invoice", "0")
		l.expect(c, "n/a", "7")
		_, err = c.Undo(ctx, undo.ID, "")
		l.must(err)
		l.expect(c, "invoice", "5")
		l.expect(c, "n/a", "7")
	})
}

func TestRevertFromAnOldSnapshotSeesACounterThatHasFallenSince(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "m")
		l.declareCounters(c, "n/")
		to := l.tagged(c, "app", addTo("n/a", 3), setTo("invoice/3", 3))
		plan := client.FixPlan{Spans: everything, To: to, Filter: tagIs("bad"), Revert: &client.Revert{}}
		plan.At = l.tagged(c, "bad", client.Delete([]byte("invoice/3")))
		_, err := c.Txn(ctx, client.Txn{Then: []client.Write{setTo("n/a", 0)}, Force: true})
		l.must(err)
		_, err = c.Fixes().Run(ctx, plan)
		l.refused(err, client.ErrRefused)

		l.tagged(c, "support", addTo("n/a", 3))
		_, err = c.Fixes().Run(ctx, plan)
		l.must(err)
		l.expect(c, "invoice/3", "3")
	})
}

func TestRepairThatBeganBeforeADeclarationLowersNoCounter(t *testing.T) {
	for name, start := range map[string]func(*lab, *client.Client, client.Timestamp) (client.Rewind, error){
		"plain": func(_ *lab, c *client.Client, to client.Timestamp) (client.Rewind, error) {
			return c.StartRewind(ctx, client.RewindPlan{Spans: everything, To: to})
		},
		"filtered": func(_ *lab, c *client.Client, to client.Timestamp) (client.Rewind, error) {
			return c.StartRewind(ctx, client.RewindPlan{Spans: everything, To: to, Filter: tagIs("bad")})
		},
		"fix": func(_ *lab, c *client.Client, to client.Timestamp) (client.Rewind, error) {
			return c.Fixes().Start(ctx, client.FixPlan{Spans: everything, To: to, Filter: tagIs("bad"), Revert: &client.Revert{}})
		},
		"undo": func(_ *lab, c *client.Client, _ client.Timestamp) (client.Rewind, error) {
			return c.StartRewind(ctx, client.RewindPlan{Undo: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				c := l.besideOneRange()
				to := l.tagged(c, "app", addTo("n/a", 5))
				l.tagged(c, "reset", addTo("n/a", -2))
				l.rewind(c, client.RewindPlan{Spans: everything, To: to, Filter: tagIs("reset")})
				to = l.tagged(c, "app", setTo("invoice", 5))
				l.tagged(c, "bad", addTo("n/a", 1), setTo("invoice", 6))

				l.delayFences(2, 200*time.Millisecond)
				job, err := start(l, c, to)
				l.check(err == nil && job.ID == 2, "it began as %+v, %v", job, err)
				l.declareCounters(c, "n/")
				_, err = c.WaitRewind(ctx, job.ID, nil)
				l.refused(err, client.ErrRefused)
				l.expect(c, "n/a", "6")
				l.expect(c, "invoice", "6")
			})
		})
	}
}

func TestUndoIsRefusedIfOnlyTheTransactionThatLowersACounterMayComeBack(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "m")
		to := l.tagged(c, "app", addTo("n/a", 5))
		l.tagged(c, "bad", addTo("n/a", 10), setTo("invoice", 1))
		l.tagged(c, "bad", addTo("n/a", -3))
		job := l.rewind(c, client.RewindPlan{Spans: everything, To: to, Filter: tagIs("bad")})
		l.declareCounters(c, "n/")
		l.tagged(c, "app", setTo("invoice", 2)) // so the add of 10 stays off
		_, err := c.Undo(ctx, job.ID, "")
		l.refused(err, client.ErrRefused)
		l.expect(c, "n/a", "5")
	})
}

// Each undo would raise the counter by itself. The second brings back a later and lower put.
func TestOfTwoUndosAtOnceNeitherLowersACounter(t *testing.T) {
	inLab(t, func(l *lab) {
		c := l.besideOneRange()
		to := l.tagged(c, "app", setTo("n/a", 5))
		l.tagged(c, "high", setTo("n/a", 10))
		l.tagged(c, "low", setTo("n/a", 7))
		low := l.rewind(c, client.RewindPlan{Spans: everything, To: to, Filter: tagIs("low")})
		high := l.rewind(c, client.RewindPlan{Spans: everything, To: to, Filter: tagIs("high")})
		l.declareCounters(c, "n/")

		sent := l.delayFences(3, 30*time.Millisecond)
		late, err := c.StartRewind(ctx, client.RewindPlan{Undo: low.ID})
		l.check(err == nil && late.ID == 3, "it began as %+v, %v", late, err)
		l.asSoonAs(func() bool { return *sent })
		_, err = c.Undo(ctx, high.ID, "")
		l.must(err)
		l.expect(c, "n/a", "10")
		_, err = c.WaitRewind(ctx, late.ID, nil)
		l.refused(err, client.ErrRefused)
		l.expect(c, "n/a", "10")
	})
}
