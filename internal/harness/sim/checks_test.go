package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/shop"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/harness/tier"
)

func (o *office) declare(settings client.CheckSettings) client.Check {
	o.must("a check", func(ctx context.Context, c *client.Client) error {
		_, err := client.ChecksOf(c).Add(ctx, settings)
		return err
	})
	return o.caughtUp(settings.Name)
}

func (o *office) timeNow() (now client.Timestamp) {
	o.must("the time", func(ctx context.Context, c *client.Client) (err error) {
		now, err = c.Now(ctx)
		return err
	})
	return now
}

// caughtUp returns a check once it has judged all that has been written, and its freezes are in force.
func (o *office) caughtUp(name string) (check client.Check) {
	now := o.timeNow()
	o.must("the check to catch up", func(ctx context.Context, c *client.Client) (err error) {
		check, err = client.ChecksOf(c).Get(ctx, name)
		if err == nil && (check.Checked < now || check.Surveyed == 0 || slices.ContainsFunc(check.Writers, func(w client.CheckWriter) bool { return w.Freeze != "" && w.FrozenAt == 0 })) {
			err = fmt.Errorf("%+v", check)
		}
		return err
	})
	return check
}

func shopTraffic(o *office, s *shop.Shop) func(time.Duration) *sched.Group {
	return func(until time.Duration) *sched.Group {
		clients, w := sched.NewGroup(o.driver), o.world
		start := func(a *actor, pause time.Duration, do func(context.Context, *client.Client) error) {
			clients.Go(func() {
				for w.Now() < until {
					ctx, cancel := a.process.WithTimeout(context.Background(), pick(w, 300*time.Millisecond, time.Second, 3*time.Second))
					err := do(ctx, a.client)
					if cancel(); err != nil && !slices.ContainsFunc(expected, func(kind error) bool { return errors.Is(err, kind) }) {
						o.fail("unexpected error", "%v", err)
					}
					a.process.Sleep(pick(w, w.Between(0, pause/20), w.Between(0, 4*pause)))
				}
			})
		}
		for range 2 {
			start(o.newActor(), 30*time.Millisecond, s.WriteWell)
			start(o.newActor(), 120*time.Millisecond, s.WriteBadly)
		}
		start(o.newActor(), 300*time.Millisecond, func(ctx context.Context, c *client.Client) error { return s.Operate(ctx, c, unrecorded) })
		return clients
	}
}

// checkFaults are the usual ones, and as many that strike the node that runs a check, as it reads or freezes.
func checkFaults() []fault {
	ambush := func(harm func(*cluster, *machine) func()) func(*cluster, *machine) func() {
		return func(c *cluster, m *machine) func() {
			freezing := c.world.OneIn(2)
			from, _ := c.await(500*time.Millisecond, func(r *pb.Request) bool { return r.GetFreeze() != nil || !freezing && r.GetPage().Check() != nil })
			if from != nil {
				c.driver.Sleep(c.world.Spread(time.Microsecond, 8*(c.syncTime+c.weather.Latency)))
				m = from
			}
			return harm(c, m)
		}
	}
	usual := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "slow fences" }) // which rewinds every key
	return append(usual, fault{25, "crash in a check", ambush((*cluster).powerOff)}, fault{15, "pause in a check", ambush((*cluster).pause)},
		fault{15, "isolation in a check", ambush((*cluster).isolate)})
}

// A check of rows and one of sums run beside good and bad deploys, span deletes, rewinds, undos and splits, and in some runs an erasure.
func TestChecksInStorms(t *testing.T) {
	playOffice(t, *scriptSeeds*tier.Size[uint64](4, 9), randomShape, func(o *office) {
		w := o.world
		s := &shop.Shop{Rand: w.Rand, Start: o.timeNow()}
		for _, settings := range s.Checks() {
			o.declare(settings)
		}
		erasing := sched.NewGroup(o.driver)
		if o.opts.Seed%3 == 2 {
			erasing.Go(func() {
				o.driver.Sleep(w.Between(time.Second, 4*time.Second))
				o.erased = string(s.AnyKey())
				_ = o.erase() // it is tried again below
			})
		}
		o.stormOver(shopTraffic(o, s), checkFaults(), 6*time.Second, pick(w, 700*time.Millisecond, 3*time.Second))
		erasing.Wait()
		var erased []byte
		if o.settle(); o.erased != "" {
			o.eventually("the erasure", o.erase)
			erased = []byte(o.erased)
		}
		end := o.timeNow()
		o.must("a verdict", func(ctx context.Context, c *client.Client) error {
			v, err := s.Judge(ctx, c, end, erased)
			if v.Wrong != nil {
				o.fail("check", "%v", v.Wrong)
			}
			return err
		})
	})
}

var (
	positive = client.CheckSettings{Name: "positive", Spans: []client.Span{client.Prefix([]byte("k/"))}, Require: "value >= 0", FreezeAfter: 1}
	// Each a/N and k/N must cancel.
	cancelling = client.CheckSettings{Name: "cancelling", FreezeAfter: 1, Terms: []client.CheckTerm{
		{Prefix: []byte("a/"), Amount: "value", Group: "key.substring(2)"}, {Prefix: []byte("k/"), Amount: "-value", Group: "key.substring(2)"},
	}}
)

func putNumber(key string, n any) client.Write { return client.Put([]byte(key), fmt.Append(nil, n)) }

// wantWriters fails unless a check's writers are those given, each as its tag, breaks, mends and whether it was frozen.
func (o *office) wantWriters(name string, wanted ...string) client.Check {
	check := o.caughtUp(name)
	var found []string
	for _, w := range check.Writers {
		found = append(found, fmt.Sprint(w.Tag, " ", w.Breaks, " ", w.Mends, " ", w.Freeze != ""))
	}
	if !slices.Equal(found, wanted) {
		o.fail("check", "%s has the writers %q, and not %q", name, found, wanted)
	}
	return check
}

func playChecks(t *testing.T, script func(*office)) {
	playOffice(t, 1, func(*world.World) shape { return calm(3) }, script)
}

func TestCheckThatTheDataBreaksAlreadyFreezesOnlyIfToldTo(t *testing.T) {
	playChecks(t, func(o *office) {
		o.commit("old", putNumber("k/1", -1), putNumber("k/2", "text"), putNumber("k/3", 1))
		if c := o.declare(positive); c.Existing != 2 || !c.Withheld {
			o.fail("check", "%+v", c)
		}
		o.commit("first", putNumber("k/4", -1))
		o.wantWriters("positive", "first 1 0 false")
		accepting := positive
		accepting.AcceptExisting = true
		o.declare(accepting)
		o.commit("good", putNumber("k/1", -2), putNumber("k/2", -1))
		o.commit("", putNumber("k/5", -1))
		o.commit("second", putNumber("k/3", -1))
		o.wantWriters("positive", "first 1 0 false", " 1 0 false", "second 1 0 true")
	})
}

func TestCheckOfSumsKnowsThemAfterATakeover(t *testing.T) {
	playChecks(t, func(o *office) {
		o.declare(cancelling)
		o.commit("bad", putNumber("a/1", 5), putNumber("a/2", "0.000000000000000000001"))
		o.wantWriters("cancelling", "bad 2 0 true")
		for _, m := range o.machines {
			o.powerOff(m)()
		}
		o.commit("good", putNumber("k/1", 5), putNumber("k/2", "0.000000000000000000001"))
		o.commit("late", putNumber("a/1", 6))
		o.wantWriters("cancelling", "bad 2 0 true", "good 0 2 false", "late 1 0 true")
	})
}

func TestCheckThatCannotHoldAllTheSumsFreezesNobodyOnAGuess(t *testing.T) {
	playChecks(t, func(o *office) {
		o.declare(cancelling)
		var damage, repair []client.Write
		for i := range 100 {
			damage, repair = append(damage, putNumber(fmt.Sprint("a/", i), 1)), append(repair, putNumber(fmt.Sprint("k/", i), 1))
		}
		o.commit("bad", damage...)
		o.caughtUp("cancelling")
		o.commit("good", repair...)
		o.wantWriters("cancelling", "bad 100 0 true", "good 100 0 false")
		o.driver.Sleep(time.Minute)
		o.commit("late", putNumber("a/1", 2))
		o.wantWriters("cancelling", "bad 100 0 true", "good 100 0 false", "late 1 0 true")
	})
}

func TestCheckBlamesNobodyForWhatAnErasureHides(t *testing.T) {
	playChecks(t, func(o *office) {
		o.declare(cancelling)
		o.network.Lag = func(req *pb.Request) time.Duration { // so that the erasure overtakes it
			if req.GetPage().Check() != nil {
				return 400 * time.Millisecond
			}
			return 0
		}
		o.driver.Sleep(200 * time.Millisecond)
		o.commit("good", putNumber("a/1", 5), putNumber("k/1", 5), putNumber("a/2", 7), putNumber("k/2", 7))
		o.must("an erasure", func(ctx context.Context, c *client.Client) error {
			_, err := c.Erase(ctx, []client.Span{client.Key([]byte("a/1")), client.Key([]byte("k/2"))}, "asked for")
			return err
		})
		o.network.Lag = nil
		o.wantWriters("cancelling")
		o.driver.Sleep(2 * time.Second)
		o.commit("tidy", client.Delete([]byte("k/1")))
		o.commit("bad", putNumber("a/3", 1))
		o.wantWriters("cancelling", "tidy 0 1 false", "bad 1 0 true")
	})
}

func TestCheckThatFallsOutOfTheWindowSaysSoAndGoesOn(t *testing.T) {
	playChecks(t, func(o *office) {
		grant := client.Grant{Rights: []client.Right{client.CanReadHistory, client.CanRewind}}
		o.must("a user and a short window", func(ctx context.Context, c *client.Client) error {
			_, err := c.Configure(ctx, client.Settings{Retention: 2 * time.Second})
			return errors.Join(err, c.PutUser(ctx, client.User{Name: "ada", Grants: []client.Grant{grant}}, strings.Repeat("t", 32)))
		})
		declared := &pb.Check{Name: "positive", Spans: []*pb.Span{keys.Prefix([]byte("k/"))}, Rule: &pb.CheckRule{Require: "value >= 0"}, FreezeAfter: 1, FreezeFor: 1e9}
		o.eventually("her check", func() error {
			if refusal := o.admin.ask(o.machines[0], &pb.Request{User: "ada", Op: &pb.Request_AddCheck{AddCheck: &pb.AddCheck{Check: declared}}}).Error; refusal != nil {
				return refusal
			}
			return nil
		})
		o.must("a revocation", func(ctx context.Context, c *client.Client) error {
			_, err := c.Revoke(ctx, "ada", grant)
			return err
		})
		o.commit("unseen", putNumber("k/0", -1))
		o.driver.Sleep(20 * time.Second)
		o.must("a grant", func(ctx context.Context, c *client.Client) error {
			_, err := c.Grant(ctx, "ada", grant)
			return err
		})
		if c := o.caughtUp("positive"); c.SkippedUntil <= c.SkippedAfter {
			o.fail("check", "%+v", c)
		}
		o.commit("bad", putNumber("k/1", -1))
		o.wantWriters("positive", "bad 1 0 true")
	})
}

// A fix's transactions share a timestamp, and several may add to one key.
func TestCheckSeesAFixThatBalancesAsBalanced(t *testing.T) {
	playChecks(t, func(o *office) {
		oneGroup := cancelling
		oneGroup.Terms = []client.CheckTerm{{Prefix: []byte("a/"), Amount: "value"}, {Prefix: []byte("k/"), Amount: "-value"}}
		o.declare(oneGroup)
		o.must("a drafted fix", func(ctx context.Context, c *client.Client) error {
			d := c.Fixes().Draft()
			for i := range 5 {
				if err := d.Transact(ctx, func(*client.DraftReader) ([]client.Write, error) {
					return []client.Write{putNumber(fmt.Sprint("a/", i), i+1), client.Add(fmt.Append(nil, "k/", i%2), int64(i+1))}, nil
				}); err != nil {
					return err
				}
			}
			_, err := d.Commit(ctx, unrecorded)
			return err
		})
		o.wantWriters("cancelling")
	})
}

// The earliest breaks of one commit may be in any bucket, so a page reads all of them, however few it is to list.
func TestFirstBreakOfAHugeCommitIsSlowToList(t *testing.T) {
	playChecks(t, func(o *office) {
		o.declare(cancelling)
		listFirstOf := func(tag string, groups int) (took time.Duration) {
			var damage []client.Write
			for i := range groups {
				damage = append(damage, putNumber(fmt.Sprint("a/", tag, i), 1))
			}
			o.commit(tag, damage...)
			o.caughtUp("cancelling")
			o.must("the first break", func(ctx context.Context, c *client.Client) (err error) {
				began := o.world.Now()
				for _, err = range client.ChecksOf(c).Breaks(ctx, "cancelling", client.BreakOptions{Tag: tag, Limit: 1}) {
					took = o.world.Now() - began
				}
				return err
			})
			return took
		}
		var verdict error
		if small, huge := listFirstOf("small", 1), listFirstOf("huge", 60); huge > 10*small {
			verdict = fmt.Errorf("the first break took %v, and that of a small commit %v", huge, small)
		}
		knownbug.Shows(t, "the first break took", verdict)
	})
}
