//go:build integration

package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Until then, the loss of the meta range would cancel it.
func TestRewindIsAcknowledgedOnlyOnceItsRangeHasLoggedIt(t *testing.T) {
	inLab(t, func(l *lab) {
		c, far, key := l.atRest()
		good := l.put(c, key, "good")
		l.put(c, key, "bad")
		decided := false
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			decided = decided || req.GetResolve().GetOutcome().GetAt() != 0
			return 0, decided && req.GetResolve() != nil
		}
		c = l.client(l.machines[0])
		job, err := c.StartRewind(ctx, client.RewindPlan{Spans: []client.Span{far.Span}, To: good})
		l.must(err)
		l.asSoonAs(func() bool { return decided })
		l.stop(l.machinesOf(far.Voters[:2])...)
		l.network.Divert = nil
		brief, cancel := l.driver.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		job, err = c.WaitRewind(brief, job.ID, nil)
		l.refused(err, client.ErrUnknownOutcome)
		l.check(job.Phase == client.Resolving && !job.Committed(), "the rewind is %+v", job)

		l.start(l.machinesOf(far.Voters[:2])...)
		_, err = c.WaitRewind(ctx, job.ID, nil)
		l.must(err)
		l.expect(c, key, "good")
	})
}

// spoil writes two keys in a bad transaction, and returns the plan that repairs it.
func (l *lab) spoil(c *client.Client, one, other string) client.RewindPlan {
	l.t.Helper()
	done, err := c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Put([]byte(one), []byte("bad")), client.Put([]byte(other), []byte("bad"))}})
	l.must(err)
	return client.RewindPlan{Spans: everything, To: done.At - 1, Filter: client.Filter{Tags: []string{"bad"}}, NotCounters: everything}
}

// The survivor misses a repair, which is then repeated for its sake.
func TestUndoOfARepeatedRepairBringsBackNoHalf(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		other := l.soundRanges(c, dead.Voters)[0]
		plan := l.spoil(c, key, other)
		l.driver.Sleep(time.Second)
		l.starve(dead.Voters[2])
		l.rewind(c, plan)
		l.stop(l.machinesOf(dead.Voters[:2])...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.expect(c, key, "bad")
		repeat := l.rewind(c, plan)

		undo := l.rewind(c, client.RewindPlan{Undo: repeat.ID})
		l.expect(c, key, key)
		l.expect(c, other, other)
		l.check(undo.Account.Kept == 1, "the undo's account is %+v", undo.Account)
		undo = l.rewind(c, client.RewindPlan{Undo: repeat.ID, Dependents: client.CutTransactions})
		l.check(undo.Account.Cut == 1, "the account of an undo that cuts is %+v", undo.Account)
	})
}

func TestFixThatARecoveryHasCutIsListedAndTakesNoAddBackTwice(t *testing.T) {
	reverseAnAddAcrossALoss(t, false)
}

func TestFixWhoseRecordIsLostTakesNoAddBackTwice(t *testing.T) { reverseAnAddAcrossALoss(t, true) }

// reverseAnAddAcrossALoss has a survivor miss a fix that reverses an add in a sound range. That is the meta range's survivor, or else the document's.
func reverseAnAddAcrossALoss(t *testing.T, losesRecord bool) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		lost := dead.Voters[:2]
		if losesRecord {
			lost = l.starveMeta()
		}
		balance := l.soundRanges(c, lost)[0] + "/balance"
		l.put(c, balance, "100") // or the revert would delete it, and add nothing
		if losesRecord {
			key = balance + "/invoice"
			l.put(c, key, "good")
		}
		done, err := c.Txn(ctx, client.Txn{Tag: "bad", Then: []client.Write{client.Put([]byte(key), []byte("bad")), client.Add([]byte(balance), 5)}})
		l.must(err)
		plan := client.FixPlan{Spans: everything, To: done.At - 1, Filter: client.Filter{Tags: []string{"bad"}}, Revert: new(client.Revert), NoCounters: true}
		if l.driver.Sleep(time.Second); !losesRecord {
			l.starve(dead.Voters[2])
		}
		fix, err := c.Fixes().Run(ctx, plan)
		l.must(err)
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		r := l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})

		if losesRecord {
			_, err = c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte(balance))}, To: plan.To, Filter: plan.Filter, Dependents: client.CutTransactions, NotCounters: everything})
		} else {
			cuts := l.cuts(c, r)
			l.check(len(cuts) == 1 && cuts[0].Tag == fix.Tag() && cuts[0].Kept == 1 && cuts[0].Total == 2 && string(cuts[0].Keys[0]) == balance, "the cuts are %+v", cuts)
			_, err = c.Fixes().Run(ctx, plan)
		}
		l.must(err)
		l.expect(c, balance, "100")
		l.rewind(c, client.RewindPlan{Spans: []client.Span{client.Key([]byte(key)), client.Key([]byte(balance))}, To: plan.To,
			Filter: client.Filter{Tags: []string{"bad", fix.Tag()}}, Dependents: client.CutTransactions, NotCounters: everything})
		l.expect(c, balance, "100")
		l.expect(c, key, map[bool]string{true: "good", false: key}[losesRecord])
	})
}

func TestRepairAllowsForErasedKeysThatABackupLacked(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		other := l.soundRanges(c, dead.Voters)[0]
		plan := l.spoil(c, key, other)
		_, err := c.Erase(ctx, []client.Span{client.Key([]byte(key))}, "asked")
		l.must(err)
		l.backUp(c)
		l.recover(c, client.RecoverOptions{Lost: dead.Voters, Backup: backupURL})
		l.rewind(c, plan)
		l.expect(c, other, other)
	})
}

func TestRepairAllowsForKeysThatWereStillBeingHidden(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "b")
		var plan client.RewindPlan
		l.missedByTheSurvivor(func() {
			plan = l.spoil(c, "a", "b")
			_, err := c.Erase(ctx, []client.Span{client.Key([]byte("a"))}, "asked")
			l.refused(err, client.ErrUnknownOutcome) // it waits for the third node
			l.backUp(c)
		})
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})
		l.rewind(c, plan)
		l.expect(c, "b", "b")

		purged := func() bool {
			l.driver.Sleep(3 * time.Minute)
			all, err := c.Erasures(ctx)
			l.must(err)
			return all[0].PurgedAt != 0
		}
		l.check(!purged(), "the erasure counts as purged before it is hidden")
		l.must(c.ConfirmBackups(ctx, backupURL))
		l.check(purged(), "the erasure is not purged")
	})
}

func TestRepairThatMissedALostRangeIsNotAcknowledged(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		plan, decided := l.spoil(c, key, l.soundRanges(c, dead.Voters)[0]), false
		l.driver.Sleep(time.Second)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			decided = decided || req.GetResolve().GetOutcome().GetAt() != 0
			return 0, decided && req.GetResolve() != nil
		}
		job, err := l.client(l.machines[0]).StartRewind(ctx, plan)
		l.must(err)
		l.asSoonAs(func() bool { return decided })
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.expect(c, key, "bad")
		_, err = c.WaitRewind(ctx, job.ID, nil)
		l.refused(err, client.ErrUnknownOutcome)
	})
}

func TestPlainRewindWhoseSurvivorMissedItsFenceIsNotAcknowledged(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		plan, decided := client.RewindPlan{Spans: []client.Span{client.Key([]byte(key))}, To: l.put(c, key, "bad") - 1}, false
		l.driver.Sleep(time.Second)
		l.starve(dead.Voters[2])
		starve := l.network.Divert
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetResolve().GetOutcome().GetAt() != 0 {
				decided = true
				return 0, true
			}
			return starve(from, to, message)
		}
		job, err := l.client(l.machines[0]).StartRewind(ctx, plan)
		l.must(err)
		l.asSoonAs(func() bool { return decided })
		l.stop(l.machinesOf(dead.Voters[:2])...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.expect(c, key, "bad")
		_, err = c.WaitRewind(ctx, job.ID, nil)
		l.refused(err, client.ErrUnknownOutcome)
	})
}

// A sound range has heard the decision that the meta range loses. A range that is lost with it has not.
func TestFoundRewindThatMissedALostRangeIsNotAcknowledged(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		lost := l.starveMeta()
		ranges := l.ranges(c)[2:]
		dead := string(ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			left := slices.DeleteFunc(r.Voters, func(id uint32) bool { return slices.Contains(lost, id) })
			return len(left) == 1 && left[0] != 9
		})].Span.Start)
		job := l.loseMetaAtADecision(lost, l.spoil(c, l.awayFrom(c, lost, 9)[0], dead), func(res *pb.Resolve) (time.Duration, bool) {
			return 0, slices.ContainsFunc(res.Spans, func(s *pb.Span) bool { return string(s.Start) == dead })
		})
		r := l.recover(l.client(l.machines[7]), client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.check(slices.Equal(r.FoundRewinds, []uint64{job.ID}), "the recovery is %+v", r)
		l.expect(c, dead, "bad")
		_, err := c.WaitRewind(ctx, job.ID, nil)
		l.refused(err, client.ErrUnknownOutcome)
	})
}
