package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// soundRanges returns the first keys of the ranges that have at most one of some nodes.
func (l *lab) soundRanges(c *client.Client, lost []uint32) (starts []string) {
	for _, r := range l.ranges(c)[1:] {
		if len(r.Span.Start) > 0 && len(slices.DeleteFunc(r.Voters, func(id uint32) bool { return slices.Contains(lost, id) })) >= 2 {
			starts = append(starts, string(r.Span.Start))
		}
	}
	return starts
}

// repairThatKeeps writes "bad" to two keys in one transaction, and returns a repair that must keep it, since the first key has been written again.
// It also gives the repair something to take back beside that key.
func (l *lab) repairThatKeeps(c *client.Client, rewritten, other string) client.RewindPlan {
	l.t.Helper()
	bad := c.WithTag("bad")
	done, err := bad.Txn(ctx, client.Txn{Then: []client.Write{client.Put([]byte(rewritten), []byte("bad")), client.Put([]byte(other), []byte("bad"))}})
	l.must(err)
	l.put(c, rewritten, "good")
	l.put(bad, rewritten+"/alone", "bad")
	plan := client.RewindPlan{Spans: everything, To: done.At - 1, Filter: client.Filter{Tags: []string{"bad"}}, NotCounters: everything}
	preview, err := c.Preview(ctx, plan)
	l.check(err == nil && preview.Account.Kept == 1, "the preview is %+v, %v", preview, err)
	return plan
}

func TestSurvivorsFenceDoesNotCommitWithoutItsExceptions(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		survivor := dead.Voters[slices.IndexFunc(dead.Voters, func(id uint32) bool { return id != dead.Leader })]
		lost := slices.DeleteFunc(slices.Clone(dead.Voters), func(id uint32) bool { return id == survivor })
		plan := l.repairThatKeeps(c, l.soundRanges(c, dead.Voters)[0], key)
		l.put(c.WithTag("bad"), key+"/alone", "bad")
		decided := false
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			p, _ := message.(*pb.Packet)
			decided = decided || req.GetResolve().GetId().GetHigh() == pb.FenceID(1, 1).High && req.GetResolve().GetOutcome().GetAt() != 0
			return 0, decided && p.GetTo() == survivor && p.Round == nil
		}
		job := l.rewind(l.client(l.machines[0]), plan)
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		r := l.recover(c, client.RecoverOptions{Lost: lost})
		l.check(decided && slices.Equal(r.MissedRewinds, []uint64{job.ID}), "the recovery is %+v", r)
		l.expect(c, key, "bad")
		l.expect(c, key+"/alone", "bad")
	})
}

// loseMetaAtADecision starts a rewind, and stops the only replicas of the meta range that have it once it is decided. late delays or drops its outcomes.
func (l *lab) loseMetaAtADecision(lost []uint32, plan client.RewindPlan, late func(*pb.Resolve) (time.Duration, bool)) client.Rewind {
	starve, decided := l.network.Divert, false
	outcomes := func(_, _ string, message any) (time.Duration, bool) {
		if req, _ := message.(*pb.Request); req.GetResolve().GetOutcome().GetAt() != 0 {
			decided = true
			return late(req.GetResolve())
		}
		return 0, false
	}
	l.driver.Sleep(time.Second)
	l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		delay, drop := outcomes(from, to, message)
		_, starved := starve(from, to, message)
		return delay, drop || starved
	}
	job, err := l.client(l.machines[8]).StartRewind(ctx, plan)
	l.must(err)
	l.asSoonAs(func() bool { return decided })
	l.driver.Sleep(20 * time.Millisecond)
	l.stop(l.machinesOf(lost)...)
	l.network.Divert = outcomes
	return job
}

// awayFrom returns the first keys of the sound ranges that one more node has no part in.
func (l *lab) awayFrom(c *client.Client, lost []uint32, node uint32) []string {
	ranges := l.ranges(c)
	return slices.DeleteFunc(l.soundRanges(c, lost), func(key string) bool {
		return slices.ContainsFunc(ranges, func(r client.Range) bool { return string(r.Span.Start) == key && slices.Contains(r.Voters, node) })
	})
}

func TestRewindWhoseDecisionWasLostKeepsItsExceptions(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		lost := l.starveMeta()
		sound := l.awayFrom(c, lost, 9)
		told, untold := sound[0], sound[1]
		job := l.loseMetaAtADecision(lost, l.repairThatKeeps(c, told, untold), func(res *pb.Resolve) (time.Duration, bool) {
			return 0, slices.ContainsFunc(res.Spans, func(s *pb.Span) bool { return string(s.Start) == untold })
		})
		held := l.network.Divert
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetRecoveryStep().GetRebuildMeta() != nil {
				l.network.Divert = nil
			}
			return held(from, to, message)
		}
		l.driver.Sleep(5 * time.Second)
		r := l.recover(l.client(l.machines[7]), client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.check(slices.Equal(r.FoundRewinds, []uint64{job.ID}), "the recovery is %+v", r)
		l.expect(c, untold, "bad")
	})
}

func TestRecoveryWaitsForADecisionThatIsOnItsWay(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		lost := l.starveMeta()
		key := l.awayFrom(c, lost, 9)[0]
		plan := client.RewindPlan{Spans: []client.Span{client.Key([]byte(key))}, To: l.put(c, key, "bad") - 1}
		var outcome *pb.Resolve
		job := l.loseMetaAtADecision(lost, plan, func(res *pb.Resolve) (time.Duration, bool) {
			outcome = res.CloneVT()
			return 0, true
		})
		// It arrives three seconds after the nodes are claimed, or as the meta range is rebuilt if that is sooner.
		held, due := l.network.Divert, sched.Forever
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetRecoveryStep().GetClaim() {
				due = l.world.Now() + 3*time.Second
			} else if req.GetRecoveryStep().GetRebuildMeta() != nil {
				due = 0
			}
			return held(from, to, message)
		}
		sender := sched.NewGroup(l.driver)
		sender.Go(func() {
			for l.world.Now() < due {
				l.driver.Sleep(time.Millisecond)
			}
			l.network.Divert = nil
			for _, m := range l.machines {
				if m.node != nil {
					m.node.Handle(&pb.Request{Op: &pb.Request_Resolve{Resolve: outcome.CloneVT()}}, func(*pb.Response) {})
				}
			}
		})
		r := l.recover(l.client(l.machines[7]), client.RecoverOptions{Lost: lost, AllowEmpty: true})
		sender.Wait()
		l.expect(c, key, key)
		l.check(slices.Equal(r.FoundRewinds, []uint64{job.ID}), "the rewind is in the data, and the recovery is %+v", r)
	})
}

func TestRecoveryAppliesNoWriteThatTheNextLeaderRefused(t *testing.T) {
	inLab(t, func(l *lab) { l.must(l.recoverFromADeposedLeader(false)) })
}

// recoverFromADeposedLeader parts a leader from its followers with a write in its log, and loses those. It fails if that write comes to be in force.
func (l *lab) recoverFromADeposedLeader(restart bool) error {
	c, dead, key := l.atRest()
	lost := slices.DeleteFunc(slices.Clone(dead.Voters), func(id uint32) bool { return id == dead.Leader })
	swap := func(value string) (bool, error) {
		done, err := c.Txn(ctx, client.Txn{
			Tag: value, If: []client.Condition{client.ValueIs([]byte(key), []byte(key))}, Then: []client.Write{client.Put([]byte(key), []byte(value))},
		})
		return done.Succeeded, err
	}
	l.expect(c, key, key)
	sent, overtaken := false, false
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		if req, _ := message.(*pb.Request); req.GetTxn().GetTag() == "refused" {
			return 0, sent && !overtaken
		}
		p, _ := message.(*pb.Packet)
		sent = sent || slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return strings.Contains(m.String(), "refused") })
		return 0, sent && p.GetRound() == nil && (p.GetTo() == dead.Leader || p.GetFrom() == dead.Leader)
	}
	call := sched.NewGroup(l.driver)
	var applied bool
	var outcome error
	call.Go(func() { applied, outcome = swap("refused") })
	l.asSoonAs(func() bool { return sent })
	l.driver.Sleep(2 * time.Second)
	overtaken, err := swap("first")
	call.Wait()
	l.check(overtaken && err == nil && !applied && errors.Is(outcome, client.ErrConditionFailed), "the swaps gave %v, %v and %v, %v", overtaken, err, applied, outcome)
	l.stop(l.machinesOf(lost)...)
	if l.network.Divert = nil; restart {
		l.stop(l.machines[dead.Leader-1])
		l.start(l.machines[dead.Leader-1])
		l.driver.Sleep(5 * time.Second)
		l.trust(c, dead.Leader)
	}
	l.recover(c, client.RecoverOptions{Lost: lost})
	return l.holds(c, key, key)
}

func (l *lab) holds(c *client.Client, key, want string) error {
	v, err := c.Get(ctx, []byte(key))
	if l.must(err); string(v.Value) != want {
		return fmt.Errorf("the key holds %q", v.Value)
	}
	return nil
}

// starveMeta keeps the meta range's entries from all but its leader and two more of its five nodes, and returns those three.
func (l *lab) starveMeta() (informed []uint32) {
	leader := l.machines[0].node.Router().Directory().Meta().Leader
	informed = []uint32{leader, leader%5 + 1, (leader+2)%5 + 1}
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		p, _ := message.(*pb.Packet)
		return 0, !slices.Contains(informed, p.GetTo()) &&
			slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == pb.MetaRange && len(m.Entries) > 0 })
	}
	l.driver.Sleep(3 * time.Second)
	return informed
}
