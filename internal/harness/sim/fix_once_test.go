package sim

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (o *office) draftOf(txns ...client.DraftTxn) *client.Draft {
	d := o.admin.client.Fixes().Draft()
	for _, txn := range txns {
		if err := d.Append(txn); err != nil {
			o.fail("scenario", "the draft is refused: %v", err)
		}
	}
	return d
}

func TestDraftedAddIsPreviewedAsAppliedAlready(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		plan := client.FixPlan{Draft: o.draftOf(client.DraftTxn{ReadAt: o.start, Writes: []client.Write{client.Add([]byte("h0"), 5)}})}
		first := o.fixCalmly(plan)
		o.expect(o.fixCalmly(plan), 0, 0, map[string]string{"h0": "5"})
		o.must("an undo", func(ctx context.Context, c *client.Client) error {
			_, err := c.Undo(ctx, first.ID, unrecorded)
			return err
		})
		o.expect(o.fixCalmly(plan), 0, 0, map[string]string{"h0": "0"})
	})
}

// The balance's own history shows that the add has been made, for as long as the draft could be applied.
func TestDraftedAddIsKnownForAsLongAsAPinKeepsItsSnapshot(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.must("a pin", func(ctx context.Context, c *client.Client) error {
			_, err := c.Pin(ctx, "incident", ledgerSpans, o.start, 100*time.Hour)
			return err
		})
		add := client.DraftTxn{ReadAt: o.start, Writes: []client.Write{client.Add([]byte("h0"), 5)}}
		o.expect(o.fixCalmly(client.FixPlan{Draft: o.draftOf(add)}), 1, 0, map[string]string{"h0": "5"})
		o.driver.Sleep(80 * time.Minute)
		o.expect(o.fixCalmly(client.FixPlan{Draft: o.draftOf(add)}), 0, client.EarlierFix, map[string]string{"h0": "5"})
		add.Writes = append(add.Writes, putSheet("c0", sheet{F: 1}))
		o.expect(o.fixCalmly(client.FixPlan{Draft: o.draftOf(add)}), 1, 0, map[string]string{"h0": "10"})
	})
}

// The third transaction gives the first a further condition, so nothing can build on the first. But the second has done so already.
func TestGrownDraftRunsNoCommittedFunctionAgain(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		d := o.admin.client.Fixes().Draft()
		raise := func(key string, more ...client.Write) {
			o.must("a draft", func(ctx context.Context, _ *client.Client) error {
				return d.Update(ctx, toBytes([]string{key}), func(read []client.Version) ([]client.Write, error) {
					return append([]client.Write{client.Put([]byte(key), append(bytes.Clone(read[0].Value), '1'))}, more...), nil
				})
			})
		}
		commit := func() {
			o.must("a commit", func(ctx context.Context, _ *client.Client) error {
				_, err := d.Commit(ctx, unrecorded)
				return err
			})
		}
		raise("c9", client.Add([]byte("h0"), 5))
		raise("c9")
		commit()
		raise("h0")
		commit()
		if found := o.scan(nil, false); found["c9"] != "11" || found["h0"] != "51" {
			o.fail("fix", "the draft left %q and %q", found["c9"], found["h0"])
		}
	})
}

// cutWhileHeld starts a rewind of the tag "bad" that cuts, and calls f once that has planned and before it has a fence.
func (o *office) cutWhileHeld(f func()) client.Rewind {
	sent, until := o.driver.NewSignal(), time.Duration(0)
	o.network.Lag = func(req *pb.Request) time.Duration {
		if req.GetPrepare().GetLock().GetFence() == nil {
			return 0
		} else if until == 0 {
			until = o.world.Now() + 200*time.Millisecond
			sent.Notify()
		}
		return max(until-o.world.Now(), 0)
	}
	var job client.Rewind
	plan := client.RewindPlan{Spans: ledgerSpans, Leave: counterSpans, To: o.start, Filter: client.Filter{Tags: []string{"bad"}}, Dependents: client.CutTransactions, Token: client.NewToken()}
	o.must("a rewind to start", func(ctx context.Context, c *client.Client) (err error) {
		job, err = c.StartRewind(ctx, plan)
		return err
	})
	if !sent.Wait(context.Background(), 5*time.Second) {
		o.fail("scenario", "the rewind fenced nothing on another node")
	}
	f()
	return o.awaitFix(job.ID)
}

func TestFixThatStartsAfterACuttingRewindHasPlanned(t *testing.T) {
	for _, balance := range []string{"c9", "f9", "h0"} { // the coordinator's own range is fenced at once
		t.Run(balance, func(t *testing.T) {
			playCalmOffice(t, func(o *office) {
				o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte(balance), 7))
				o.commit("bad", putSheet("f0", sheet{F: 1}), client.Add([]byte(balance), 7))
				o.commit("bad", putSheet("g0", sheet{F: 1}), client.Add([]byte(balance), 7))
				o.commit("good", client.Add([]byte(balance), 100))
				var fix client.Rewind
				o.cutWhileHeld(func() { fix = o.startFix(o.revertOf("bad")) })
				fix = o.awaitFix(fix.ID)
				sound := string(encodeSheet(sheet{}))
				o.expect(fix, fix.Fix.Account.Fixed, 0, map[string]string{"c0": sound, "f0": sound, "g0": "", balance: "100"})
			})
		})
	}
}

func TestCuttingRewindListsNoJobsInsideItsFence(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), putSheet("g0", sheet{F: 1}), client.Add([]byte("h0"), 7))
		o.cutWhileHeld(func() {
			lag := o.network.Lag
			o.network.Lag = func(req *pb.Request) time.Duration {
				if spans := req.GetPage().GetSpans(); len(spans) > 0 && bytes.HasSuffix(spans[0].Start, []byte("rewind/job/")) {
					o.fail("fence", "the coordinator listed the jobs")
				}
				return lag(req)
			}
		})
	})
}
