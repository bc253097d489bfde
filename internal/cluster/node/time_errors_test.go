package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// askBothWays names a moment five seconds ago, by its age and by its date.
func (l *lab) askBothWays(c *client.Client) []error {
	_, byAge := c.Ago(ctx, 5*time.Second)
	return []error{byAge, c.CheckDate(ctx, client.TimestampOf(l.driver.Wall().Add(-5*time.Second)))}
}

// A node that serves an HTTP call can ask only those that it reaches itself. Its caller tries another if it is unavailable.
func TestCutOffNodeIsUnavailableForAgesAndDates(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "a")
		l.driver.Sleep(10 * time.Second)
		l.stop(machines[1:]...)
		l.driver.Sleep(10 * time.Second)
		for _, err := range l.askBothWays(l.client(machines[0])) {
			l.check(errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "only 1 of 3 nodes"), "it gave %v", err)
		}
	})
}

// The node reads every wall clock, and cannot make the round that would show that it knows of every doubt.
func TestAgeIsAskedOfAnotherNodeIfTheFirstCannotTell(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(9, client.Settings{}, "a")
		l.driver.Sleep(30 * time.Second)
		last := machines[8]
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			_, isPacket := message.(*pb.Packet)
			return 0, from == last.address && (isPacket || req.GetReport() != nil)
		}
		l.driver.Sleep(20 * time.Second)
		for _, err := range l.askBothWays(l.client(last)) {
			l.must(err)
		}
	})
}

func TestErrorsAfterAFullStopSayWhomToTrust(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(5, client.Settings{}, "a", "b")
		l.driver.Sleep(30 * time.Second)
		l.stop(machines...)
		l.start(machines[:4]...)
		l.driver.Sleep(25 * time.Second)
		for _, c := range []*client.Client{c, l.client(machines...)} {
			a, b := []byte("a"), []byte("b")
			for name, call := range map[string]func() error{
				"put": func() error { _, err := c.Put(ctx, a, nil); return err },
				"get": func() error { _, err := c.Get(ctx, a); return err },
				"txn": func() error {
					_, err := c.Txn(ctx, client.Txn{Then: []client.Write{client.Put(a, nil), client.Put(b, nil)}})
					return err
				},
				"now":    func() error { _, err := c.Now(ctx); return err },
				"age":    func() error { _, err := c.Ago(ctx, time.Second); return err },
				"freeze": func() error { _, err := c.Freeze(ctx, "f", everything, client.Filter{}, time.Hour); return err },
				"list":   func() error { _, err := c.Freezes(ctx); return err },
			} {
				if err := call(); err == nil || !strings.Contains(err.Error(), "ebb nodes trust") || strings.Contains(err.Error(), "disagree") {
					t.Errorf("%s gave %v", name, err)
				}
			}
		}
	})
}
