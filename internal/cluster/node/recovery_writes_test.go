package node_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// loseAWrite has a range's survivor miss whatever write does, and recovers from it.
func (l *lab) loseAWrite(c *client.Client, dead client.Range, write func()) client.Recovery {
	l.starve(dead.Voters[2])
	write()
	l.stop(l.machinesOf(dead.Voters[:2])...)
	l.network.Divert = nil
	return l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
}

// apartFrom returns the first keys of the later ranges that share no node with one.
func (l *lab) apartFrom(c *client.Client, dead client.Range) (starts []string) {
	for _, r := range l.ranges(c) {
		if string(r.Span.Start) > string(dead.Span.Start) && !slices.ContainsFunc(r.Voters, func(id uint32) bool { return slices.Contains(dead.Voters, id) }) {
			starts = append(starts, string(r.Span.Start))
		}
	}
	return starts
}

// resendAcrossALoss sends a transaction with an idempotency key before a recovery and after it, and returns the second error.
// Unless it has a key, it gets an automatic one, whose receipt is under its first write.
func (l *lab) resendAcrossALoss(c *client.Client, dead client.Range, txn client.Txn) error {
	txn.IdempotencyKey = cmp.Or(txn.IdempotencyKey, keys.AutomaticKeyPrefix+"once")
	l.loseAWrite(c, dead, func() {
		_, err := c.Txn(ctx, txn)
		l.must(err)
		l.driver.Sleep(time.Second)
	})
	_, err := c.Txn(ctx, txn)
	return err
}

func TestReceiptDoesNotVouchForALostWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		anchor := []byte(l.apartFrom(c, dead)[0])
		txn := client.Txn{If: []client.Condition{client.Absent(anchor)}, Then: []client.Write{client.Put(anchor, nil)}, Else: []client.Write{client.Put([]byte(key), nil)}}
		l.refused(l.resendAcrossALoss(c, dead, txn), client.ErrUnknownOutcome)
	})
}

// The batch's decision is lost once it has reached only one of two sound ranges.
func TestRecoveryListsTheAbortedPartOfABatch(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		sound := l.apartFrom(c, dead)
		told, untold := []byte(sound[0]), []byte(sound[1])
		r := l.loseAWrite(c, dead, func() {
			starve := l.network.Divert
			l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
				req, _ := message.(*pb.Request)
				_, drop := starve(from, to, message)
				return 0, drop || req.GetDecide() != nil || slices.ContainsFunc(req.GetResolve().GetSpans(), func(s *pb.Span) bool { return string(s.Start) == sound[1] })
			}
			_, err := c.Batch(ctx, []client.Write{client.Put([]byte(key), make([]byte, 100<<10)), client.Put(told, []byte("new")), client.Put(untold, []byte("new"))})
			l.must(err)
			l.driver.Sleep(50 * time.Millisecond)
		})
		l.expect(c, sound[0], "new")
		l.expect(c, sound[1], sound[1])
		cuts := l.cuts(c, r)
		l.check(len(cuts) == 1 && len(cuts[0].Aborted) == 1 && cuts[0].Aborted[0].Contains(untold), "the recovery lists %+v", cuts)
	})
}

func TestResendDoesNotApplyAgainIfItsReceiptWasLost(t *testing.T) {
	for name, padding := range map[string]int{"in a group": 0, "alone": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				c, dead, key := l.atRest()
				other := l.apartFrom(c, dead)[0] + "/n"
				txn := client.Txn{Then: []client.Write{client.Put([]byte(key), make([]byte, padding)), client.Add([]byte(other), 1)}}
				err := l.resendAcrossALoss(c, dead, txn)
				l.expect(c, other, "1")
				l.refused(err, client.ErrUnknownOutcome)

				txn.IdempotencyKey = "another"
				for range 2 {
					_, err = c.Txn(ctx, txn)
					l.must(err)
					l.expect(c, other, "2")
				}
			})
		})
	}
}

func TestResentSpanDeleteDoesNotApplyAgainIfItsReceiptWasLost(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		queue := client.Prefix([]byte(l.apartFrom(c, dead)[0] + "/"))
		l.refused(l.resendAcrossALoss(c, dead, client.Txn{Then: []client.Write{client.Put([]byte(key), nil), client.DeleteSpan(queue)}}), client.ErrUnknownOutcome)
	})
}

func TestResendAppliesIfAllOfItWasLost(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		absent := client.Absent([]byte(l.apartFrom(c, dead)[0] + "/n"))
		l.must(l.resendAcrossALoss(c, dead, client.Txn{If: []client.Condition{absent}, Then: []client.Write{client.Add([]byte(key+"/n"), 1)}}))
		l.expect(c, key+"/n", "1")
	})
}

func TestRestartedLeaderBringsBackNoRefusedWrite(t *testing.T) {
	inLab(t, func(l *lab) { l.must(l.recoverFromADeposedLeader(true)) })
}

// The survivor leads, and loses power soon after its range's last write.
func TestLeaderThatLostPowerKeepsItsLastWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		lost, leader := slices.DeleteFunc(slices.Clone(dead.Voters), func(id uint32) bool { return id == dead.Leader }), l.machines[dead.Leader-1]
		l.put(c, key, "last")
		l.driver.Sleep(50 * time.Millisecond)
		disk := vfs.NewMem()
		_, err := vfs.Clone(leader.disk, disk, "data", "data")
		l.must(err)
		l.stop(l.machinesOf(dead.Voters)...)
		leader.disk = disk
		l.start(leader)
		l.driver.Sleep(5 * time.Second)
		l.trust(c, dead.Leader)
		l.recover(c, client.RecoverOptions{Lost: lost})
		l.expect(c, key, "last")
	})
}

func TestRecoveryFromABackupKeepsAFeedsHistory(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{Retention: 5 * time.Second}, "a")
		at := l.put(c, "a", "old")
		_, err := c.AddFeed(ctx, client.FeedSettings{Name: "slow", Spans: everything, MaxLag: time.Hour}, at)
		l.must(err)
		l.put(c, "a", "new")
		l.driver.Sleep(30 * time.Second)
		_, err = c.GetAt(ctx, []byte("a"), at)
		l.must(err)
		l.missedByTheSurvivor(func() {
			l.backUp(c)
			policy, err := c.Policy(ctx)
			l.check(err == nil && len(policy.Pins) == 1, "the backup has left the pins %+v, %v", policy.Pins, err)
		})
		_, err = c.Recover(ctx, client.RecoverOptions{Lost: []uint32{1, 2}, Backup: backupURL})
		l.must(err)
		_, err = c.GetAt(ctx, []byte("a"), at)
		l.must(err)
	})
}

// The first try's answer is lost, and so is its write to another range than the anchor's. No retry arrives until the recovery has ended.
func TestRetryDoesNotVouchForALostWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		txn := client.Txn{Tag: "late", Then: []client.Write{client.Put([]byte(l.apartFrom(c, dead)[0]), nil), client.Put([]byte(key), nil)}}
		l.starve(dead.Voters[2])
		starve, answered := l.network.Divert, false
		hold := func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetTxn().GetTag() == "late"
		}
		var sender string
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if _, isTry := hold(from, to, message); isTry {
				sender = from
			}
			if resp, _ := message.(*pb.Response); to == sender && resp.GetTxn() != nil {
				answered, l.network.Divert = true, hold
				return 0, true
			}
			return starve(from, to, message)
		}
		var outcome error
		call := sched.NewGroup(l.driver)
		call.Go(func() {
			patient, cancel := l.driver.WithTimeout(ctx, 2*time.Minute)
			defer cancel()
			_, outcome = l.client(l.machines[0]).Txn(patient, txn)
		})
		l.asSoonAs(func() bool { return answered })
		l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2]})
		l.network.Divert = nil
		call.Wait()
		l.expect(c, key, key)
		l.refused(outcome, client.ErrUnknownOutcome)
	})
}
