package sim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// playCalmOffice is playOffice for a cluster whose ranges of "c0" and "g0" have different leaders.
func playCalmOffice(t *testing.T, script func(*office)) {
	playOffice(t, *scriptSeeds, func(*world.World) shape { return calm(3) }, func(o *office) {
		o.eventually("the leaders to be spread", func() error {
			if o.replicasOf("c0")[0] == o.replicasOf("g0")[0] {
				return errors.New("one node leads both")
			}
			return nil
		})
		script(o)
	})
}

func (o *office) commit(tag string, writes ...client.Write) {
	o.must("a write", func(ctx context.Context, c *client.Client) error {
		_, err := c.Txn(ctx, client.Txn{Then: writes, Tag: tag})
		return err
	})
}

func putSheet(key string, s sheet) client.Write { return client.Put([]byte(key), encodeSheet(s)) }

func (o *office) startFix(plan client.FixPlan) (job client.Rewind) {
	plan.Token = client.NewToken()
	o.must("a fix to start", func(ctx context.Context, c *client.Client) (err error) {
		job, err = c.Fixes().Start(ctx, plan)
		return err
	})
	return job
}

func (o *office) awaitFix(id uint64) (job client.Rewind) {
	o.must("a fix to end", func(ctx context.Context, c *client.Client) (err error) {
		if job, err = c.GetRewind(ctx, id); err == nil && !job.Ended() {
			err = errors.New("it has not")
		}
		return err
	})
	return job
}

// startingAt is an actor's network, on which one node gets every request to start a job.
type startingAt struct {
	*actor
	node *machine
}

func (s startingAt) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if req.GetStartRewind() != nil {
		address = s.node.address
	}
	s.actor.Send(address, req, done)
}

// beforeFixCommits runs a fix on the leader of "c0". It calls f once that has staged everything, and before it has fenced another node's keys.
func (o *office) beforeFixCommits(plan client.FixPlan, f func()) client.Rewind {
	job := o.whileFixFences(plan, 400*time.Millisecond, f)
	if job.Attempt != 1 {
		o.fail("scenario", "the fix did not meet the change inside its fence: %+v", job.Setbacks)
	}
	return job
}

// whileFixFences is beforeFixCommits for an f that may cost the fix its attempt.
func (o *office) whileFixFences(plan client.FixPlan, delay time.Duration, f func()) client.Rewind {
	sent, until, lag := o.driver.NewSignal(), time.Duration(0), o.network.Lag
	o.network.Lag = func(req *pb.Request) time.Duration {
		if fences := req.GetPrepare().GetLock().GetFence().GetPlan() != 0; !fences && lag != nil {
			return lag(req)
		} else if !fences {
			return 0
		} else if until == 0 {
			until = o.world.Now() + delay
			sent.Notify()
		}
		return max(until-o.world.Now(), 0) // a second try must not overtake the first
	}
	admin := o.admin.client
	o.admin.client = client.Over(o.admin.process, startingAt{o.admin, o.replicasOf("c0")[0]}, client.Options{Endpoints: endpointsIn(o.cluster)})
	job := o.startFix(plan)
	if o.admin.client = admin; !sent.Wait(context.Background(), 5*time.Second) {
		o.fail("scenario", "the fix fenced nothing on another node")
	}
	f()
	return o.awaitFix(job.ID)
}

func (o *office) expect(job client.Rewind, fixed uint64, reason client.FixReason, wanted map[string]string) {
	a, found := job.Fix.Account, o.scan(nil, false)
	if a.Fixed != fixed || reason != 0 && !slices.Equal(a.Reasons, []client.ReasonCount{{Reason: reason, Count: 1}}) {
		o.fail("fix", "%s has the account %+v", job.Tag(), a)
	}
	for key, value := range wanted {
		if found[key] != value {
			o.fail("fix", "%s holds %q, and not %q", key, found[key], value)
		}
	}
}

// Each of these is seen only in the last round, inside the fence.
func TestFixSeesWhatHappensAsItCommits(t *testing.T) {
	damaged, sound := string(encodeSheet(sheet{F: 1})), string(encodeSheet(sheet{}))
	overcharge := func(o *office) { o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 7)) }
	for name, script := range map[string]func(*office){
		"an add to the balance": func(o *office) {
			overcharge(o)
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", client.Add([]byte("h0"), 100)) })
			o.expect(job, 1, 0, map[string]string{"c0": sound, "h0": "100"})
		},
		"a put of the balance": func(o *office) {
			overcharge(o)
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", client.Put([]byte("h0"), []byte("100"))) })
			o.expect(job, 0, client.Overwritten, map[string]string{"c0": damaged, "h0": "100"})
		},
		"a rewind of the balance alone": func(o *office) {
			overcharge(o)
			job := o.beforeFixCommits(o.revertOf("bad"), func() {
				o.must("a rewind", func(ctx context.Context, c *client.Client) error {
					_, err := c.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Key([]byte("h0"))}, To: o.start})
					return err
				})
			})
			o.expect(job, 0, client.PartlyRewound, map[string]string{"c0": damaged, "h0": "0"})
		},
		"an edit of one document of several": func(o *office) {
			o.commit("good", putSheet("g0", sheet{}))
			o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}))
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", putSheet("g0", sheet{F: 1, G: 2})) })
			o.expect(job, 1, 0, map[string]string{"c0": sound, "g0": string(encodeSheet(sheet{G: 2}))})
		},
		"a conflict that parts a group": func(o *office) {
			o.commit("good", putSheet("g0", sheet{}))
			o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}), client.Add([]byte("h0"), 7))
			o.commit("bad", putSheet("c0", sheet{F: 1, G: 1}), client.Add([]byte("h0"), 70))
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", putSheet("g0", sheet{F: 2})) })
			o.expect(job, 1, client.Overwritten, map[string]string{"c0": damaged, "g0": string(encodeSheet(sheet{F: 2})), "h0": "7"})
		},
		"a conflict in a row by itself": func(o *office) {
			o.commit("good", putSheet("g0", sheet{}))
			o.commit("bad", putSheet("c0", sheet{F: 1}))
			o.commit("bad", putSheet("g0", sheet{F: 1}))
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", putSheet("g0", sheet{F: 2})) })
			o.expect(job, 1, client.Overwritten, map[string]string{"c0": sound, "g0": string(encodeSheet(sheet{F: 2}))})
		},
		"a write of a key that a draft only read": func(o *office) {
			d := o.draftOf(client.DraftTxn{ReadAt: o.start, Reads: toBytes([]string{"g0"}), Writes: []client.Write{putSheet("c0", sheet{F: 1})}})
			job := o.beforeFixCommits(client.FixPlan{Draft: d}, func() { o.commit("good", putSheet("g0", sheet{})) })
			o.expect(job, 0, client.Overwritten, map[string]string{"c0": sound})
		},
		"a put of a key that a draft adds to": func(o *office) {
			d := o.draftOf(client.DraftTxn{ReadAt: o.start, Writes: []client.Write{putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 7)}})
			job := o.beforeFixCommits(client.FixPlan{Draft: d}, func() { o.commit("good", client.Put([]byte("h0"), []byte("100"))) })
			o.expect(job, 0, client.Overwritten, map[string]string{"c0": sound, "h0": "100"})
		},
		"a span delete over a key to revive": func(o *office) {
			o.commit("good", putSheet("g0", sheet{}))
			o.commit("bad", putSheet("c0", sheet{F: 1}), client.Delete([]byte("g0")))
			job := o.beforeFixCommits(o.revertOf("bad"), func() { o.commit("good", client.DeleteSpan(client.Prefix([]byte("g0")))) })
			o.expect(job, 0, client.Overwritten, map[string]string{"c0": damaged, "g0": ""})
		},
	} {
		t.Run(name, func(t *testing.T) { playCalmOffice(t, script) })
	}
}

// The clock jumps, so the fence of "c0" lapses and lets a write through. The last round still runs, and reads only "g0".
func TestFixSeesAWriteBehindALapsedFence(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", putSheet("g0", sheet{}))
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		o.commit("bad", putSheet("g0", sheet{F: 1}))
		job := o.whileFixFences(o.revertOf("bad"), 800*time.Millisecond, func() {
			o.commit("good", putSheet("g0", sheet{F: 1, G: 2}))
			for _, m := range o.machines {
				m.clock.Offset += 4 * time.Second
			}
			if err := o.stepClock(4 * time.Second); err != nil {
				o.fail("scenario", "stepping the clock: %v", err)
			}
			o.commit("good", putSheet("c0", sheet{F: 1, G: 2}))
		})
		if job.Attempt == 1 {
			o.fail("scenario", "no fence lapsed")
		}
		edited := string(encodeSheet(sheet{G: 2}))
		o.expect(job, 2, 0, map[string]string{"c0": edited, "g0": edited})
	})
}

// A copy of the first piece arrives once its row has been staged again.
func TestLatePieceOfAFixChangesNothing(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", putSheet("g0", sheet{}))
		o.commit("bad", putSheet("c0", sheet{F: 2})) // the two go together, so the leader of c0 stages g0, over the network
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}))
		var late *pb.Request
		editing := sched.NewGroup(o.driver)
		o.network.Lag = func(req *pb.Request) time.Duration {
			if late != nil || req.GetStage().GetFix() == nil || !keys.Has(req.GetStage().Spans, []byte("g0")) {
				return 0
			}
			late = req.CloneVT()
			editing.Go(func() { o.commit("good", putSheet("g0", sheet{F: 1, G: 2})) })
			return 200 * time.Millisecond
		}
		job := o.beforeFixCommits(o.revertOf("bad"), func() {
			if editing.Wait(); o.admin.ask(o.replicasOf("g0")[0], late).GetError() != nil {
				o.fail("scenario", "the late piece was refused")
			}
		})
		o.expect(job, 2, 0, map[string]string{"g0": string(encodeSheet(sheet{G: 2}))})
	})
}

// A request is served twice. One try ends within a transaction, and guesses that it goes. The other finds that it stays.
func TestGuessOfAnotherTryIsTakenBack(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g2", sheet{F: 1})) // so that the fix commits in that range
		o.commit("good", putSheet("g0", sheet{}), putSheet("g1", sheet{}))
		o.commit("bad", putSheet("g0", sheet{F: 1}), putSheet("g1", sheet{F: 1}))
		o.commit("good", putSheet("g1", sheet{F: 2}))
		var shorter *pb.Request
		trying := sched.NewGroup(o.driver)
		o.network.Lag = func(req *pb.Request) time.Duration {
			if shorter != nil || req.GetFixWork().GetStage() == nil || !keys.Has(req.GetFixWork().Spans, []byte("g0")) {
				return 0
			}
			shorter = req.CloneVT()
			shorter.GetFixWork().Spans = []*pb.Span{keys.Point([]byte("g0"))}
			trying.Go(func() {
				if open := o.admin.ask(o.replicasOf("g0")[0], shorter).GetFixResult().GetOpen(); len(open) != 1 {
					o.fail("scenario", "the shorter try left %v open", open)
				}
			})
			return 200 * time.Millisecond
		}
		job := o.beforeFixCommits(o.revertOf("bad"), trying.Wait)
		if shorter == nil {
			o.fail("scenario", "no other node read g0")
		}
		o.expect(job, 1, 1, map[string]string{"g0": string(encodeSheet(sheet{F: 1}))})
	})
}

func TestFixCommitsBesideABusyDocument(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("f0", sheet{F: 1}))
		writers, stopped := sched.NewGroup(o.driver), false
		for range 4 {
			a := o.newActor()
			writers.Go(func() {
				for !stopped {
					ctx, cancel := a.context()
					_, _ = a.client.Update(ctx, toBytes([]string{"f0"}), func(read []client.Version) ([]client.Write, error) { // any may fail
						s, err := sheetOf(read[0].Value)
						s.G++
						return []client.Write{putSheet("f0", s)}, err
					})
					cancel()
				}
			})
		}
		o.driver.Sleep(100 * time.Millisecond)
		job := o.awaitFix(o.startFix(o.revertOf("bad")).ID)
		stopped = true
		writers.Wait()
		o.expect(job, 1, 0, map[string]string{"c0": string(encodeSheet(sheet{}))})
	})
}

// The node's work was given to it before the cancellation, and it wakes only afterwards.
func TestCancelledFixChangesNothing(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		o.commit("bad", putSheet("g0", sheet{F: 1}))
		damaged := o.scan(nil, false)
		o.network.Lag = func(req *pb.Request) time.Duration {
			if isFixing(req) && !req.GetStage().GetFix().GetDrop() {
				return 40 * time.Second
			}
			return 0
		}
		job := o.startFix(o.revertOf("bad"))
		o.driver.Sleep(time.Second)
		o.must("a cancellation", func(ctx context.Context, c *client.Client) (err error) {
			job, err = c.CancelRewind(ctx, job.ID)
			return err
		})
		if o.driver.Sleep(time.Minute); job.Phase != client.Cancelled {
			o.fail("scenario", "the fix ended as %+v", job)
		}
		o.expect(job, 0, 0, damaged)
	})
}

func TestFixGoesThroughAFreeze(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}))
		o.must("a freeze", func(ctx context.Context, c *client.Client) error {
			_, err := c.Freeze(ctx, "incident", ledgerSpans, client.Filter{}, time.Hour)
			return err
		})
		o.expect(o.fixCalmly(o.revertOf("bad")), 1, 0, map[string]string{"c0": string(encodeSheet(sheet{}))})
	})
}

// The draft creates keys before, between and after those that exist, and one of its transactions has been overtaken.
func TestDraftIsPreviewedAsItCommits(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		d := o.admin.client.Fixes().Draft()
		for _, txn := range []client.DraftTxn{
			{Writes: []client.Write{putSheet("a", sheet{G: 1}), putSheet("c00", sheet{G: 2}), client.Delete([]byte("c1")), client.Add([]byte("h0"), 5)}},
			{Reads: toBytes([]string{"g0"}), Writes: []client.Write{putSheet("f0", sheet{G: 3}), client.Add([]byte("h0"), 50)}},
			{Reads: toBytes([]string{"c00"}), Writes: []client.Write{putSheet("l9", sheet{G: 4}), client.Add([]byte("h9"), 500)}},
		} {
			if txn.ReadAt = o.start; d.Append(txn) != nil {
				o.fail("scenario", "the draft is refused")
			}
		}
		for n := range 40 { // so that the keys fill several pages
			_ = d.Append(client.DraftTxn{ReadAt: o.start, Writes: []client.Write{putSheet("d"+string(rune('A'+n)), sheet{})}})
		}
		o.commit("good", putSheet("g0", sheet{}))
		job := o.fixCalmly(client.FixPlan{Draft: d})
		o.expect(job, 42, client.Overwritten, map[string]string{"h0": "5", "h9": "500", "c1": "", "f0": string(encodeSheet(sheet{}))})
	})
}

// The second transaction read the balance before a payment, and the first only after it.
func TestDraftWhoseLaterTransactionReadEarlier(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", client.Add([]byte("h0"), 100))
		d := o.admin.client.Fixes().Draft()
		if errors.Join(d.Append(client.DraftTxn{ReadAt: client.Timestamp(o.admin.now()), Writes: []client.Write{client.Add([]byte("h0"), 5)}}),
			d.Append(client.DraftTxn{ReadAt: o.start, Reads: toBytes([]string{"h0"}), Writes: []client.Write{client.Put([]byte("h0"), []byte("6"))}})) != nil {
			o.fail("scenario", "the draft is refused")
		}
		o.expect(o.fixCalmly(client.FixPlan{Draft: d}), 0, 0, map[string]string{"h0": "100"})
	})
}

func TestSetLeavesARowThatARewindHasRepairedSinceItsPreview(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 10}))
		bad := client.Filter{Tags: []string{"bad"}}
		plan := client.FixPlan{Spans: ledgerSpans, To: o.start, At: client.Timestamp(o.admin.now()), Filter: bad, Set: &client.Set{Assignments: []string{"F=value.F - 10"}}}
		o.must("a rewind", func(ctx context.Context, c *client.Client) error {
			_, err := c.Rewind(ctx, client.RewindPlan{Spans: ledgerSpans, To: o.start, Filter: bad})
			return err
		})
		o.expect(o.awaitFix(o.startFix(plan).ID), 0, client.Overwritten, map[string]string{"c0": string(encodeSheet(sheet{}))})
	})
}

// Neither fix writes the other's document, so nothing could tell the second that the first had reversed the add.
func TestFixesOfSomeFieldsReverseNoAdd(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("f0", sheet{G: 1}), client.Add([]byte("h0"), 5))
		for _, field := range []string{"F", "G"} {
			plan := o.revertOf("bad")
			plan.Revert = &client.Revert{Fields: []string{field}, Additive: []string{"value"}}
			o.expect(o.fixCalmly(plan), 1, client.OnlyAdds, map[string]string{"h0": "5"})
		}
	})
}

func TestDraftThatHasGrownRepeatsNothing(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		d := o.admin.client.Fixes().Draft()
		for _, balance := range []string{"5", "10", "15"} {
			if d.Append(client.DraftTxn{ReadAt: o.start, Writes: []client.Write{client.Add([]byte("h0"), 5)}}) != nil {
				o.fail("scenario", "the draft is refused")
			}
			o.expect(o.awaitFix(o.startFix(client.FixPlan{Draft: d}).ID), 1, 0, map[string]string{"h0": balance})
		}
	})
}

// The add had no condition when it committed, so it says nothing of the payment before it.
func TestDraftDoesNotBuildOnWhatCommittedUnderOtherConditions(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("good", client.Add([]byte("h0"), 100))
		d := o.admin.client.Fixes().Draft()
		grow := func(w client.Write) client.Rewind {
			if d.Append(client.DraftTxn{ReadAt: o.start, Writes: []client.Write{w}}) != nil {
				o.fail("scenario", "the draft is refused")
			}
			return o.awaitFix(o.startFix(client.FixPlan{Draft: d}).ID)
		}
		o.expect(grow(client.Add([]byte("h0"), 5)), 1, 0, map[string]string{"h0": "105"})
		o.expect(grow(client.Put([]byte("h0"), []byte("6"))), 0, 0, map[string]string{"h0": "105"})
	})
}
