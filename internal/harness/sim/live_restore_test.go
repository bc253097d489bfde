package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Live restores work on keys of their own, which are all erased at the end, since the usual model lacks them.
// live_restore_check_test.go judges what they did.

// addend is the amount of every add.
const addend = 7

// scanned is what a scan of the restorable keys gave.
type scanned struct {
	at   client.Timestamp
	rows map[string]string
}

// liveRestore is one call.
type liveRestore struct {
	plan   client.FixPlan
	of     scanned
	result client.Rewind
	err    error
	// racesExpiry says that its chain may expire.
	racesExpiry bool
}

// restorers restore the moments that they have seen, while others write, rewind, split and erase the same keys.
type restorers struct {
	*tenancy
	keys     []string
	seen     []scanned
	restores map[string]*liveRestore // by reason
	history  map[string][]client.Version
	// jobs has the records by their tags as rewinds, once the traffic has ended.
	jobs map[string]client.Rewind
	// gapsClaimed are the refusals for want of backups between the damage and the window.
	gapsClaimed []error
	switches    switches
	// asked has the spans whose erasure was asked for, and hidden those for which it has returned.
	asked, hidden []client.Span
}

func TestLiveRestoresInAStorm(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := calm(nodes)
			s.splitKeys, s.settings.RepairAfter = []string{"e", "t/1/3", "t/3/"}, 3*time.Second
			play(t, s, func(c *cluster) {
				r := c.newRestorers()
				c.announcesReverts = true
				c.shakeVault()
				c.stormOver(r.traffic, append(faultsBesideErasures(), fixFaults()[len(fixFaults())-3:]...), 8*time.Second, time.Second)
				c.calmVault()
				r.settle()
				r.end()
			})
		})
	}
}

// The writers never pause. Some keep writing a key that the backups lack.
func TestLiveRestoreIsNotStarved(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, writers, stopped := c.newRestorers(), sched.NewGroup(c.driver), false
		const fresh = "t/0/new"
		r.keys = append(r.keys, fresh)
		for i := range 4 {
			a := c.newActor()
			writers.Go(func() {
				for !stopped {
					if i%2 == 0 {
						r.write(a)
					} else {
						_, _ = a.client.Put(context.Background(), []byte(fresh), []byte("1"))
					}
				}
			})
		}
		for _, job := range []*liveRestore{r.newRestore([]client.Span{client.Prefix([]byte("t/0/"))}), r.newRestore(tenantKeys), r.keepingLater(r.newRestore(tenantKeys))} {
			if r.try(context.Background(), c.admin, job); job.err != nil {
				c.fail("scenario", "the restore ended in %v", job.err)
			}
		}
		stopped = true
		writers.Wait()
		r.end()
	})
}

// The ranges have forgotten the deletions, and so has the latest chain of backups.
func TestLiveRestoreKeepsWhatCameAfterTheDamage(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, ctx := c.newRestorers(), context.Background()
		c.eventually("the pin to go", func() error { return c.admin.client.Unpin(ctx, "all") })
		var fill []client.Write
		for _, key := range toBytes(r.keys) {
			fill = append(fill, client.Put(key, []byte("good")))
		}
		r.mustWrite(fill...)
		r.seen = []scanned{r.mustScan(client.AsOfNow)}
		job := r.newRestore(tenantKeys)
		r.mustWrite(client.DeleteSpan(tenantKeys[0]))
		job.plan.Restore.Until = r.mustScan(client.AsOfNow).at
		for tenant := range 4 { // the last is still in the window
			key := func(n int) []byte { return fmt.Appendf(nil, "t/%d/%d", tenant, n) }
			r.mustWrite(client.Put(key(0), []byte("later")), client.Put(key(1), []byte("later")))
			r.mustWrite(client.Delete(key(1)), client.DeleteSpan(client.Span{Start: key(2), End: key(4)}))
			if tenant < 3 {
				c.driver.Sleep(4 * c.settings.Retention)
				c.eventually("a full backup", func() error { return c.backUpInFull(0) })
			}
		}
		if r.try(ctx, c.admin, job); job.err != nil || job.result.Fix.Account.Kept != 16 || job.result.To == job.plan.Restore.Until {
			c.fail(liveRestoreRule, "it ended in %v, as %+v", job.err, job.result.Fix)
		}
		got := r.mustScan(client.AsOfNow).rows
		for i, key := range r.keys {
			if want := map[int]string{0: "later", 4: "good", 5: "good"}[i%6]; i < 24 && got[key] != want || i >= 24 && got[key] != "good" {
				c.fail(liveRestoreRule, "%s is %q", key, got[key])
			}
		}
		r.stopBackups()
		r.tenancy.end()
	})
}

// A preview goes on without its pin, whose refusal would have shown that the damage ended before the window.
func TestPreviewOfAnOldRestoreNeedsNoPin(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		c.driver.Sleep(2 * time.Second)
		job := r.newRestore(tenantKeys)
		job.plan.Restore.Until = job.of.at
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, strings.HasPrefix(req.GetPutPin().GetPin().GetName(), keys.PreviewPin)
		}
		if err := r.preview(job); err != nil {
			c.fail(liveRestoreRule, "the preview ended in %v", err)
		}
		c.network.Divert = nil
		r.stopBackups()
		r.tenancy.end()
	})
}

// The restore has read the keys by the time that they are erased. The piece with their values arrives only afterwards.
func TestLiveRestoreMeetsAnErasure(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, erased, erasing := c.newRestorers(), client.Span{Start: []byte("t/0/"), End: []byte("t/0/5")}, sched.NewGroup(c.driver)
		r.damageAll()
		until, met := time.Duration(0), false
		c.network.Lag = func(req *pb.Request) time.Duration {
			if req.GetStage().GetFix().GetCount() == 0 || !keys.Has(req.GetStage().Spans, []byte("t/0/0")) {
				return 0
			} else if until == 0 {
				until = c.world.Now() + 900*time.Millisecond
				erasing.Go(func() {
					r.erase(c.newActor(), erased)
					met = len(r.hidden) > 0 && c.world.Now() < until
				})
			}
			return max(until-c.world.Now(), 0)
		}
		// A node stages in the ranges that it leads without the network, unless the restore's work fails to reach it.
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, until == 0 && req.GetFixWork().GetStage() != nil && keys.Has(req.GetFixWork().Spans, []byte("t/0/0"))
		}
		admin := c.admin.client
		c.admin.client = client.Over(c.admin.process, startingAt{c.admin, c.replicasOf("t/0/0")[1]}, client.Options{Endpoints: endpointsIn(c)})
		job := r.newRestore(tenantKeys)
		r.try(context.Background(), c.admin, job)
		c.admin.client, c.network.Lag, c.network.Divert = admin, nil, nil
		if erasing.Wait(); job.err != nil {
			c.fail(liveRestoreRule, "the restore ended in %v", job.err)
		} else if !met {
			c.fail("scenario", "the erasure did not overtake the restore's values")
		}
		r.end()
	})
}

func (r *restorers) damageAll() {
	var writes []client.Write
	for _, key := range toBytes(r.keys) {
		writes = append(writes, client.Put(key, []byte("damaged")))
	}
	r.mustWrite(writes...)
}

// newRestorers makes some history that only the backups still have, and pins all that follows.
func (c *cluster) newRestorers() *restorers {
	r := &restorers{tenancy: &tenancy{cluster: c}, restores: map[string]*liveRestore{}, history: map[string][]client.Version{}}
	var fill []client.Write
	for i := range 30 {
		r.keys = append(r.keys, fmt.Sprintf("t/%d/%d", i/6, i%6))
		fill = append(fill, client.Put([]byte(r.keys[i]), []byte("0")))
	}
	r.mustWrite(fill...)
	c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: pick(c.world, 3*time.Second, time.Hour)})
	for from := r.mustScan(client.AsOfNow).at; len(r.seen) < 5; from = r.seen[len(r.seen)-1].at {
		r.write(c.admin)
		r.seen = append(r.seen, r.mustScan(client.AsOfNow))
		r.readHistory(from, r.seen[len(r.seen)-1].at)
	}
	c.driver.Sleep(5 * time.Second)
	r.times = []client.Timestamp{r.mustScan(client.AsOfNow).at}
	r.pinAll()
	return r
}

func (r *restorers) traffic(until time.Duration) *sched.Group {
	w, clients := r.world, sched.NewGroup(r.driver)
	every := func(pause time.Duration, work func(*actor)) { r.repeat(clients, until, pause, work) }
	for range 2 {
		every(pick(w, 10*time.Millisecond, 100*time.Millisecond), r.write)
		every(100*time.Millisecond, r.restoreAny)
	}
	every(200*time.Millisecond, func(a *actor) {
		if s, err := r.scan(a, client.AsOfNow); err == nil {
			r.seen, r.times = append(r.seen, s), append(r.times, s.at)
		}
	})
	every(600*time.Millisecond, func(a *actor) { _, _ = r.rewind(a, r.anyPlan()) })
	every(time.Second, func(a *actor) { _ = a.split(pick(w, r.keys...)) })
	every(3*time.Second, func(a *actor) { r.erase(a, pick(w, client.Prefix([]byte("t/2/")), client.Key([]byte("t/1/4")))) })
	return clients
}

func (r *restorers) write(a *actor) {
	var writes []client.Write
	for _, key := range toBytes(some(r.world, r.keys, 2)) {
		put := client.Put(key, fmt.Append(nil, r.world.Rand.IntN(1e9)))
		writes = append(writes, pick(r.world, put, put, client.Delete(key), client.Add(key, addend)))
	}
	if r.world.OneIn(20) {
		writes = []client.Write{client.DeleteSpan(r.anyTenant())}
	}
	a.sending = nil
	_, _ = a.client.Txn(context.Background(), client.Txn{Then: writes, Tag: pick(r.world, "right", "wrong")}) // scans show what became of it
}

func (r *restorers) mustWrite(writes ...client.Write) {
	r.admin.sending = nil
	r.eventually("a write", func() error {
		_, err := r.admin.client.Txn(context.Background(), client.Txn{Then: writes})
		return err
	})
}

func (r *restorers) anyTenant() client.Span {
	return client.Prefix([]byte(pick(r.world, r.keys...)[:len("t/0/")]))
}

func (r *restorers) erase(a *actor, span client.Span) {
	r.asked = append(r.asked, span)
	if _, err := a.client.Erase(context.Background(), []client.Span{span}, "asked"); err == nil {
		r.hidden = append(r.hidden, span)
	}
}

func (r *restorers) scan(a *actor, at client.Timestamp) (scanned, error) {
	scan := a.client.Scan(context.Background(), tenantKeys, client.ScanOptions{At: at})
	rows, err := scan.Collect()
	s := scanned{scan.At(), map[string]string{}}
	for _, row := range rows {
		s.rows[string(row.Key)] = string(row.Value)
	}
	return s, err
}

func (r *restorers) mustScan(at client.Timestamp) (s scanned) {
	r.eventually("a scan", func() (err error) {
		s, err = r.scan(r.admin, at)
		return err
	})
	return s
}

func (r *restorers) newRestore(spans []client.Span) *liveRestore {
	of, name := pick(r.world, r.seen...), r.newReason()
	r.restores[name] = &liveRestore{of: of, plan: client.FixPlan{Spans: spans, Restore: &client.Restoration{URL: backupURL, At: of.at}, Reason: name}}
	return r.restores[name]
}

// keepingLater says that the damage ended at some moment since.
func (r *restorers) keepingLater(job *liveRestore) *liveRestore {
	job.plan.Restore.Until = max(job.of.at, pick(r.world, r.seen...).at, pick(r.world, 0, slices.Max(r.times)))
	return job
}

func (r *restorers) restoreAny(a *actor) {
	w := r.world
	across := []client.Span{{Start: []byte("t/1/1"), End: []byte("t/2/1")}}
	job := r.newRestore(pick(w, tenantKeys, across, []client.Span{r.anyTenant()}, spansOf(points(some(w, r.keys, 1+w.Rand.IntN(10))...))))
	if w.OneIn(2) {
		r.keepingLater(job)
	}
	ctx, cancel := a.process.WithTimeout(context.Background(), pick(w, w.Between(0, 300*time.Millisecond), 3*time.Second))
	defer cancel()
	r.try(ctx, a, job)
}

func (r *restorers) preview(job *liveRestore) error {
	p, err := r.admin.client.Fixes().Preview(context.Background(), job.plan)
	if err == nil {
		p.Close()
	}
	return err
}

func (r *restorers) try(ctx context.Context, a *actor, job *liveRestore) {
	plan, hidden := job.plan, keySet(r.hidden)
	if a.sending, job.err = nil, nil; r.world.OneIn(3) {
		var p *client.FixPreview
		if p, job.err = a.client.Fixes().Preview(ctx, plan); job.err == nil {
			defer p.Close()
			plan = p.Plan
			r.checkErasedAreNamed(p, hidden)
		}
	}
	if job.err == nil {
		job.result, job.err = a.client.Fixes().Run(ctx, plan)
	}
	a.logf(a.address, "restore of %v by %+v: %+v %v", plan.Spans, *plan.Restore, job.result, job.err)
	r.checkAnswer(job)
}

// end judges the restores, makes one more and undoes it, and erases the keys.
func (r *restorers) end() {
	r.backUp()
	r.stopBackups()
	r.driver.Sleep(11 * time.Second) // a request of unknown outcome has then landed or expired
	r.eventually("rewinds to end", r.endJobs)
	r.mustWrite(client.Put([]byte(r.keys[len(r.keys)-1]), []byte("last")))
	before, job := r.mustScan(client.AsOfNow), r.newRestore(tenantKeys)
	job.plan.Restore.Until = pick(r.world, 0, before.at) // since when every range has been idle
	if r.try(context.Background(), r.admin, job); job.err != nil {
		r.fail(liveRestoreRule, "the last restore ended in %v", job.err)
	}
	r.eventually("it to be undone", func() error {
		_, err := r.rewind(r.admin, client.RewindPlan{Undo: job.result.ID})
		return err
	})
	r.checkEqual("taking a restore back", tenantKeys, client.AsOfNow, before)
	r.checkAll()
	for _, claim := range r.gapsClaimed {
		r.checkGap(claim)
	}
	r.tenancy.end()
}
