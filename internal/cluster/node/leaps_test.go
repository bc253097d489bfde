package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestFreezesAndPinsLastThroughALeapOfClusterTime(t *testing.T) {
	for name, leap := range map[string]func(*lab, *client.Client){
		"a step": func(l *lab, c *client.Client) {
			setWalls(l.machines, 2*time.Hour)
			l.driver.Sleep(time.Second)
			_, err := c.StepClock(ctx, 2*time.Hour)
			l.must(err)
		},
		"a start with fast clocks": func(l *lab, _ *client.Client) {
			l.stop(l.machines...)
			setWalls(l.machines, 2*time.Hour)
			l.start(l.machines...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				_, c := l.cluster(3, client.Settings{Retention: 2 * time.Second})
				l.put(c, "k", "v") // whose collection must not take the freeze along
				l.freezeForAMinute(c, "k")
				_, err := c.Pin(ctx, "incident", []client.Span{client.All()}, 0, time.Minute)
				l.must(err)
				leap(l, c)
				l.freezeForAMinute(c, "later")
				for _, after := range []time.Duration{0, 40 * time.Second, 21 * time.Second} {
					l.driver.Sleep(after)
					last := after == 21*time.Second
					l.checkFrozen(c, "k", !last)
					l.checkFrozen(c, "later", !last)
					policy, err := c.Policy(ctx)
					l.must(err)
					l.check(len(policy.Pins) == 0 == last, "the pins are %v", policy.Pins)
				}
			})
		})
	}
}

func (l *lab) freezeForAMinute(c *client.Client, key string) {
	l.t.Helper()
	_, err := c.Freeze(ctx, key, []client.Span{client.Key([]byte(key))}, client.Filter{}, time.Minute)
	l.must(err)
}

// checkFrozen demands that the list and the key's range agree.
func (l *lab) checkFrozen(c *client.Client, key string, want bool) {
	l.t.Helper()
	if _, err := c.Put(ctx, []byte(key), nil); want {
		l.refused(err, client.ErrFrozen)
	} else {
		l.must(err)
	}
	listed, err := c.Freezes(ctx)
	l.must(err)
	l.check(slices.ContainsFunc(listed, func(f client.Freeze) bool { return f.Name == key }) == want, "the freezes are %v", listed)
}

// A node that restarts has only the tick that it saved, which may be from before the expiry.
func TestExpiredFreezeStaysOverWhileTheMetaRangeIsOutOfReach(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k", "l", "m")
		_, err := c.Freeze(ctx, "incident", []client.Span{client.All()}, client.Filter{}, time.Minute)
		l.must(err)
		l.driver.Sleep(63 * time.Second)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			resp, _ := message.(*pb.Response)
			return 0, resp.GetReport() != nil
		}
		for _, m := range slices.Concat(machines, machines) {
			l.stop(m)
			l.start(m)
			l.driver.Sleep(3 * time.Second)
			for _, key := range []string{"a", "k", "l", "m"} {
				l.put(c, key, "v")
			}
		}
	})
}

func TestRestoredFreezesKeepWhatLeapsHaveAddedAndLastThroughMore(t *testing.T) {
	inLab(t, func(l *lab) {
		restartAhead := func(machines []*machine, by time.Duration) {
			l.stop(machines...)
			setWalls(machines, by)
			l.start(machines...)
			l.driver.Sleep(5 * time.Second)
		}
		old, c := l.cluster(3, client.Settings{})
		l.freezeForAMinute(c, "before")
		restartAhead(old, time.Hour)
		l.freezeForAMinute(c, "after")
		l.backUp(c)

		heirs := l.add(3)
		restartAhead(heirs, time.Hour)
		heir := l.client(heirs...)
		_, err := heir.Restore(ctx, backupURL, client.RestoreOptions{})
		l.must(err)
		l.checkFrozen(heir, "before", true)
		restartAhead(heirs, 90*time.Minute)
		l.checkFrozen(heir, "after", true)
	})
}
