package node_test

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// missedByTheSurvivor makes some changes while the third node of three is down, and then leaves only that one running.
func (l *lab) missedByTheSurvivor(change func()) {
	l.driver.Sleep(2 * time.Second)
	l.stop(l.machines[2])
	l.driver.Sleep(5 * time.Second)
	change()
	l.stop(l.machines...)
	l.start(l.machines[2])
}

func (l *lab) backUp(c *client.Client) {
	l.t.Helper()
	_, err := c.Backup(ctx, backupURL, client.BackupOptions{})
	l.must(err)
}

// addRecords adds a pin, a freeze and a user of one name.
func (l *lab) addRecords(c *client.Client, name string) {
	l.t.Helper()
	spans := []client.Span{client.Prefix([]byte(name))}
	_, err := c.Pin(ctx, name, spans, l.put(c, name, "v"), time.Hour)
	l.must(err)
	_, err = c.Freeze(ctx, name, spans, client.Filter{}, time.Hour)
	l.must(err)
	l.must(c.AddUser(ctx, client.User{Name: name}, client.NewToken()))
}

func TestRecoveryTakesEveryKindOfRecordFromANewerBackup(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{Retention: time.Hour}, "a")
		l.addRecords(c, "old")
		var job client.Rewind
		l.missedByTheSurvivor(func() {
			l.must(c.Unpin(ctx, "old"))
			l.must(c.Unfreeze(ctx, "old"))
			l.must(c.DropUser(ctx, "old"))
			l.addRecords(c, "new")
			_, err := c.Configure(ctx, client.Settings{Retention: 48 * time.Hour})
			l.must(err)
			job = l.rewind(c, client.RewindPlan{Spans: []client.Span{client.Key([]byte("a"))}, To: l.put(c, "a", "bad") - 1})
			_, err = c.Erase(ctx, []client.Span{client.Prefix([]byte("tenant/"))}, "asked")
			l.refused(err, client.ErrUnknownOutcome) // it waits for the third node
			l.backUp(c)
		})
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})

		policy, err := c.Policy(ctx)
		l.check(err == nil && policy.Retention == 48*time.Hour, "the settings are %+v, %v", policy.Settings, err)
		l.check(len(policy.Pins) == 1 && policy.Pins[0].Name == "new", "the pins are %+v", policy.Pins)
		freezes, err := c.Freezes(ctx)
		l.check(err == nil && len(freezes) == 1 && freezes[0].Name == "new", "the freezes are %+v, %v", freezes, err)
		users, err := c.Users(ctx)
		l.check(err == nil && len(users) == 1 && users[0].Name == "new", "the users are %+v, %v", users, err)
		found, err := c.GetRewind(ctx, job.ID)
		l.check(err == nil && found.At == job.At, "the rewind is %+v, %v", found, err)
		_, err = c.Put(ctx, []byte("tenant/1"), nil)
		l.refused(err, client.ErrErased)
		erasures, err := c.Erasures(ctx)
		l.check(err == nil && len(erasures) == 1 && erasures[0].Reason == "asked", "the erasures are %+v, %v", erasures, err)
	})
}

func TestRecoveryKeepsUsersOutUntilTheyAreConfirmed(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		l.must(c.AddUser(ctx, client.User{Name: "leaver"}, client.NewToken()))
		l.missedByTheSurvivor(func() { l.must(c.DropUser(ctx, "leaver")) })
		grants := func() bool {
			grants, _ := l.machines[2].node.UsersStanding()
			return grants
		}
		watch, granted, over := sched.NewGroup(l.driver), false, false
		watch.Go(func() {
			for !over && !granted && sched.Sleep(ctx, l.driver, time.Millisecond) {
				granted = grants()
			}
		})
		// A first try gets no further than giving the nodes up.
		lost := &pb.Control_Meet{Nodes: []*pb.Node{{Id: 1, State: pb.Node_LOST}, {Id: 2, State: pb.Node_LOST}}}
		claim := &pb.RecoveryStep{Claim: true, Meet: lost, Build: pb.Version5}
		l.machines[2].node.Handle(&pb.Request{Op: &pb.Request_RecoveryStep{RecoveryStep: claim}}, func(*pb.Response) {})
		l.driver.Sleep(5 * time.Second)
		r := l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		_, err := c.Configure(ctx, client.Settings{Retention: time.Hour})
		l.must(err)
		l.driver.Sleep(5 * time.Second)
		over = true
		watch.Wait()
		l.check(r.SuspendedUsers && !granted, "the node went by its old users, and the recovery is %+v", r)
		l.must(c.ConfirmUsers(ctx))
		l.check(grants(), "the users are still suspended")
	})
}

func TestErasureWaitsForTheBackupsThatARecoveryMayHaveForgotten(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		l.refused(c.ConfirmBackups(ctx, backupURL), client.ErrNotFound)
		l.missedByTheSurvivor(func() { l.backUp(c) })
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		spans := []client.Span{client.Key([]byte("a"))}
		_, err := c.Erase(ctx, spans, "asked")
		l.check(err != nil && strings.Contains(err.Error(), "ebb ranges confirm backups"), "the erasure gave %v", err)
		l.must(c.ConfirmBackups(ctx, backupURL))
		_, err = c.Erase(ctx, spans, "asked")
		l.must(err)

		l.stop(l.machines...)
		heir := l.client(l.add(3)...)
		_, err = heir.Restore(ctx, backupURL, client.RestoreOptions{})
		l.must(err)
		_, err = heir.Get(ctx, []byte("a"))
		l.refused(err, client.ErrErased)
	})
}

func TestRecoveredMetaRangeTakesFreezesFromTheRanges(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		_, err := c.Freeze(ctx, "released", everything, client.Filter{}, time.Hour)
		l.must(err)
		lost := l.starveMeta()
		l.must(c.Unfreeze(ctx, "released"))
		_, err = c.Freeze(ctx, "added", everything, client.Filter{}, time.Hour)
		l.must(err)
		l.driver.Sleep(time.Second)
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		r, err := c.Recover(ctx, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.must(err)
		freezes, err := c.Freezes(ctx)
		l.check(err == nil && len(freezes) == 1 && freezes[0].Name == "added", "the freezes are %+v, %v", freezes, err)
		rebuilt := r.Ranges[slices.IndexFunc(r.Ranges, func(r client.RecoveredRange) bool { return r.Source == client.FromSurvivor })]
		_, err = c.Put(ctx, append(rebuilt.Span.Start, '0'), nil)
		l.refused(err, client.ErrFrozen)
		l.must(c.Unfreeze(ctx, "added"))
		l.put(c, string(rebuilt.Span.Start)+"0", "v")
	})
}

func TestRecoveryFindsARewindThatItsRangeHasForgotten(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _, _ := l.atRest()
		lost := l.starveMeta()
		key := l.soundRanges(c, lost)[0]
		var ids []uint64
		plan := client.FixPlan{Spans: []client.Span{client.Key([]byte(key))}, Filter: client.Filter{Untagged: true}, Revert: new(client.Revert), NoCounters: true}
		plan.To = l.put(c, key, "bad") - 1
		fix, err := c.Fixes().Run(ctx, plan)
		l.must(err)
		ids = append(ids, fix.ID)
		for range 20 {
			ids = append(ids, l.rewind(c, client.RewindPlan{Spans: []client.Span{client.Key([]byte(key))}, To: l.put(c, key, "bad") - 1}).ID)
		}
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		r := l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.check(slices.Equal(r.FoundRewinds, ids), "of the rewinds %v, the recovery found %v", ids, r.FoundRewinds)
		first, err := c.GetRewind(ctx, ids[0])
		l.check(err == nil && first.Committed(), "the first is %+v, %v", first, err)
	})
}

// They may be more than a request can hold.
func TestRecoverySendsNoBackedUpRecordsInARequest(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(8, client.Settings{}, "a")
		const reason = "only its record says this"
		job := l.rewind(c, client.RewindPlan{Spans: everything, To: l.put(c, "a", "bad") - 1, Reason: reason})
		l.backUp(c)
		l.stop(l.machines[:5]...)
		var sent []string
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetRecoveryStep().GetRebuildMeta() != nil {
				sent = append(sent, req.String())
			}
			return 0, false
		}
		l.recover(l.client(l.machines[7]), client.RecoverOptions{Lost: []uint32{1, 2, 3, 4, 5}, Backup: backupURL})
		l.check(len(sent) == 1 && !strings.Contains(sent[0], reason), "the requests were %v", sent)
		job, err := c.GetRewind(ctx, job.ID)
		l.check(err == nil && job.Reason == reason, "the rewind is %+v, %v", job, err)
	})
}

// The survivor's horizon is from long before the history that the ranges get from the backup.
func TestBackupFollowsARecoveryFromAnOldSurvivor(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{Retention: 5 * time.Second}, "a")
		l.missedByTheSurvivor(func() {
			l.driver.Sleep(5 * time.Minute)
			l.backUp(c)
		})
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})
		l.backUp(c)
	})
}

func TestGapRefusesALiveRestoreOnlyOfItsOwnKeys(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		other := l.soundRanges(c, dead.Voters)[0]
		r := l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.put(c, other, "bad")
		l.backUp(c)
		restore := func(key string) error {
			_, err := c.Fixes().Run(ctx, client.FixPlan{Spans: []client.Span{client.Key([]byte(key))}, Restore: &client.Restoration{URL: backupURL, At: r.At - 1}})
			return err
		}
		l.refused(restore(key), client.ErrConflict)
		l.must(restore(other))
		l.expect(c, other, other)
	})
}

func TestNoBackupExpiresByAScheduleThatARecoveryBroughtBack(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		schedule := func(keep time.Duration) {
			_, err := c.StartBackups(ctx, backupURL, client.BackupSchedule{Every: 5 * time.Second, FullEvery: 10 * time.Second, Keep: keep})
			l.must(err)
		}
		oldest := func() client.BackupChain {
			found, err := c.ListBackups(ctx, backupURL)
			l.must(err)
			return found.Chains[0]
		}
		schedule(20 * time.Second)
		var kept client.BackupChain
		l.missedByTheSurvivor(func() {
			schedule(time.Hour)
			l.driver.Sleep(time.Minute)
			kept = oldest()
		})
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		l.driver.Sleep(2 * time.Minute)
		l.check(oldest().To == kept.To, "the oldest chain was %+v, and is %+v", kept, oldest())
		l.must(c.ConfirmBackups(ctx))
		l.driver.Sleep(time.Minute)
		l.check(oldest().To > kept.To, "nothing expires after the confirmation")
	})
}

func TestRecoverySuspendsAUserThatOnlyTheBackupHas(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		l.missedByTheSurvivor(func() {
			l.must(c.AddUser(ctx, client.User{Name: "leaver"}, client.NewToken()))
			l.backUp(c)
			l.must(c.DropUser(ctx, "leaver"))
		})
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})
		grants, _ := l.machines[2].node.UsersStanding()
		l.check(!grants, "the node goes by the backup's users")
	})
}

// The survivor has logged the freeze, and never hears that it is committed.
func TestRecoveryTakesAFreezeFromASurvivorsTail(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		l.must(c.SetNodeState(ctx, 3, client.Draining))
		l.driver.Sleep(5 * time.Second)
		logged := false
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			p, _ := message.(*pb.Packet)
			if p.GetTo() != 3 || p.Round != nil {
				return 0, false
			}
			drop := logged || slices.ContainsFunc(p.Messages, func(m *pb.RangeMessage) bool { return m.Range == pb.MetaRange && len(m.Entries) > 0 })
			logged = logged || !drop && strings.Contains(p.String(), "only-logged")
			return 0, drop
		}
		_, err := l.client(l.machines[0]).Freeze(ctx, "only-logged", []client.Span{client.Key([]byte("a"))}, client.Filter{}, time.Hour)
		l.must(err)
		l.stop(l.machines[:2]...)
		l.network.Divert = nil
		_, err = c.Recover(ctx, client.RecoverOptions{Lost: []uint32{1, 2}})
		l.must(err)
		_, err = c.Put(ctx, []byte("a"), nil)
		l.refused(err, client.ErrFrozen)
	})
}

// forgetAnErasure has a recovery lose an erasure that the backups list, and then writes to its keys.
func (l *lab) forgetAnErasure() (*client.Client, []client.Span) {
	_, c := l.cluster(3, client.Settings{}, "a")
	spans := []client.Span{client.Prefix([]byte("tenant/"))}
	l.missedByTheSurvivor(func() {
		_, err := c.Erase(ctx, spans, "asked")
		l.refused(err, client.ErrUnknownOutcome) // it waits for the third node
		l.backUp(c)
	})
	l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
	l.put(c, "tenant/1", "paid")
	return c, spans
}

func TestConfirmationErasesNothingUnasked(t *testing.T) {
	inLab(t, func(l *lab) {
		c, spans := l.forgetAnErasure()
		_, backedUp := c.Backup(ctx, backupURL, client.BackupOptions{})
		confirmed := c.ConfirmBackups(ctx, backupURL)
		l.expect(c, "tenant/1", "paid")
		for _, err := range []error{backedUp, confirmed} {
			l.check(err != nil && strings.Contains(err.Error(), `"tenant/"`), "the destination gave %v", err)
		}
		_, err := c.Erase(ctx, spans, "asked")
		l.refused(err, client.ErrUnknownOutcome) // it waits for the confirmation
		l.must(c.ConfirmBackups(ctx, backupURL))
		l.backUp(c)
	})
}

func TestSecondRecoveryErasesNothingThatTheFirstReopened(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _ := l.forgetAnErasure()
		joined := l.add(2, l.machines[2].address)
		l.driver.Sleep(time.Minute)
		lost := []uint32{joined[0].node.Router().Self(), joined[1].node.Router().Self()}
		r := l.recover(c, client.RecoverOptions{Lost: lost, Backup: backupURL})
		l.check(r.Meta != nil, "the recovery is %+v", r)
		l.expect(c, "tenant/1", "paid")
	})
}

func TestSecondRecoveryWithoutAMetaSurvivorErasesNothingEither(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _ := l.forgetAnErasure()
		for _, key := range alphabet() {
			l.must(c.Split(ctx, []byte(key+"0")))
		}
		l.add(6, l.machines[2].address)
		l.driver.Sleep(2 * time.Minute)
		lost := l.machines[2].node.Router().Directory().Meta().Range.Voters()
		c = l.loseAmongTheJoined(lost)
		r, err := c.Recover(ctx, client.RecoverOptions{Lost: lost, Backup: backupURL, AllowEmpty: true})
		l.check(err == nil && r.Meta.Source == client.FromBackup, "the recovery gave %+v, %v", r, err)
		erasures, err := c.Erasures(ctx)
		l.check(err == nil && len(erasures) == 0, "the erasures are %+v, %v", erasures, err)
	})
}

// The backup lacks the keys of the erasure, and the cluster serves them.
func TestBackupIsNoSourceForTheKeysOfALostErasure(t *testing.T) {
	inLab(t, func(l *lab) {
		c, spans := l.forgetAnErasure()
		l.add(6, l.machines[2].address)
		l.driver.Sleep(2 * time.Minute)
		opts := client.RecoverOptions{Lost: l.ranges(c)[1].Voters, Backup: backupURL}
		c = l.loseAmongTheJoined(opts.Lost)
		_, err := c.Recover(ctx, opts)
		l.check(errors.Is(err, client.ErrConflict) && strings.Contains(err.Error(), `"tenant/"`), "the recovery gave %v", err)

		opts.AllowEmpty = true
		r, err := c.Recover(ctx, opts)
		l.must(err)
		empty := slices.DeleteFunc(r.Ranges, func(rg client.RecoveredRange) bool { return rg.Source != client.FromNothing })
		l.check(len(empty) == 1 && reflect.DeepEqual(empty[0].Span, spans[0]) && empty[0].Exact == 0, "it left %+v empty", empty)
		l.expect(c, "a", "a")
		l.put(c, "tenant/1", "paid again")
	})
}

// loseAmongTheJoined stops some nodes after forgetAnErasure, and returns a client of the rest.
func (l *lab) loseAmongTheJoined(lost []uint32) *client.Client {
	for _, m := range l.machines[2:] {
		if slices.Contains(lost, m.node.Router().Self()) {
			l.stop(m)
		}
	}
	return l.client(l.machines[2:]...)
}

// Neither the record of the first recovery survives, nor any range with its gap.
func TestSecondRecoveryWithoutATraceOfTheFirstErasesNothing(t *testing.T) {
	inLab(t, func(l *lab) {
		c, _ := l.forgetAnErasure()
		l.add(11, l.machines[2].address)
		l.driver.Sleep(2 * time.Minute)
		lost := slices.Concat(l.machines[2].node.Router().Directory().Meta().Range.Voters(), l.ranges(c)[0].Voters, l.ranges(c)[1].Voters)
		lost = slices.Compact(slices.Sorted(slices.Values(lost)))
		c = l.loseAmongTheJoined(lost)
		r, err := c.Recover(ctx, client.RecoverOptions{Lost: lost, Backup: backupURL, AllowEmpty: true})
		l.check(err == nil && r.Meta.Source == client.FromBackup, "the recovery gave %+v, %v", r, err)
		erasures, err := c.Erasures(ctx)
		l.check(err == nil && len(erasures) == 0, "the erasures are %+v, %v", erasures, err)
	})
}

// A revocation in five nodes could not have done without two of them, but they may have missed a sixth.
func TestRecoverySuspendsUsersIfTwoOfFiveRemain(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(5, client.Settings{}, "a")
		l.must(c.AddUser(ctx, client.User{Name: "leaver"}, client.NewToken()))
		r := l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2, 4}})
		l.check(r.SuspendedUsers, "the recovery is %+v", r)
	})
}

// The service adds its feed at each start.
func TestFeedThatARecoveryLostDoesNotStartAfresh(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a")
		add := func(name string, from client.Timestamp) error {
			_, err := c.AddFeed(ctx, client.FeedSettings{Name: name, Spans: everything, MaxLag: 5 * time.Minute}, from)
			return err
		}
		l.must(add("kept", 0))
		l.missedByTheSurvivor(func() { l.must(add("lost", 0)) })
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		l.must(add("kept", 0))
		l.refused(add("lost", 0), client.ErrConflict)
		l.must(add("lost", l.put(c, "a", "scanned")))
		l.must(add("lost", 0))
		l.driver.Sleep(5 * time.Minute)
		l.must(add("new", 0))
	})
}
