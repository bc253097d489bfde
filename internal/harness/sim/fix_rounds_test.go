package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// erasingDuringFix runs a fix on the leader of "c0", and erases a key while some requests of it are held up.
// The fix must keep its plan, and send no value for the key once the erasure is hidden. The ranges must end with none staged.
func (o *office) erasingDuringFix(plan client.FixPlan, key string, held func(*pb.Request) bool) client.Rewind {
	sent, until, hidden := o.driver.NewSignal(), time.Duration(0), false
	plans := map[uint64]bool{}
	o.network.Lag = func(req *pb.Request) time.Duration {
		if piece := req.GetFixWork().GetStage().GetFix(); piece != nil {
			plans[piece.Plan] = true
		}
		for in := (rows.Fields{Rest: req.GetStage().GetFix().GetVersions()}); len(in.Rest) > 0; {
			if staged, value := in.Bytes(), in.Bytes(); hidden && string(staged) == key && len(value) > 0 {
				o.fail("fix", "a value was staged for %s after its erasure", key)
			}
		}
		if !held(req) {
			return 0
		} else if until == 0 {
			until = o.world.Now() + 900*time.Millisecond
			sent.Notify()
		}
		return max(until-o.world.Now(), 0)
	}
	admin := o.admin.client
	o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
	job := o.startFix(plan)
	if o.admin.client = admin; !sent.Wait(context.Background(), 5*time.Second) {
		o.fail("scenario", "no request was held up")
	}
	o.erased = key
	o.eventually("the erasure", o.erase)
	if hidden = true; o.world.Now() >= until {
		o.fail("scenario", "the erasure came too late")
	}
	if job = o.awaitFix(job.ID); len(plans) > 1 || len(job.Setbacks) > 0 {
		o.fail("fix", "the erasure cost it its plan: %+v", job.Setbacks)
	}
	return job
}

// Each fix must end as one that began after the erasure would, whether it has yet to read the key or has staged it.
func TestErasureTakesOnlyItsOwnPartOfAFix(t *testing.T) {
	damaged, sound := string(encodeSheet(sheet{F: 1})), string(encodeSheet(sheet{}))
	bad := func(key string) client.Write { return putSheet(key, sheet{F: 1}) }
	type story struct {
		plan          client.FixPlan
		erased        string
		fixed, writes uint64
		reason        client.FixReason
		wanted        map[string]string
	}
	for name, tell := range map[string]func(*office) story{
		"a row by itself": func(o *office) story {
			o.commit("bad", bad("g0"))
			o.commit("bad", bad("g1"))
			return story{o.revertOf("bad"), "g0", 1, 1, 0, map[string]string{"g1": sound}}
		},
		"a row that is set": func(o *office) story {
			plan := client.FixPlan{Spans: []client.Span{client.Prefix([]byte("g"))}, Set: &client.Set{Assignments: []string{"F=1"}}}
			return story{plan, "g0", 1, 1, 0, map[string]string{"g1": damaged}}
		},
		"one document of a transaction": func(o *office) story {
			o.commit("bad", bad("c0"), bad("g0"), client.Add([]byte("h0"), 7))
			o.commit("bad", bad("g1"), client.Add([]byte("h0"), 70))
			return story{o.revertOf("bad"), "g0", 1, 2, client.Outside, map[string]string{"c0": damaged, "g1": sound, "h0": "7"}}
		},
		"a balance": func(o *office) story {
			o.commit("bad", bad("g0"), client.Add([]byte("h0"), 7))
			o.commit("bad", bad("g1"))
			return story{o.revertOf("bad"), "h0", 1, 1, client.Outside, map[string]string{"g0": damaged, "g1": sound}}
		},
		"a document that parts a group": func(o *office) story {
			o.commit("bad", bad("c0"), bad("g0"))
			o.commit("bad", putSheet("c0", sheet{F: 1, G: 1}), bad("g1"))
			return story{o.revertOf("bad"), "g0", 1, 2, client.Outside, map[string]string{"c0": damaged, "g1": sound}}
		},
		"one document of a transaction, by its field": func(o *office) story {
			o.commit("bad", bad("c0"), bad("g0"), bad("g1"))
			plan := o.revertOf("bad")
			plan.Revert = &client.Revert{Fields: []string{"F"}}
			return story{plan, "g0", 1, 2, 0, map[string]string{"c0": sound, "g1": sound}}
		},
		"a key of a draft": func(o *office) story {
			now := o.timeNow()
			d := o.draftOf(client.DraftTxn{ReadAt: now, Writes: []client.Write{bad("c0"), bad("g0")}}, client.DraftTxn{ReadAt: now, Writes: []client.Write{bad("g1")}})
			return story{client.FixPlan{Draft: d}, "g0", 1, 1, client.ErasedKey, map[string]string{"c0": sound, "g1": damaged}}
		},
	} {
		for when, held := range map[string]func(*pb.Request) bool{
			"unread": func(req *pb.Request) bool {
				return keys.Has(req.GetFixWork().GetSpans(), []byte("g0")) || req.GetPage().GetFix().GetChanges().GetUnits()
			},
			"staged": func(req *pb.Request) bool {
				q := req.GetPage().GetFix()
				return q.GetChanges() != nil && !q.Changes.All && q.To >= req.GetPage().At-time.Second.Microseconds() && keys.Has(req.GetPage().Spans, []byte("g0"))
			},
		} {
			t.Run(name+"/"+when, func(t *testing.T) {
				playCalmOffice(t, func(o *office) {
					o.commit("good", putSheet("g0", sheet{}), putSheet("g1", sheet{}))
					o.start = o.timeNow()
					s := tell(o)
					o.driver.Sleep(2 * time.Second) // so that only a round lists the changes of the last second
					job := o.erasingDuringFix(s.plan, s.erased, held)
					if o.expect(job, s.fixed, s.reason, s.wanted); job.Fix.Account.Writes() != s.writes {
						o.fail("fix", "it counts %+v", job.Fix.Account)
					}
				})
			})
		}
	}
}

// Many rows change just before the fence, and planning them again takes longer than that allows.
func TestFixTakesChangesInRoundsAndKeepsThoseThatEnded(t *testing.T) {
	const count, mostInARound = 400, 120
	playCalmOffice(t, func(o *office) {
		wanted := map[string]string{}
		putAll := func(s sheet) {
			var writes []client.Write
			for i := range count {
				key := fmt.Sprintf("g0/%03d", i)
				writes, wanted[key] = append(writes, putSheet(key, s)), string(encodeSheet(sheet{F: 1, G: s.G}))
			}
			o.commit("good", writes...)
		}
		putAll(sheet{})
		planned := map[uint64]map[string]bool{}
		o.network.Lag = func(req *pb.Request) time.Duration {
			work := req.GetFixWork()
			if len(work.GetChanged()) == 0 {
				return 0
			} else if planned[work.Stage.Fix.Round] == nil {
				planned[work.Stage.Fix.Round] = map[string]bool{}
			}
			for _, key := range work.Changed {
				planned[work.Stage.Fix.Round][string(key)] = true
			}
			return 60 * time.Millisecond
		}
		plan := client.FixPlan{Spans: []client.Span{client.Prefix([]byte("g0/"))}, Set: &client.Set{Assignments: []string{"F=1"}}}
		job := o.whileFixFences(plan, 400*time.Millisecond, func() { putAll(sheet{G: 2}) })
		o.expect(job, count, 0, wanted)
		total := 0
		for _, round := range planned {
			if total += len(round); len(round) > mostInARound {
				o.fail("fix", "one round held %d keys", len(round))
			}
		}
		if job.Attempt == 1 || total < count {
			o.fail("scenario", "it took %d attempts, and other nodes planned %d keys again", job.Attempt, total)
		} else if total > count+mostInARound {
			o.fail("fix", "%d keys changed, and it planned %d again", count, total)
		}
	})
}

// The restore has staged its keys by the time that five of them are erased. It must count only the rows that it writes.
func TestErasureTakesOnlyItsOwnPartOfALiveRestore(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r, erased, erasing := c.newRestorers(), client.Span{Start: []byte("t/0/"), End: []byte("t/0/5")}, sched.NewGroup(c.driver)
		r.damageAll()
		// The answers to its work are held up. A listing cannot be, since another replica would be asked for it.
		until, asked := time.Duration(0), false
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			asked = asked || req.GetFixWork().GetStage() != nil && keys.Has(req.GetFixWork().Spans, []byte("t/0/0"))
			if resp, _ := message.(*pb.Response); !asked || resp.GetFixResult() == nil {
				return 0, false
			} else if until == 0 {
				until = c.world.Now() + 900*time.Millisecond
				erasing.Go(func() { r.erase(c.newActor(), erased) })
			}
			return max(until-c.world.Now(), 0), false
		}
		admin := c.admin.client
		c.admin.client = client.Over(c.admin.process, startingAt{c.admin, c.replicasOf("t/0/0")[1]}, client.Options{Endpoints: endpointsIn(c)})
		job := r.newRestore(tenantKeys)
		job.plan.Restore.Until = 0
		r.try(context.Background(), c.admin, job)
		c.admin.client = admin
		if erasing.Wait(); job.err != nil || len(job.result.Setbacks) > 0 || job.result.Fix.Account.Writes() != uint64(len(r.keys)-5) {
			c.fail(liveRestoreRule, "the restore ended in %v, with %+v and %+v", job.err, job.result.Fix.Account, job.result.Setbacks)
		}
		r.end()
	})
}
