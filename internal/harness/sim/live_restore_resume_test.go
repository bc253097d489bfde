package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// takeBacks are the kinds of rewind that can take a restore back without naming its tag.
var takeBacks = map[string]client.RewindPlan{
	"plain":      {Spans: tenantKeys},
	"one key":    {Spans: []client.Span{client.Key([]byte("t/0/0"))}},
	"tag prefix": {Spans: tenantKeys, Filter: client.Filter{TagPrefixes: []string{pb.RestoreTagPrefix}}, NotCounters: tenantKeys},
}

func TestLiveRestoreIsNotResumedAfterAnyTakeBack(t *testing.T) {
	for name, plan := range takeBacks {
		t.Run(name, func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				r, plan := c.newRestorers(), plan
				job := r.newRestore(tenantKeys, true)
				plan.To = r.damageAll().at
				r.interruptAfter(job, 2)
				takeBack := r.mustRewind(plan)
				if r.try(context.Background(), c.admin, job); !errors.Is(job.err, client.ErrNotResumable) || !errors.Is(job.err, client.ErrConflict) {
					c.fail(liveRestoreRule, "resuming what was taken back ended in %v", job.err)
				}
				r.mustRewind(client.RewindPlan{Undo: takeBack.ID})
				if r.try(context.Background(), c.admin, job); job.err != nil {
					c.fail(liveRestoreRule, "resuming after the undo ended in %v", job.err)
				}
				r.end()
			})
		})
	}
}

func TestLiveRestoreNoticesATakeBackWhileItRuns(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job, damaged := r.newRestore(tenantKeys, true), r.damageAll()
		job.plan.Progress = func(p client.RestoredSpans) {
			if p.Parts == 2 {
				r.mustRewind(client.RewindPlan{Spans: tenantKeys, To: damaged.at})
			}
		}
		if r.try(context.Background(), c.admin, job); !errors.Is(job.err, client.ErrNotResumable) || !errors.Is(job.err, client.ErrUnknownOutcome) {
			c.fail(liveRestoreRule, "a restore that was partly taken back ended in %v", job.err)
		}
		r.end()
	})
}

func TestLiveRestoreCountsPartsThatItDidNotRecord(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job := r.newRestore(tenantKeys, true)
		r.damageAll()
		var want client.RestoredSpans
		r.eventually("a preview", func() (err error) {
			want, err = c.admin.client.PreviewRestore(context.Background(), job.plan)
			return err
		})
		r.interruptAfter(job, 1)
		r.interruptAfter(job, 3)
		counts := func(s client.RestoredSpans) [4]uint64 {
			return [...]uint64{s.Changed, s.Revived, s.Deleted, s.Unchanged}
		}
		for range 2 { // the second call finds it finished
			if r.try(context.Background(), c.admin, job); job.err != nil || counts(job.result) != counts(want) {
				c.fail(liveRestoreRule, "it ended in %v with the counts %v, and the preview had %v", job.err, counts(job.result), counts(want))
			}
		}
		log, err := collect(c.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: "restore finished"}))
		if len(log) != 1 || !strings.Contains(log[0].Details, fmt.Sprintf(" %d changed, %d revived, %d deleted", want.Changed, want.Revived, want.Deleted)) {
			c.fail(liveRestoreRule, "the audit log has %+v, %v, and the preview had %v", log, err, counts(want))
		}
		r.end()
	})
}

// damageAll changes half of the keys and deletes the others.
func (r *restorers) damageAll() scanned {
	var writes []client.Write
	for i, key := range toBytes(r.keys) {
		writes = append(writes, [...]client.Write{client.Put(key, []byte("bad")), client.Delete(key)}[i%2])
	}
	r.mustWrite(writes...)
	return r.mustScan(client.AsOfNow)
}

// interruptAfter ends a call when it has committed a part, and has yet to record that.
func (r *restorers) interruptAfter(job *liveRestore, part int) {
	ctx, cancel := r.admin.process.WithCancel(context.Background())
	defer cancel()
	job.plan.Progress = func(p client.RestoredSpans) {
		if p.Parts == part {
			r.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				req, _ := message.(*pb.Request)
				return 0, req.GetRecordRestore() != nil
			}
			cancel()
		}
	}
	if r.try(ctx, r.admin, job); !errors.Is(job.err, client.ErrUnknownOutcome) {
		r.fail("scenario", "the restore ended in %v", job.err)
	}
	job.plan.Progress, r.network.Divert = nil, nil
}

func (r *restorers) mustRewind(plan client.RewindPlan) (done client.Rewind) {
	r.eventually("a rewind", func() (err error) {
		done, err = r.rewind(r.admin, plan)
		return err
	})
	return done
}

func TestLiveRestoreIsResumedAfterWritesAndAnUnrelatedRewind(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.newRestorers()
		job, damaged, all := r.newRestore(tenantKeys, true), r.damageAll(), toBytes(r.keys)
		r.interruptAfter(job, 2)
		r.mustWrite(client.Put(all[0], []byte("later")), client.Delete(all[1]), client.Add(all[2], 7))
		r.eventually("a bad write", func() error {
			_, err := c.admin.client.WithTag("unrelated").Put(context.Background(), all[len(all)-1], nil)
			return err
		})
		r.mustRewind(client.RewindPlan{Spans: tenantKeys, To: damaged.at, Filter: client.Filter{Tags: []string{"unrelated"}}, NotCounters: tenantKeys})
		if r.try(context.Background(), c.admin, job); job.err != nil {
			c.fail(liveRestoreRule, "resuming ended in %v", job.err)
		}
		r.end()
	})
}
