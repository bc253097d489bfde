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

const backupURL = "/backups/b"

var everything = []client.Span{client.All()}

func (l *lab) machinesOf(ids []uint32) (machines []*machine) {
	for _, id := range ids {
		if i := slices.IndexFunc(l.machines, func(m *machine) bool { return m.node != nil && m.node.Router() != nil && m.node.Router().Self() == id }); i >= 0 {
			machines = append(machines, l.machines[i])
		} else {
			machines = append(machines, l.machines[id-1])
		}
	}
	return machines
}

// recover stops the lost nodes if they run, and returns once the cluster is healthy without them.
func (l *lab) recover(c *client.Client, opts client.RecoverOptions) client.Recovery {
	l.t.Helper()
	l.stop(l.machinesOf(opts.Lost)...)
	r, err := c.Recover(ctx, opts)
	l.check(err == nil && r.Finished, "the recovery gave %+v, %v", r, err)
	l.within(time.Minute, func() error {
		s := l.status(c)
		few := len(slices.DeleteFunc(s.Nodes, func(n client.NodeStatus) bool { return !n.Live })) < 3
		if left := slices.DeleteFunc(s.Problems, func(p client.Problem) bool {
			return few && (p.Kind == "fragile" || p.Kind == "under_replicated") ||
				r.Meta != nil && (p.Kind == "backups_unconfirmed" || p.Kind == "checks_unconfirmed") || r.SuspendedUsers && p.Kind == "users_suspended"
		}); len(left) > 0 {
			return fmt.Errorf("status has %v", left)
		}
		return nil
	})
	return r
}

func (l *lab) cuts(c *client.Client, r client.Recovery) (all []client.CutTransaction) {
	l.t.Helper()
	for t, err := range c.CutTransactions(ctx, r, client.CutOptions{}) {
		l.must(err)
		all = append(all, t)
	}
	return all
}

func (l *lab) expectAlphabet(c *client.Client) {
	l.t.Helper()
	for _, key := range alphabet() {
		l.expect(c, key, key)
		l.put(c, key+"/later", "v")
	}
}

// apartFromMeta makes a cluster of nine, and returns a range whose nodes the meta range can do without.
func (l *lab) apartFromMeta() (*client.Client, client.Range, string) {
	_, c := l.cluster(9, client.Settings{}, alphabet()...)
	ranges := l.ranges(c)[1:]
	r := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
	return c, r, string(r.Span.Start)
}

// starve keeps every range's messages from some nodes, which go on reporting.
func (l *lab) starve(ids ...uint32) {
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
		p, _ := message.(*pb.Packet)
		return 0, p.GetRound() == nil && (slices.Contains(ids, p.GetTo()) || slices.Contains(ids, p.GetFrom()))
	}
	l.driver.Sleep(3 * time.Second)
}

// The transaction is decided in a range that is then abandoned, before its other range has heard.
func TestRecoveryFreesTheLockOfAnAbandonedRange(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{}, "a", "b", "c")
		home, sound := l.deadAndSound(c)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetResolve() != nil || req.GetDecide() != nil
		}
		_, err := c.Batch(ctx, []client.Write{client.Put(home.Span.Start, []byte("new")), client.Put(sound.Span.Start, []byte("new"))})
		l.must(err)
		l.driver.Sleep(50 * time.Millisecond)
		l.abandon(c, machines, home.Voters[:2])
		l.network.Divert = nil
		l.driver.Sleep(time.Minute)
		l.passesCheck(c, "locked for good")
		l.passesCheck(c, "ebb ranges recover")
		l.put(c, string(sound.Span.Start)+"/other", "v")
		_, err = c.Freeze(ctx, "f", everything, client.Filter{}, time.Hour)
		l.must(err) // the lock does not hold it up

		r := l.recover(c, client.RecoverOptions{})
		l.check(r.Stranded == 1 && len(l.cuts(c, r)) == 0, "%d were stranded, and these cut: %v", r.Stranded, l.cuts(c, r))
		l.expect(c, string(sound.Span.Start), "new")
		l.expect(c, string(home.Span.Start), "new")
		_, err = c.Put(ctx, home.Span.Start, nil)
		l.refused(err, client.ErrFrozen)
		l.must(c.Unfreeze(ctx, "f"))
		l.put(c, string(home.Span.Start), "v")
	})
}

func TestRecoveryOfMostNodes(t *testing.T) {
	for _, size := range []struct {
		nodes int
		lost  []uint32
	}{{3, []uint32{1, 2}}, {3, []uint32{2, 3}}, {4, []uint32{1, 2}}, {5, []uint32{1, 2, 4}}, {7, []uint32{1, 3, 5}}, {8, []uint32{1, 2, 3, 4, 5}}} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(size, " restart ", restart), func(t *testing.T) {
				inLab(t, func(l *lab) {
					machines, c := l.cluster(size.nodes, client.Settings{}, alphabet()...)
					good := l.put(c, "0", "good")
					l.put(c, "0", "bad")
					_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
					l.must(err)
					l.stop(l.machinesOf(size.lost)...)
					if rest := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil }); restart {
						l.stop(rest...)
						l.start(rest...)
					}
					l.driver.Sleep(10 * time.Second)
					l.names(c, "range_unavailable", "ebb ranges recover")
					for _, n := range l.status(c).Nodes {
						if n.Live && n.Waiting != nil {
							l.trust(c, n.ID)
						}
					}
					r := l.recover(c, client.RecoverOptions{Lost: size.lost, Backup: backupURL})
					l.check(r.Meta != nil, "the meta range was not rebuilt")
					l.expectAlphabet(c)
					l.rewind(c, client.RewindPlan{Spans: everything, To: good})
					l.expect(c, "0", "good")

					l.must(c.ConfirmBackups(ctx))
					l.must(c.ConfirmChecks(ctx))
					l.add(2, addresses(machines)...)
					l.within(time.Minute, func() error {
						if s := l.status(c); len(s.Problems) > 0 || len(s.Nodes) < size.nodes+2 {
							return fmt.Errorf("status has %v", s.Problems)
						}
						return nil
					})
					l.expectAlphabet(c)
				})
			})
		}
	}
}

func (l *lab) rewind(c *client.Client, plan client.RewindPlan) client.Rewind {
	l.t.Helper()
	job, err := c.StartRewind(ctx, plan)
	l.must(err)
	job, err = c.WaitRewind(ctx, job.ID, nil)
	l.must(err)
	return job
}

func TestRecoveryIsRefusedWithoutChangingAnything(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		refused := func(opts client.RecoverOptions, kind error, words string) {
			l.t.Helper()
			_, err := c.Recover(ctx, opts)
			l.check(errors.Is(err, kind) && strings.Contains(err.Error(), words), "got %v, want %q", err, words)
		}
		r, err := c.Recover(ctx, client.RecoverOptions{})
		l.check(err == nil && !r.Needed(), "a sound cluster gave %+v, %v", r, err)
		refused(client.RecoverOptions{Lost: dead.Voters[:2]}, client.ErrConflict, "running")
		refused(client.RecoverOptions{Lost: []uint32{99}}, client.ErrNotFound, "no node 99")
		l.stop(l.machinesOf(dead.Voters)...)
		refused(client.RecoverOptions{Lost: dead.Voters[:2], AllowEmpty: true}, client.ErrConflict, "no answer from node")
		refused(client.RecoverOptions{Lost: dead.Voters}, client.ErrConflict, "--allow-empty")
		refused(client.RecoverOptions{Lost: dead.Voters, Backup: backupURL}, client.ErrNotFound, "no backup")
		r, err = c.PreviewRecovery(ctx, client.RecoverOptions{Lost: dead.Voters, AllowEmpty: true})
		l.check(err == nil && len(r.Ranges) > 0 && !r.Finished, "the preview gave %+v, %v", r, err)
		l.start(l.machinesOf(dead.Voters)...)
		l.healthy(c, active(9)...)
		l.expect(c, key, key)
	})
}

// staleAnswer brings some of a recovered range's lost nodes back together, with their disks, and returns any answer that they give.
// Any beyond three are other ranges' nodes.
func (l *lab) staleAnswer(lost int, cutOff bool) (stale error) {
	c, dead, key := l.apartFromMeta()
	ids := slices.Clone(dead.Voters[:min(lost, 3)])
	for id := uint32(len(l.machines)); len(ids) < lost; id-- {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	l.recover(c, client.RecoverOptions{Lost: ids, AllowEmpty: true})
	l.put(c, key, "new")
	back := l.machinesOf(ids)
	if cutOff {
		l.part(back, slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m.node == nil }))
	}
	l.network.Divert = func(_, _ string, message any) (time.Duration, bool) { // so that no report tells them of their loss
		req, _ := message.(*pb.Request)
		return 0, req.GetControl() != nil || slices.Contains(ids, req.GetReport().GetStatus().GetNode().GetId())
	}
	l.start(back...)
	for range 1000 {
		for _, m := range back {
			m.node.Handle(&pb.Request{TimeoutMs: 100, Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte(key)}}}}, func(resp *pb.Response) {
				if resp.Error == nil {
					stale = fmt.Errorf("a lost node answered %v", resp)
				}
			})
		}
		l.driver.Sleep(20 * time.Millisecond)
	}
	l.expect(c, key, "new")
	return stale
}

func TestLostNodesNeverAnswerAgain(t *testing.T) {
	t.Run("two", func(t *testing.T) { inLab(t, func(l *lab) { l.must(l.staleAnswer(2, false)) }) })
	t.Run("two, cut off", func(t *testing.T) { inLab(t, func(l *lab) { l.must(l.staleAnswer(2, true)) }) })
	t.Run("three", func(t *testing.T) { inLab(t, func(l *lab) { l.must(l.staleAnswer(3, false)) }) })
	t.Run("three, cut off", func(t *testing.T) { inLab(t, func(l *lab) { l.must(l.staleAnswer(3, true)) }) })
}

// The survivor misses a split, a write and a rewind.
func TestRecoveryFromASurvivorThatLags(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		kept := l.put(c, key, "kept")
		_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		l.driver.Sleep(time.Second)
		l.starve(dead.Voters[2])
		l.must(c.Split(ctx, []byte(key+"5")))
		l.put(c, key+"7", "lost")
		missed := l.rewind(c, client.RewindPlan{Spans: []client.Span{dead.Span}, To: kept - 1})
		lost := l.put(c, key, "lost")
		_, err = c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		l.stop(l.machinesOf(dead.Voters[:2])...)
		l.network.Divert = nil

		better, err := c.PreviewRecovery(ctx, client.RecoverOptions{Lost: dead.Voters[:2], Backup: backupURL})
		l.check(err == nil && better.Exact() >= lost, "with the backup, the preview is %+v, %v", better, err)
		r := l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.check(kept <= r.Exact() && r.Exact() < lost && slices.Equal(r.MissedRewinds, []uint64{missed.ID}), "the recovery is %+v", r)
		l.expect(c, key, "kept")
		later := l.put(c, key+"7", "later")
		l.knowsItsGap(c, key, kept, lost)
		for _, failed := range c.Feed(ctx, everything, client.FeedOptions{From: kept, Until: later}) {
			err = failed
		}
		l.refused(err, client.ErrTooOld)
		for _, err = range c.Feed(ctx, everything, client.FeedOptions{From: r.At, Until: later}) {
			l.must(err)
		}

		// The old chain has the lost writes, so the next backup must not build on it.
		_, err = c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		l.stop(l.machines...)
		heir := l.client(l.add(3)...)
		_, err = heir.Restore(ctx, backupURL, client.RestoreOptions{At: r.At - 1})
		l.refused(err, client.ErrConflict)
		_, err = heir.Restore(ctx, backupURL, client.RestoreOptions{})
		l.must(err)
		l.expect(heir, key, "kept")
		l.knowsItsGap(heir, key, kept, lost)
	})
}

func (l *lab) knowsItsGap(c *client.Client, key string, before, inside client.Timestamp) {
	l.t.Helper()
	v, err := c.GetAt(ctx, []byte(key), before)
	l.check(err == nil && string(v.Value) == "kept", "before the gap it held %q, %v", v.Value, err)
	_, err = c.GetAt(ctx, []byte(key), inside)
	l.refused(err, client.ErrTooOld)
}

func TestNothingGoesByTheStateAtATimeInAGap(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		l.starve(dead.Voters[2])
		inGap := l.put(c, key, "lost")
		l.stop(l.machinesOf(dead.Voters[:2])...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		_, err := c.Txn(ctx, client.Txn{If: []client.Condition{client.Unchanged(dead.Span, inGap)}, Then: []client.Write{client.Put([]byte(key), nil)}})
		l.refused(err, client.ErrTooOld)
		_, err = c.WithTag("bad").Put(ctx, []byte(key), []byte("bad"))
		l.must(err)
		_, err = c.DiffSummary(ctx, everything, inGap, 0)
		l.refused(err, client.ErrTooOld)

		plan := client.RewindPlan{Spans: everything, To: inGap}
		_, err = c.Preview(ctx, plan)
		l.refused(err, client.ErrTooOld)
		_, err = c.Rewind(ctx, plan)
		l.check(errors.Is(err, client.ErrRewindFailed) && strings.Contains(err.Error(), "may lack writes"), "the rewind gave %v", err)
		l.expect(c, key, "bad")

		plan.Filter.Tags = []string{"bad"}
		_, err = c.Preview(ctx, plan)
		l.must(err)
		l.rewind(c, plan)
		l.expect(c, key, key)
	})
}

func TestDamagedBackupDestroysNoSurvivor(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		l.driver.Sleep(time.Second)
		l.stop(l.machines[2])
		l.put(c, "a", "newer")
		_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		l.stop(l.machines...)
		l.start(l.machines[2])
		for _, name := range l.backups.Names() {
			if data := l.backups.Swap(name, nil); !strings.Contains(string(data), "newer") {
				l.backups.Swap(name, data)
			}
		}
		_, err = c.Recover(ctx, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})
		l.check(errors.Is(err, client.ErrUnknownOutcome) && strings.Contains(err.Error(), "is missing"), "the recovery gave %v", err)
		r := l.recover(c, client.RecoverOptions{})
		l.check(r.ID == 1 && r.Meta != nil, "the second try gave %+v", r)
		l.expect(c, "a", "a")
	})
}

// The meta range's survivors miss a change of users and the whole of a rewind, which has reached only some ranges.
func TestRecoveredMetaRangeTakesNothingBack(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(9, client.Settings{}, alphabet()...)
		good := l.put(c, "0", "v")
		for _, key := range alphabet() {
			l.put(c, key, "bad")
		}
		err := c.AddUser(ctx, client.User{Name: "revoked"}, client.NewToken())
		l.must(err)
		l.driver.Sleep(time.Second)
		leader := l.machines[0].node.Router().Directory().Meta().Leader
		lost, resolves := []uint32{leader, leader%5 + 1, (leader+2)%5 + 1}, 0
		l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			if p, _ := message.(*pb.Packet); p != nil && !slices.Contains(lost, p.To) {
				return 0, slices.ContainsFunc(p.Messages, func(m *pb.RangeMessage) bool { return m.Range == pb.MetaRange && len(m.Entries) > 0 })
			}
			req, _ := message.(*pb.Request)
			if req.GetResolve() != nil {
				resolves++
			}
			return 0, req.GetResolve() != nil && to != l.machines[6].address
		}
		l.driver.Sleep(3 * time.Second)
		l.must(c.DropUser(ctx, "revoked"))
		job, err := l.client(l.machines[leader-1]).StartRewind(ctx, client.RewindPlan{Spans: everything, To: good})
		l.must(err)
		l.asSoonAs(func() bool { return resolves > 0 })
		l.driver.Sleep(5 * time.Millisecond)
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil

		r := l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.check(slices.Equal(r.FoundRewinds, []uint64{job.ID}), "the recovery is %+v", r)
		for _, key := range alphabet() {
			if !slices.ContainsFunc(r.Ranges, func(rg client.RecoveredRange) bool { return string(rg.Span.Start) == key }) {
				l.expect(c, key, key)
			}
		}
		users, err := c.Users(ctx)
		l.check(err == nil && len(users) == 0, "the users are %v, %v", users, err)
		_, err = c.StartRewind(ctx, client.RewindPlan{Undo: job.ID})
		l.refused(err, client.ErrConflict)
		good = l.put(c, "0", "v") // after the gaps
		l.put(c, "0", "bad")
		next := l.rewind(c, client.RewindPlan{Spans: everything, To: good})
		l.check(next.ID > job.ID, "the next rewind has the id %d", next.ID)
	})
}

func TestLateStepOfAnEarlierRecoveryDoesNothing(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		l.stop(l.machinesOf(dead.Voters)...)
		var late *pb.Request
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			held := slices.ContainsFunc(req.GetRecoveryStep().GetRebuild().GetParts(), func(p *pb.Rebuild_Part) bool { return string(p.Range.Span.Start) == key })
			if held && late == nil {
				late = req.CloneVT()
			}
			return 0, held
		}
		first := l.machines[1]
		first.node.Handle(&pb.Request{Op: &pb.Request_Recover{Recover: &pb.Recover{Lost: dead.Voters, AllowEmpty: true}}}, func(*pb.Response) {})
		l.asSoonAs(func() bool { return late != nil })
		l.stop(first)
		l.start(first)
		l.network.Divert = nil
		l.add(3, l.machines[0].address) // so that the next recovery chooses other nodes
		l.driver.Sleep(3 * time.Second)
		l.recover(l.client(l.machines[9]), client.RecoverOptions{AllowEmpty: true})
		l.put(c, key, "new")
		l.machines[late.Node-1].node.Handle(late, func(*pb.Response) {})
		l.driver.Sleep(time.Second)
		holders := map[uint64]bool{}
		for _, m := range slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m.node == nil }) {
			m.node.Handle(&pb.Request{Op: &pb.Request_RecoveryStep{RecoveryStep: &pb.RecoveryStep{}}}, func(resp *pb.Response) {
				for _, r := range resp.GetRecoveryStep().GetReplicas() {
					if string(r.Range.Span.GetStart()) == key {
						holders[r.Range.Id] = true
					}
				}
			})
		}
		l.driver.Sleep(time.Second)
		l.check(len(holders) == 1, "the key is in the ranges %v", holders)
		l.expect(c, key, "new")
	})
}

// The rewind has committed, and ends while the survivor still has its fence and its list of keys.
func TestRecoveredRangeFinishesItsRewind(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		before := l.put(c, key+"/gone", "v")
		_, err := c.Txn(ctx, client.Txn{Tag: "purge", Then: []client.Write{client.DeleteSpan(client.Prefix([]byte(key + "/")))}})
		l.must(err)
		plan := client.RewindPlan{To: before}
		for _, k := range alphabet() {
			l.put(c, k, "bad")
			plan.Spans = append(plan.Spans, client.Key([]byte(k)))
		}
		var committed bool
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			committed = committed || req.GetResolve().GetOutcome().GetAt() != 0
			return 0, committed && req.GetResolve() != nil
		}
		job, err := l.client(l.machines[0]).StartRewind(ctx, plan)
		l.must(err)
		l.asSoonAs(func() bool { return committed })
		l.abandon(c, l.machines, dead.Voters[:2])
		l.network.Divert = nil
		job, err = c.WaitRewind(ctx, job.ID, nil)
		l.refused(err, client.ErrUnknownOutcome) // nobody knows yet what the survivor has
		l.check(job.Phase == client.Done && job.Committed(), "the rewind is %+v", job)
		l.recover(c, client.RecoverOptions{})
		l.expect(c, key, key)
		l.rewind(c, client.RewindPlan{Spans: everything, To: before, OnlyTag: "purge"}) // which needs the record of the span delete
		l.expect(c, key+"/gone", "v")
	})
}

// Only the lost nodes had the rewind's list of keys. If it went on, it would commit without them.
func TestRecoveryCancelsARewindThatWasStaged(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		plan := client.RewindPlan{To: l.put(c, "0", "v")}
		for _, k := range alphabet() {
			l.put(c, k, "bad")
			plan.Spans = append(plan.Spans, client.Key([]byte(k)))
		}
		l.driver.Sleep(time.Second)
		l.starve(dead.Voters[2])
		starve, fencing := l.network.Divert, false
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			fencing = fencing || req.GetPrepare() != nil
			return starve(from, to, message)
		}
		job, err := l.client(l.machines[0]).StartRewind(ctx, plan)
		l.must(err)
		for !fencing {
			l.driver.Sleep(10 * time.Microsecond)
		}
		l.network.Divert = nil
		r := l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.check(slices.Equal(r.CancelledRewinds, []uint64{job.ID}), "the recovery is %+v", r)
		l.expect(c, key, "bad")
		l.expect(c, "a", "bad")
	})
}

// The first try commits, and its answer is lost. So is its write to the anchor, by which a retry would know it.
func TestRetryAcrossAGapIsNotAppliedAgain(t *testing.T) {
	t.Run("plain", func(t *testing.T) { retryAcrossAGap(t, "") })
	t.Run("with an idempotency key", func(t *testing.T) { retryAcrossAGap(t, "once") })
}

func retryAcrossAGap(t *testing.T, idempotencyKey string) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		ranges := l.ranges(c)
		other := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			return string(r.Span.Start) > key && !slices.ContainsFunc(r.Voters, func(id uint32) bool { return slices.Contains(dead.Voters, id) })
		})].Span.Start
		l.put(c, string(other), "0")
		l.starve(dead.Voters[2])
		starve, answered := l.network.Divert, false
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if resp, _ := message.(*pb.Response); len(resp.GetTxn().GetSums()) == 2 {
				answered = true
				return 0, true
			}
			return starve(from, to, message)
		}
		var outcome error
		call := sched.NewGroup(l.driver)
		call.Go(func() {
			patient, cancel := l.driver.WithTimeout(ctx, time.Minute)
			defer cancel()
			_, outcome = c.Txn(patient, client.Txn{IdempotencyKey: idempotencyKey, Then: []client.Write{client.Add([]byte(key+"/n"), 1), client.Add(other, 1)}})
		})
		l.asSoonAs(func() bool { return answered })
		l.expect(c, string(other), "1")
		l.network.Divert = nil
		r := l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		call.Wait()
		l.refused(outcome, client.ErrUnknownOutcome)
		l.expect(c, string(other), "1")
		cuts := l.cuts(c, r)
		l.check(len(cuts) == 1 && cuts[0].Kept == 1 && cuts[0].Total == 2, "the cut transactions are %+v", cuts)
	})
}

// No replica of the meta range is left, and the backup is from before the erasure.
func TestRecoveryRevivesNothingErased(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(8, client.Settings{}, alphabet()...)
		_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
		l.must(err)
		_, err = c.Erase(ctx, []client.Span{{Start: []byte("a"), End: []byte("y")}}, "asked")
		l.must(err)
		r := l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2, 3, 4, 5}, Backup: backupURL})
		l.check(r.Meta.Source == client.FromBackup && slices.ContainsFunc(r.Ranges, func(rg client.RecoveredRange) bool { return rg.Source == client.FromBackup }), "the recovery is %+v", r)
		l.must(c.ConfirmBackups(ctx))
		second, err := c.Erase(ctx, []client.Span{client.Prefix([]byte("y"))}, "asked")
		l.check(err == nil && second.ID == 2, "the next erasure is %+v, %v", second, err)
		hasOnlyZ := func(c *client.Client) {
			for _, key := range alphabet()[:25] {
				_, err := c.Get(ctx, []byte(key))
				l.refused(err, client.ErrErased)
			}
			l.expect(c, "z", "z")
		}
		hasOnlyZ(c)
		l.stop(l.machines...)
		heir := l.client(l.add(3)...)
		_, err = heir.Restore(ctx, backupURL, client.RestoreOptions{})
		l.must(err)
		hasOnlyZ(heir)
	})
}
