package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func draw(c *client.Client, counter string) (int64, error) {
	done, err := c.Txn(ctx, client.Txn{Then: []client.Write{addTo(counter, 1)}})
	if err != nil {
		return 0, err
	}
	return done.Sums[0], nil
}

func (l *lab) draws(c *client.Client, counter string, want int64) {
	l.t.Helper()
	n, err := draw(c, counter)
	l.check(err == nil && n == want, "%s issued %d, %v; want %d", counter, n, err, want)
}

func (l *lab) statusSaysHeld(c *client.Client) bool {
	return slices.ContainsFunc(l.status(c).Problems, func(p client.Problem) bool {
		return p.Kind == "counters_held" && strings.Contains(p.Message, "ebb counters --advance N")
	})
}

// isHeld wants every kind of draw refused.
func (l *lab) isHeld(c *client.Client, counters ...string) {
	l.t.Helper()
	for _, counter := range counters {
		for _, w := range []client.Write{addTo(counter, 1), setTo(counter, 5000)} {
			_, err := c.Txn(ctx, client.Txn{Then: []client.Write{w}})
			l.refused(err, client.ErrFrozen)
			_, err = c.Txn(ctx, client.Txn{Then: []client.Write{setTo("0/invoice", 1), w}})
			l.refused(err, client.ErrFrozen)
		}
	}
	l.within(10*time.Second, func() error {
		if !l.statusSaysHeld(c) {
			return client.ErrNotFound
		}
		return nil
	})
}

func (l *lab) advance(c *client.Client, by int64) {
	l.t.Helper()
	_, err := c.AdvanceCounters(ctx, by)
	l.must(err)
}

// recoverWhileDrawing has a service try to draw all through a recovery, and wants no number from it.
func (l *lab) recoverWhileDrawing(c *client.Client, opts client.RecoverOptions, counter string) client.Recovery {
	l.t.Helper()
	service, stopped := sched.NewGroup(l.driver), false
	service.Go(func() {
		for ; !stopped; l.driver.Sleep(5 * time.Millisecond) {
			n, err := draw(c, counter)
			l.check(err != nil, "%s issued %d before anyone had moved it ahead", counter, n)
		}
	})
	r, err := c.Recover(ctx, opts)
	l.check(err == nil && r.Finished, "the recovery gave %+v, %v", r, err)
	stopped = true
	service.Wait()
	return r
}

// outliving returns a later range that keeps its majority without any of another's nodes.
func (l *lab) outliving(c *client.Client, dead client.Range) client.Range {
	ranges := l.ranges(c)
	return ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
		others := slices.DeleteFunc(slices.Clone(r.Voters), func(id uint32) bool { return slices.Contains(dead.Voters, id) })
		return string(r.Span.Start) > string(dead.Span.Start) && len(others) >= 2
	})]
}

func TestRecoveryHoldsTheCountersOfARebuiltRange(t *testing.T) {
	for name, opts := range map[string]client.RecoverOptions{"survivor": {}, "backup": {Backup: backupURL}, "empty": {AllowEmpty: true}} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				c, dead, prefix := l.atRest()
				sound := l.outliving(c, dead)
				old, late, other := prefix+"/old", prefix+"/late", string(sound.Span.Start)+"/n"
				l.declareCounters(c, prefix+"/", other)
				l.draws(c, old, 1)
				l.backUp(c)
				l.starve(dead.Voters[2])
				l.draws(c, old, 2)
				l.draws(c, late, 1)
				if opts.Lost = dead.Voters; name == "survivor" {
					opts.Lost = dead.Voters[:2]
				}
				l.stop(l.machinesOf(opts.Lost)...)
				l.network.Divert = nil
				l.recoverWhileDrawing(c, opts, old)
				l.isHeld(c, old, late)
				l.draws(c, other, 1)

				l.advance(c, 1000)
				l.check(!l.statusSaysHeld(c), "status still says that they are held")
				kept := map[bool]int64{false: 1}[opts.AllowEmpty]
				l.draws(c, old, 1000+kept+1)
				l.draws(c, late, 1001)
				l.draws(c, other, 1002)
			})
		})
	}
}

// The draw is decided in a range that is then lost, before the counter's range has heard.
func TestRecoveryHoldsACounterWhoseDrawItAborts(t *testing.T) {
	inLab(t, func(l *lab) {
		c, home, _ := l.atRest()
		counter := string(l.outliving(c, home).Span.Start) + "/n"
		l.declareCounters(c, counter)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetResolve() != nil || req.GetDecide() != nil
		}
		l.tagged(c, "app", setTo(string(home.Span.Start), 1), addTo(counter, 1))
		l.stop(l.machinesOf(home.Voters)...)
		l.network.Divert = nil
		r := l.recoverWhileDrawing(c, client.RecoverOptions{Lost: home.Voters, AllowEmpty: true}, counter)
		l.check(r.Stranded > 0 && !slices.ContainsFunc(r.Ranges, func(rg client.RecoveredRange) bool { return rg.Span.Contains([]byte(counter)) }), "the recovery is %+v", r)
		_, err := c.Get(ctx, []byte(counter))
		l.refused(err, client.ErrNotFound)
		l.isHeld(c, counter)
		l.advance(c, 1000)
		l.draws(c, counter, 1001)
	})
}

func TestWholeRestoreHoldsCountersThatWereDeclaredAfterItsMoment(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		at := l.tagged(c, "app", addTo("n/a", 1))
		l.backUp(c)
		l.declareCounters(c, "n/")
		l.draws(c, "n/a", 2)
		l.backUp(c)
		l.stop(l.machines...)
		heir := l.client(l.add(3)...)
		_, err := heir.Restore(ctx, backupURL, client.RestoreOptions{At: at})
		l.must(err)
		l.isHeld(heir, "n/a")
	})
}

func TestWholeRestoreHoldsTheCounters(t *testing.T) {
	for _, word := range []string{"advance", "confirm"} {
		t.Run(word, func(t *testing.T) {
			inLab(t, func(l *lab) {
				_, c := l.cluster(3, client.Settings{}, "m")
				l.declareCounters(c, "n/")
				l.draws(c, "n/a", 1)
				l.backUp(c)
				l.stop(l.machines...)
				heir := l.client(l.add(3)...)
				_, err := heir.Restore(ctx, backupURL, client.RestoreOptions{})
				l.must(err)
				l.isHeld(heir, "n/a", "n/b")
				if word == "confirm" {
					l.must(heir.ConfirmCounters(ctx))
					l.draws(heir, "n/a", 2)
					l.draws(heir, "n/b", 1)
					return
				}

				l.advance(heir, 10)
				l.advance(heir, 90) // the first was too little
				l.draws(heir, "n/a", 102)
				l.draws(heir, "n/b", 101)
				// Whoever reads a lost counter as absent counts from 0.
				_, err = heir.Put(ctx, []byte("n/c"), []byte("200"))
				l.refused(err, client.ErrInvalid)
				_, err = heir.Txn(ctx, client.Txn{If: []client.Condition{client.Absent([]byte("n/c"))}, Then: []client.Write{addTo("n/c", 1)}})
				l.refused(err, client.ErrInvalid)
				l.tagged(heir, "support", addTo("n/c", 0))
				l.expect(heir, "n/c", "100")

				drawn, service := map[int64]bool{}, sched.NewGroup(l.driver)
				for range 8 { // so many share groups
					service.Go(func() {
						for range 10 {
							done, err := heir.Txn(ctx, client.Txn{Then: []client.Write{setTo("invoice", 1), addTo("n/d", 1)}})
							l.check(err == nil && done.Sums[0] > 100 && !drawn[done.Sums[0]], "a draw gave %+v, %v", done, err)
							drawn[done.Sums[0]] = true
						}
					})
				}
				service.Wait()
				l.expect(heir, "n/d", "180")
				l.must(heir.ConfirmCounters(ctx))
				l.draws(heir, "n/e", 1)
			})
		})
	}
}

// The nodes that held the cluster version back are the ones that are lost.
func TestRecoveryInAnUpgradeHoldsTheCounters(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		l.stop(machines[:2]...)
		for _, m := range machines[:2] {
			m.versions = &pb.Versions{Oldest: pb.Version6, Newest: pb.Version6}
		}
		l.start(machines[:2]...)
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		l.declareCounters(c, "n/")
		l.draws(c, "n/a", 1)
		l.driver.Sleep(time.Second)
		lost := []uint32{machines[0].node.Router().Self(), machines[1].node.Router().Self()}
		l.stop(machines[:2]...)
		c = l.client(machines[2])
		l.recoverWhileDrawing(c, client.RecoverOptions{Lost: lost}, "n/a")
		l.isHeld(c, "n/a")
		l.advance(c, 10)
		l.draws(c, "n/a", 12)
	})
}
