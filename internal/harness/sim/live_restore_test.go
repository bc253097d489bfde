package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Live restores work on keys of their own, which are all erased at the end, since the usual model lacks them.
// live_restore_check_test.go judges what they did.

// scanned is what a scan of the restorable keys gave.
type scanned struct {
	at   client.Timestamp
	rows map[string]string
}

// liveRestore is one restore, through all the calls that it took.
type liveRestore struct {
	plan client.RestorePlan
	of   scanned
	// parts has what each finished part reported.
	parts  []client.RestoredSpans
	result client.RestoredSpans
	err    error
	// mayHaveWritten is false while every call has said that it wrote nothing.
	mayHaveWritten bool
	// racesExpiry says that its chain may expire before it has taken a hold.
	racesExpiry bool
	// after is a timestamp from before its first call, and blamed has the keys for which calls could not finish it, by rewind.
	after  client.Timestamp
	blamed map[uint64]string
}

// restorers restore the moments that they have seen, while others write, rewind, split and erase the same keys.
type restorers struct {
	*tenancy
	keys     []string
	seen     []scanned
	restores []*liveRestore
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
				c.stormOver(r.traffic, faultsBesideErasures(), 8*time.Second, time.Second)
				c.calmVault()
				r.settle()
				r.end()
			})
		})
	}
}

// Patches fail, since the writers never pause. Some keep writing a key that the backups lack.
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
		for _, job := range []*liveRestore{r.newRestore([]client.Span{client.Prefix([]byte("t/0/"))}, false), r.newRestore(tenantKeys, true)} {
			if r.try(context.Background(), c.admin, job); job.err != nil {
				c.fail("scenario", "the restore ended in %v", job.err)
			}
		}
		stopped = true
		writers.Wait()
		r.end()
	})
}

func TestLiveRestoreGoesInPartsOnlyIfToldTo(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job := r.newRestore(tenantKeys, false)
		r.mustWrite(client.DeleteSpan(tenantKeys[0]))
		if r.try(context.Background(), c.admin, job); !errors.Is(job.err, client.ErrNeedsParts) {
			c.fail(liveRestoreRule, "too large a restore ended in %v", job.err)
		}
		r.end()
	})
}

func TestLiveRestoreResumesAfterItsLastPart(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job := r.newRestore(tenantKeys, true)
		ctx, cancel := c.admin.process.WithCancel(context.Background())
		job.plan.Progress = func(p client.RestoredSpans) {
			if p.Parts == 2 {
				cancel()
			}
		}
		r.mustWrite(client.DeleteSpan(tenantKeys[0]))
		if r.try(ctx, c.admin, job); !errors.Is(job.err, client.ErrUnknownOutcome) {
			c.fail("scenario", "the restore ended in %v", job.err)
		}
		r.mustWrite(client.Put([]byte(r.keys[0]), []byte("later")))
		if r.try(context.Background(), c.admin, job); job.err != nil || r.mustScan(client.AsOfNow).rows[r.keys[0]] != "later" {
			c.fail(liveRestoreRule, "resuming ended in %v, or restored the first part again", job.err)
		}
		r.end()
	})
}

// The client has read and compared the keys by the time that they are erased.
func TestLiveRestoreMeetsAnErasure(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, erased := c.newRestorers(), client.Span{Start: []byte("t/0/"), End: []byte("t/0/5")}
		job := r.newRestore(tenantKeys, true)
		job.plan.Progress = func(p client.RestoredSpans) {
			if p.Parts == 0 {
				r.erase(c.admin, erased)
			}
		}
		r.mustWrite(client.Put([]byte(r.keys[0]), []byte("later")))
		if r.try(context.Background(), c.admin, job); job.err != nil || fmt.Sprint(job.result.Erased) != fmt.Sprint([]client.Span{erased}) {
			c.fail(liveRestoreRule, "the restore ended in %v, and names %v as erased", job.err, job.result.Erased)
		}
		r.end()
	})
}

// newRestorers makes some history that only the backups still have, and pins all that follows.
func (c *cluster) newRestorers() *restorers {
	r := &restorers{tenancy: &tenancy{cluster: c}}
	var fill []client.Write
	for i := range 30 {
		r.keys = append(r.keys, fmt.Sprintf("t/%d/%d", i/6, i%6))
		fill = append(fill, client.Put([]byte(r.keys[i]), []byte("0")))
	}
	r.mustWrite(fill...)
	c.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: pick(c.world, 3*time.Second, time.Hour)})
	for range 5 {
		r.write(c.admin)
		r.seen = append(r.seen, r.mustScan(client.AsOfNow))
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
		writes = append(writes, pick(r.world, put, put, client.Delete(key), client.Add(key, 7)))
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

func (r *restorers) newRestore(spans []client.Span, inParts bool) *liveRestore {
	of := pick(r.world, r.seen...)
	job := &liveRestore{plan: client.RestorePlan{URL: backupURL, Spans: spans, At: of.at, InParts: inParts}, of: of, after: slices.Max(r.times), blamed: map[uint64]string{}}
	r.restores = append(r.restores, job)
	return job
}

func (r *restorers) restoreAny(a *actor) {
	w := r.world
	across := []client.Span{{Start: []byte("t/1/1"), End: []byte("t/2/1")}}
	job := r.newRestore(pick(w, tenantKeys, across, []client.Span{r.anyTenant()}, spansOf(points(some(w, r.keys, 1+w.Rand.IntN(10))...))), w.OneIn(2))
	for range 2 {
		ctx, cancel := a.process.WithTimeout(context.Background(), pick(w, w.Between(0, 300*time.Millisecond), 3*time.Second))
		r.try(ctx, a, job)
		if cancel(); job.err == nil || job.plan.Resume == "" || w.OneIn(3) {
			return
		}
	}
}

// try starts a restore, or resumes it.
func (r *restorers) try(ctx context.Context, a *actor, job *liveRestore) {
	plan, hidden := job.plan, slices.Clone(r.hidden)
	plan.Progress = func(p client.RestoredSpans) {
		if len(p.Part) > 0 {
			job.parts = append(job.parts, p)
		}
		if job.plan.Progress != nil {
			job.plan.Progress(p)
		}
	}
	a.sending = nil
	if job.result, job.err = a.client.RestoreSpans(ctx, plan); job.result.ID != "" {
		job.plan.Resume = job.result.ID
	}
	job.mayHaveWritten = job.mayHaveWritten || job.err == nil || errors.Is(job.err, client.ErrUnknownOutcome)
	a.logf(a.address, "restore of %v as of %d: %+v %v", plan.Spans, plan.At, job.result, job.err)
	r.checkAnswer(job, hidden, plan.Resume != "")
}

// end judges the restores, makes one more and takes it back, and erases the keys.
func (r *restorers) end() {
	r.backUp()
	r.stopBackups()
	r.eventually("rewinds to end", r.endJobs)
	r.driver.Sleep(11 * time.Second) // a write of unknown outcome has then landed or expired
	r.mustWrite(client.Put([]byte(r.keys[len(r.keys)-1]), []byte("last")))
	before, job := r.mustScan(client.AsOfNow), r.newRestore(tenantKeys, true)
	r.eventually("a restore", func() error {
		r.try(context.Background(), r.admin, job)
		return job.err
	})
	r.eventually("it to be taken back", func() error {
		_, err := r.rewind(r.admin, client.RewindPlan{Spans: tenantKeys, To: before.at, OnlyTag: job.result.Tag(), NotCounters: tenantKeys})
		return err
	})
	r.checkEqual("taking a restore back", tenantKeys, client.AsOfNow, before)
	r.checkAll()
	r.tenancy.end()
}
