//go:build integration

package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Nodes talk so much that a write which skips a round is seldom stamped out of order. So these tests
// do not wait for that. They lose the rounds, and fail if anything is logged or acknowledged all the same.

func withKeepers() shape {
	s := calm(7)
	s.settings.Retention = 10 * time.Second
	return s
}

// playEachCommit runs a scenario for each kind of call that needs the timekeepers.
func playEachCommit(t *testing.T, script func(c *cluster, commit func() *check.Call)) {
	for name, commit := range map[string]func(a *actor, before int64) *check.Call{
		"a put":                       func(a *actor, _ int64) *check.Call { return &a.put("", "a").Call },
		"a transaction across ranges": func(a *actor, _ int64) *check.Call { return &a.put("", "a", "f", "k").Call },
		"a rewind":                    func(a *actor, to int64) *check.Call { return &a.rewind(rewindOf(everything, to, "")).Call },
		"a repair":                    func(a *actor, to int64) *check.Call { return &a.rewind(rewindOf(everything, to, "first")).Call },
		"a span delete": func(a *actor, _ int64) *check.Call {
			return &a.txn(&check.Txn{Then: check.Branch{Clear: everything}}).Call
		},
		"a batch": func(a *actor, _ int64) *check.Call {
			return &a.txn(&check.Txn{Then: a.putting("a", "b"), Alone: true}).Call
		},
		"the branch of a false condition": func(a *actor, to int64) *check.Call {
			unwritten := check.Condition{Test: check.WrittenAt, Span: check.Point("k"), Comparison: check.Less, At: to}
			return &a.txn(&check.Txn{Conditions: []check.Condition{unwritten}, Otherwise: a.putting("a"), Reads: points("f")}).Call
		},
		"an update": func(a *actor, _ int64) *check.Call {
			// Its read may fail first.
			a.sending = &check.Txn{Call: check.Call{Outcome: check.Failed}}
			a.update("", "a")
			return &a.sending.Call
		},
		"a put that is resent under its idempotency key": func(a *actor, _ int64) *check.Call { return a.putAndResend("a") },
		"a transaction that is resent":                   func(a *actor, _ int64) *check.Call { return a.putAndResend("a", "f", "k") },
		"a freeze": func(a *actor, _ int64) *check.Call {
			return &a.freeze(everything, eager.Filter{Tags: []string{"bad"}}, time.Minute).Call
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, withKeepers(), func(c *cluster) {
				a, _ := c.writers()
				before := a.put("first", "a", "f", "k").At - 1
				c.driver.Sleep(100 * time.Millisecond) // until its locks are resolved
				script(c, func() *check.Call { return commit(a, before) })
			})
		})
	}
}

func (a *actor) putting(keys ...string) (b check.Branch) {
	for _, key := range keys {
		b.Writes = append(b.Writes, check.Write{Key: key, Value: a.valueFor(key)})
	}
	return b
}

// putAndResend returns a call that has succeeded if any of its copies has.
func (a *actor) putAndResend(keys ...string) *check.Call {
	a.becomeResender()
	return &a.put("", keys...).Call
}

// logsAChange reports whether a message replicates a write, a lock or a freeze of users' keys.
func logsAChange(message any) bool {
	p, _ := message.(*pb.Packet)
	for _, m := range p.GetMessages() {
		for _, e := range m.Entries {
			changes := func(c *pb.Command) bool { return len(c.Writes) > 0 || c.Lock != nil || c.Freeze != nil }
			if m.Range != pb.MetaRange && slices.ContainsFunc(commandsOf(e), changes) {
				return true
			}
		}
	}
	return false
}

// requireNothingLogged makes a call while every round is lost.
func (c *cluster) requireNothingLogged(commit func() *check.Call) {
	defer c.loseRoundsFrom(func(any) bool { return true })()
	logged := false
	c.ambush = func(_, _ string, message any) { logged = logged || logsAChange(message) }
	if call := commit(); logged || call.Outcome == check.OK {
		c.fail("scenario", "something was logged: %v; the call ended with %v", logged, call.Err)
	}
}

func TestNothingIsLoggedBeforeARound(t *testing.T) {
	t.Parallel()
	playEachCommit(t, (*cluster).requireNothingLogged)
}

// A request that finds its leader without a lease joins the range's queue, and must still hear a round when it leaves that.
func TestNothingIsLoggedBeforeARoundAfterAWaitForTheLease(t *testing.T) {
	t.Parallel()
	playEachCommit(t, func(c *cluster, commit func() *check.Call) {
		c.during(c.onAll(c.machines, c.pause), time.Second)
		c.driver.After(20*time.Millisecond, c.onAll(c.machines, c.isolate))
		c.requireNothingLogged(commit)
	})
}

// A busy node prepares beside the round. If that is lost, the lock must soon go, and the next try must take none.
func TestLockMayPrecedeItsRoundAndACommitMayNot(t *testing.T) {
	play(t, withKeepers(), func(c *cluster) {
		a, b := c.writers()
		for range 5 {
			c.require("a transaction", &a.put("", "a", "k").Call, check.OK)
		}
		c.mustPut(a, "a") // which leaves no gap in the anchor's rounds
		defer c.loseRoundsFrom(func(any) bool { return true })()
		locks, written := map[uint64]bool{}, false
		c.ambush = func(_, _ string, message any) {
			p, _ := message.(*pb.Packet)
			for _, m := range p.GetMessages() {
				for _, e := range m.Entries {
					for _, command := range commandsOf(e) {
						if written = written || command.Tag == "late"; command.Lock != nil {
							locks[command.Lock.Id.Low] = true
						}
					}
				}
			}
		}
		stop := sched.NewGroup(c.driver)
		stop.Go(func() { c.requireNoKeepers("a transaction", &a.put("late", "a", "k").Call) })
		c.driver.Sleep(300 * time.Millisecond)
		read := b.get(0, "k")
		c.require("a read of its key", &read.Call, check.OK)
		if stop.Wait(); len(locks) != 1 || written || read.Returned-read.Invoked > 50*time.Millisecond {
			c.fail("scenario", "%d locks were logged, and a write: %v; the read took %v", len(locks), written, read.Returned-read.Invoked)
		}
	})
}

// loseRoundsAfterOne lets a call be stamped, and never quorum-acked.
func (c *cluster) loseRoundsAfterOne() (mend func()) {
	rounds := map[uint64]bool{}
	return c.loseRoundsFrom(func(message any) bool {
		if m := roundOf(message); m.GetKind() == pb.RoundMessage_OFFER {
			rounds[m.Id] = true
		}
		return len(rounds) > 1
	})
}

func TestNothingIsAcknowledgedBeforeAQuorumOfKeepersHasIt(t *testing.T) {
	t.Parallel()
	playEachCommit(t, func(c *cluster, commit func() *check.Call) {
		defer c.loseRoundsAfterOne()()
		c.require("a call that no keeper has heard of", commit(), check.Unknown)
		c.require("a read of its keys", &c.admin.get(0, "a", "f", "k").Call, check.OK)
	})
}

// Whoever has lost the answer to a rewind asks what became of it, and takes "committed" for the acknowledgement.
func TestNobodyIsToldOfARewindBeforeAQuorumOfKeepersHasIt(t *testing.T) {
	t.Parallel()
	for name, saysCommitted := range map[string]func(context.Context, *client.Client, uint64) bool{
		"asking for it": func(ctx context.Context, db *client.Client, id uint64) bool {
			job, _ := db.GetRewind(ctx, id)
			return job.At != 0
		},
		"listing it": func(ctx context.Context, db *client.Client, id uint64) (committed bool) {
			for job, err := range db.Rewinds(ctx) {
				committed = committed || err == nil && job.ID == id && job.At != 0
			}
			return committed
		},
		"cancelling it": func(ctx context.Context, db *client.Client, id uint64) bool {
			_, err := db.CancelRewind(ctx, id)
			return errors.Is(err, client.ErrConflict)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, withKeepers(), func(c *cluster) {
				a, _ := c.writers()
				r := rewindOf(everything, a.put("", "a").At-1, "")
				mend := c.loseRoundsAfterOne()
				c.require("a rewind that no keeper has heard of", &a.rewind(r).Call, check.Unknown)
				for _, quorumAcked := range []bool{false, true} {
					ctx, cancel := a.context()
					if says := saysCommitted(ctx, a.client, r.id); says != quorumAcked {
						c.fail("scenario", "the rewind is said to have committed: %v; the keepers can be reached: %v", says, quorumAcked)
					}
					cancel()
					mend()
				}
			})
		})
	}
}

// Only a crowd has groups that are decided away from their anchors, delegated transactions, and updates that take turns.
func TestRoundsEndAmidACrowd(t *testing.T) {
	play(t, withKeepers(), func(c *cluster) {
		// Writes that begin within a cut must not be logged in it, and those above its last offer must not be acknowledged in it.
		type cut struct {
			from, to time.Duration
			offered  int64
		}
		var cuts []cut
		var offered int64
		cutting := false
		defer c.loseWhile(func(_, _ string, message any) bool {
			m := roundOf(message)
			if m.GetKind() == pb.RoundMessage_OFFER && !cutting {
				offered = max(offered, m.Clock)
			}
			return cutting && m.GetKind() == pb.RoundMessage_OFFER
		})()
		stop := together(c.stampede(5*time.Millisecond), c.meanwhile(10*time.Millisecond, (*actor).crowd))
		for len(cuts) < 10 || c.counts[groupsAwayFromAnchor] == 0 || c.counts[delegated] == 0 {
			c.driver.Sleep(150 * time.Millisecond)
			c.await(time.Second, func(r *pb.Request) bool { return r.GetCommit().GetGroup() != nil })
			from := c.world.Now()
			cutting = true
			c.driver.Sleep(100 * time.Millisecond)
			cutting, cuts = false, append(cuts, cut{from, c.world.Now(), offered})
		}
		stop()
		c.witness.testify(c.txns)
		for _, w := range c.record.Txns {
			for _, cut := range cuts {
				if len(w.Logged) > 0 && w.Invoked > cut.from && w.Decided < cut.to {
					c.fail("scenario", "%v was logged without a round", &w.Call)
				}
				if w.Outcome == check.OK && w.At > max(w.ReadAt, cut.offered) && w.Returned < cut.to {
					c.fail("scenario", "%v was acknowledged, and no keeper has heard of it", &w.Call)
				}
			}
		}
	})
}
