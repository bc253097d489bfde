package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/storage/object/objecttest"
)

// A disaster is a storm during which the cluster takes backups, followed by a second cluster that is restored from them.
//
// The second cluster's record begins with the commits of the first up to the restored moment. Its clients read that history,
// repair it, undo its rewinds and resend its writes, in a storm of their own. The usual checker then judges their answers,
// so the restored cluster must behave in every way like one that had lived through that history itself.

const backupURL = "file:///backups"

// vault is the storage for backups, which outlives a cluster.
type vault struct {
	objecttest.Memory
	// One call in failOdds fails, and one in stallOdds takes seconds. 0 stands for none.
	failOdds, stallOdds int
	latency             time.Duration
}

var errVault = errors.New("the simulated store has failed")

// openVault returns the storage as one process sees it. A process that is paused in a call finishes it when it wakes.
func (c *cluster) openVault(m *machine, l *incarnation) object.Opener {
	return func(string) (object.Store, error) {
		v, w := c.vault, c.world
		return v.Through(func(ctx context.Context) error {
			delay := w.Between(0, v.latency)
			if v.stallOdds > 0 && w.OneIn(v.stallOdds) {
				c.counts["fault stalled store"]++
				delay = w.Spread(500*time.Millisecond, 20*time.Second)
			}
			if !sched.Sleep(ctx, l.process, delay) {
				return ctx.Err()
			}
			if m.incarnation != l && m.original != l || v.failOdds > 0 && w.OneIn(v.failOdds) {
				c.counts["fault failed store"]++
				return errVault
			}
			return nil
		}), nil
	}
}

// shake draws how badly the storage behaves from now on.
func (c *cluster) shakeVault() {
	v, w := c.vault, c.world
	v.failOdds, v.stallOdds, v.latency = pick(w, 0, 100, 20), pick(w, 0, 0, 400, 100), pick(w, time.Millisecond, time.Millisecond, 20*time.Millisecond)
}

func (c *cluster) calmVault() { c.vault.failOdds, c.vault.stallOdds = 0, 0 }

// copyVault returns what the storage would hold if every node were destroyed at this instant.
func (c *cluster) copyVault() *vault {
	v := new(vault)
	for _, name := range c.vault.Names() {
		data, _ := c.vault.Through(nil).Read(context.Background(), name, 0, 1<<30) // it has just been listed
		v.Swap(name, data)
	}
	return v
}

func (c *cluster) startBackups(s client.BackupSchedule) {
	c.vault = new(vault)
	c.schedule(s)
	c.backUp()
}

func (c *cluster) schedule(s client.BackupSchedule) {
	c.eventually("backups to be scheduled", func() error {
		_, err := c.admin.client.StartBackups(context.Background(), backupURL, s)
		return err
	})
}

// backUp takes a backup, which must have every commit that any client has been told of.
func (c *cluster) backUp() (job client.BackupJob) {
	acknowledged := slices.Max(c.commits)
	c.eventually("a backup", func() (err error) {
		ctx, cancel := c.admin.process.WithTimeout(context.Background(), patience)
		defer cancel()
		job, err = c.admin.client.Backup(ctx, backupURL, client.BackupOptions{})
		return err
	})
	if int64(job.Chain.To) < acknowledged {
		c.fail("backup", "it ends at %d, though a commit at %d was acknowledged before it was asked for", job.Chain.To, acknowledged)
	}
	return job
}

func (c *cluster) stopBackups() {
	c.eventually("backups to stop", func() error {
		if err := c.admin.client.StopBackups(context.Background(), backupURL); !errors.Is(err, client.ErrNotFound) {
			return err
		}
		return nil
	})
}

func (c *cluster) disaster(length, gap time.Duration) {
	w := c.world
	c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: pick(w, 2*time.Second, time.Hour, time.Hour), Keep: pick(w, 0, 3*time.Second)})
	c.shakeVault()
	c.storm(length, gap)
	left := c.copyVault()
	c.calmVault()
	c.settle()
	if c.backUp(); !w.OneIn(3) {
		left = c.copyVault()
	}
	c.stopBackups()

	heir := c.heir(left, pick(w, 3, 3, 4, 5, 6))
	heir.restore(c, heir.anyRestorableMoment(c.commits), w.OneIn(2))
	heir.lookBack()
	heir.storm(length/2, pick(w, gap, length))
	heir.finishAsHeir(c)
}

// heir starts the empty nodes of another cluster, on a network of their own.
func (c *cluster) heir(left *vault, nodes int) *cluster {
	s := c.shape
	s.nodes = nodes
	heir := newCluster(c.world, c.opts, s)
	heir.vault, heir.counts = left, c.counts
	heir.actors = slices.Clone(c.actors) // so that the new ones get other names
	for range nodes {
		heir.addMachine()
	}
	heir.heal()
	heir.admin = heir.newActor()
	heir.driver.Go(heir.attend)
	return heir
}

// anyRestorableMoment verifies the backups, and draws a moment that they claim to hold, or 0 for the latest.
func (c *cluster) anyRestorableMoment(commits []int64) client.Timestamp {
	var found client.Backups
	c.eventually("the backups to be verified", func() (err error) {
		if found, err = c.admin.client.VerifyBackups(context.Background(), backupURL, client.VerifyOptions{}); len(found.Damage) > 0 {
			c.fail("backup", "no file was harmed, but %v", err)
		}
		return err
	})
	chain := pick(c.world, found.Chains...)
	c.counts["backup chains"], c.counts["backup increments"] = len(found.Chains), chain.Increments
	at := client.Timestamp(pick(c.world, commits...) - c.world.Rand.Int64N(2))
	return pick(c.world, 0, min(max(at, chain.From), chain.To), min(max(at, chain.From), chain.To))
}

// restore founds the cluster from the old one's backups, perhaps while its nodes and the storage fail.
func (c *cluster) restore(old *cluster, at client.Timestamp, faulty bool) {
	harm := sched.NewGroup(c.driver)
	if faulty {
		harm.Go(func() {
			c.shakeVault()
			for range 1 + c.world.Rand.IntN(3) {
				c.driver.Sleep(c.world.Spread(5*time.Millisecond, time.Second))
				m := pick(c.world, c.machines...)
				c.counts["fault during a restore"]++
				undo := pick(c.world, c.powerOff, c.powerOff, c.pause, c.isolate)(m)
				if c.driver.Sleep(c.world.Spread(time.Millisecond, 2*time.Second)); undo != nil {
					undo()
				}
			}
			c.calmVault()
		})
	}
	var restored client.Restored
	c.within(2*patience, "the restore", func() (err error) {
		if restored, err = c.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{At: at}); restored.At != 0 {
			return nil // perhaps by an earlier try, whose answer was lost
		}
		return err
	})
	harm.Wait()
	if c.counts["restores"]++; at != 0 && restored.At != at {
		c.fail("restore", "asked for %d, and got %d", at, restored.At)
	}
	c.inherit(old, restored)
	c.learnEndOfRestore()
	c.eventually("the restored freezes to be released", c.releaseFreezes)
	c.eventually("the first write", c.admin.writeEverywhere)
	c.firstWrite = c.commits[len(c.commits)-1]
}

// learnEndOfRestore tells the checker which times must be refused. They must have ended by now.
func (c *cluster) learnEndOfRestore() {
	now := c.witness.clock
	c.eventually("the restored cluster's policy", func() error {
		resp := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: new(pb.GetPolicy)}})
		if !resp.GetPolicy().IsRead() {
			return fmt.Errorf("the answer is %v", resp)
		}
		for _, u := range resp.GetPolicy().Unrestored {
			c.record.RestoreEnded = u.Before
		}
		return nil
	})
	if ended := c.record.RestoreEnded; ended <= c.commits[0] || ended > now {
		c.fail("restore", "it is said to have ended at %d, though it went back to %d and had returned by %d", ended, c.commits[0], now)
	}
}

func (c *cluster) releaseFreezes() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	freezes, err := c.admin.client.Freezes(ctx)
	for _, f := range freezes {
		err = errors.Join(err, c.admin.client.Unfreeze(ctx, f.Name))
	}
	return err
}

// inherit begins the record, and what the clients remember, with what the old cluster had committed by the restored moment.
func (c *cluster) inherit(old *cluster, restored client.Restored) {
	at := int64(restored.At)
	old.witness.testify(old.txns)
	c.witness.clock, c.lastMoment, c.jumped, c.commits = max(c.witness.clock, at), old.lastMoment, old.jumped, []int64{at}
	txns := c.record.Inherit(&old.record, at)
	for _, r := range old.rewinds {
		inherited := &rewind{Rewind: check.Rewind{Call: check.Call{Name: r.Name}}, id: r.id}
		if 0 < r.At && r.At <= at {
			if inherited, c.record.Rewinds = r, append(c.record.Rewinds, &r.Rewind); r.Told != 0 {
				c.committed = append(c.committed, r)
			}
		}
		c.rewinds = append(c.rewinds, inherited)
	}
	for _, commit := range old.commits {
		if int64(restored.From) < commit && commit <= at {
			c.commits = append(c.commits, commit)
		}
	}
	p := &pin{check.Pin{Spans: everything, At: int64(restored.From), Expires: at + (24 * time.Hour).Microseconds()}}
	p.Call = check.Call{Name: meta.RestorePin, Invoked: c.moment(), Returned: c.moment(), Outcome: check.OK}
	c.pins, c.record.Pins = append(c.pins, p), append(c.record.Pins, &p.Pin)
	for _, a := range old.actors {
		for i := 0; a.resender != nil && i < len(a.resender.sent); i++ {
			if sent := a.resender.sent[i]; txns[sent.Txn] != nil {
				c.keyed, c.keyedBy = append(c.keyed, keyedTxn{txns[sent.Txn], sent.request}), a.user
			}
		}
	}
}

// heritage is what only a cluster that takes backups, or was restored from them, has.
type heritage struct {
	vault *vault
	// keyed are the old cluster's transactions with an idempotency key, which one user sent.
	keyed   []keyedTxn
	keyedBy string
}

// lookBack uses the restored history, while the restore's pin holds all of it.
func (c *cluster) lookBack() {
	a, w, held := c.newActor(), c.world, c.pins[0]
	commits, undoable := slices.Clone(c.commits), slices.Clone(c.committed)
	for replica := 1; replica <= 3; replica++ {
		for _, at := range []int64{held.At, commits[0], pick(w, commits...), commits[0] + 1, c.record.RestoreEnded - 1, c.record.RestoreEnded} {
			a.read(&check.Read{Query: check.Scan, Spans: everything, AsOf: at, Pin: &held.Pin}, replica)
		}
	}
	a.read(&check.Read{Query: check.Activity, Spans: everything, Since: held.At, AsOf: commits[0], Pin: &held.Pin}, 0)
	for _, key := range keySpace {
		a.readAsOfNow(&check.Read{Query: check.History, Spans: points(key)})
	}
	a.user = c.keyedBy
	for _, t := range some(w, c.keyed, min(len(c.keyed), 8)) {
		a.sendCopy(t)
	}
	for range 8 {
		r := a.anyRewind()
		if len(undoable) > 0 && w.OneIn(3) {
			r = undoOf(recent(w, undoable))
		} else if r.Undoes == nil {
			r.To, r.Until = max(held.At, pick(w, commits...)-1), 0
			if !r.Given() {
				r = rewindOf(r.Spans, r.To, pick(w, "", "bad"))
			}
		}
		if a.preview(r); w.OneIn(2) && a.rewind(r).Outcome == check.OK {
			c.counts["rewinds of restored history"]++
		}
	}
}

// finishAsHeir ends the run of a restored cluster, and judges its record.
func (c *cluster) finishAsHeir(old *cluster) {
	c.settle()
	c.vault = new(vault) // it must be able to take backups of its own
	c.backUp()
	c.stopBackups()
	c.conclude()
	c.shutDown()
	c.witness.testify(c.txns)
	if err := errors.Join(c.record.Check(), c.checkStampOrder()); err != nil {
		old.fail("restored cluster", "%v", err)
	}
}
