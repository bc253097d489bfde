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
)

func (o *office) wantFrozen(name string, tags ...string) {
	writers := o.caughtUp(name).Writers
	for _, tag := range tags {
		if !slices.ContainsFunc(writers, func(w client.CheckWriter) bool { return w.Tag == tag && w.FrozenAt != 0 }) {
			o.fail("check", "%s has not frozen %s", name, tag)
		}
	}
}

func TestCheckOfSumsJudgesATransactionThatReplacesAnUnjudgedRow(t *testing.T) {
	playChecks(t, func(o *office) {
		o.commit("old", putNumber("a/1", "draft"), putNumber("a/2", "draft"))
		accepting := cancelling
		accepting.AcceptExisting = true
		o.declare(accepting)
		o.commit("good", putNumber("a/1", 5), putNumber("k/1", 5))
		o.commit("bad", putNumber("a/2", 5), putNumber("k/2", 500), putNumber("k/3", 7))
		o.wantWriters("cancelling", "bad 2 0 true")
	})
}

func TestCheckFreezesWritersAfterAHundredOthers(t *testing.T) {
	playChecks(t, func(o *office) {
		patient := positive
		patient.FreezeAfter = 3
		o.declare(patient)
		for i := range 100 {
			o.commit(fmt.Sprint("host", i), putNumber(fmt.Sprint("k/a", i), -1), putNumber(fmt.Sprint("k/b", i), -1))
		}
		for i := range 6 {
			o.caughtUp("positive")
			o.commit(fmt.Sprint("new", i%2), putNumber(fmt.Sprint("k/c", i), -1))
		}
		o.wantFrozen("positive", "new0", "new1")
	})
}

func TestOneChecksFreezesLeaveRoomForOthers(t *testing.T) {
	playChecks(t, func(o *office) {
		other := positive
		other.Name, other.Spans = "other", []client.Span{client.Prefix([]byte("a/"))}
		o.declare(positive)
		o.declare(other)
		for i := range 70 {
			o.commit(fmt.Sprint("job", i), putNumber(fmt.Sprint("k/", i), -1))
		}
		o.wantFrozen("positive", "job0", "job69")
		o.commit("billing", putNumber("a/1", -1))
		o.wantFrozen("other", "billing")
		o.must("a freeze by hand", func(ctx context.Context, c *client.Client) error {
			_, err := c.Freeze(ctx, "incident", other.Spans, client.Filter{Tags: []string{"v2"}}, time.Hour)
			return err
		})
	})
}

func TestCheckFreezesATagThatOnlyLooksLikeARestore(t *testing.T) {
	playChecks(t, func(o *office) {
		o.declare(positive)
		o.commit("restore:trash", putNumber("k/1", -1))
		o.wantWriters("positive", "restore:trash 1 0 true")
	})
}

// The check waits while its owner lacks a right. So one interval has a break from before the freeze, and one from after its release.
func TestCheckThatLagsCountsTheBreaksAfterAFreeze(t *testing.T) {
	playChecks(t, func(o *office) {
		grant := client.Grant{Rights: []client.Right{client.CanReadHistory, client.CanRewind}}
		o.must("a user", func(ctx context.Context, c *client.Client) error {
			return c.PutUser(ctx, client.User{Name: "ada", Grants: []client.Grant{grant}}, strings.Repeat("t", 32))
		})
		declared := &pb.Check{Name: "positive", Spans: []*pb.Span{keys.All()}, Rule: &pb.CheckRule{Require: "value >= 0"}, FreezeAfter: 1, FreezeFor: 1e9, AcceptExisting: true}
		if refusal := o.admin.ask(o.machines[0], &pb.Request{User: "ada", Op: &pb.Request_AddCheck{AddCheck: &pb.AddCheck{Check: declared}}}).Error; refusal != nil {
			o.fail("check", "%v", refusal)
		}
		o.caughtUp("positive")
		change := func(rights func(*client.Client, context.Context, string, ...client.Grant) (client.User, error)) {
			o.must("a change of rights", func(ctx context.Context, c *client.Client) error {
				_, err := rights(c, ctx, "ada", grant)
				return err
			})
		}
		awaitFreeze := func(inForce bool) {
			for began, found := o.world.Now(), false; !found; o.driver.Sleep(10 * time.Millisecond) {
				o.must("the freezes", func(ctx context.Context, c *client.Client) error {
					all, err := c.Freezes(ctx)
					found = len(all) > 0 && (all[0].At != 0 || !inForce)
					return err
				})
				if o.world.Now() > began+20*time.Second {
					o.fail("check", "a break has frozen nobody")
					return
				}
			}
		}
		o.network.Lag = func(req *pb.Request) time.Duration {
			if req.GetFreeze() != nil {
				return 300 * time.Millisecond
			}
			return 0
		}
		change((*client.Client).Revoke)
		o.commit("bad", putNumber("k/1", -1))
		o.driver.Sleep(4 * time.Second)
		o.commit("bad", putNumber("k/2", -1))
		change((*client.Client).Grant)
		awaitFreeze(false)
		change((*client.Client).Revoke)
		awaitFreeze(true)
		o.must("the release", func(ctx context.Context, c *client.Client) error { return c.Unfreeze(ctx, "check/positive/bad") })
		o.commit("bad", putNumber("k/3", -1))
		change((*client.Client).Grant)
		awaitFreeze(true)
	})
}
