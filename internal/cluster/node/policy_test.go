package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Retention is lowered and raised again, and a user is removed, while each node in turn is cut off.
func TestPolicyChangesWhileANodeIsCutOff(t *testing.T) {
	for away := range 3 {
		t.Run(fmt.Sprint(away), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				l.must(c.PutUser(ctx, client.User{Name: "ann"}, client.NewToken()))
				old := l.put(c, "k", "old")
				l.put(c, "k", "new")
				l.driver.Sleep(5 * time.Second)

				heal := l.isolate(machines[away])
				rest := l.client(machines[(away+1)%3], machines[(away+2)%3])
				l.must(rest.DropUser(ctx, "ann"))
				for _, retention := range []time.Duration{2 * time.Second, time.Hour} {
					_, err := rest.Configure(ctx, client.Settings{Retention: retention})
					l.must(err)
					l.driver.Sleep(10 * time.Second)
					l.check(l.answersOf(c, old, "old") <= 1, "a node that was told of the short retention answers")
				}

				heal()
				l.within(5*time.Second, func() error {
					if answers, users := l.answersOf(c, old, "old"), machines[away].node.Users(); answers+len(users) > 0 {
						return fmt.Errorf("%d replicas answer, and the node that was away has users %v", answers, users)
					}
					return nil
				})
			})
		})
	}
}

// answersOf counts the replicas that answer a read of the key k as of at. Each must give want, or refuse.
func (l *lab) answersOf(c *client.Client, at client.Timestamp, want string) (answers int) {
	l.t.Helper()
	for replica := 1; replica <= 3; replica++ {
		rows, err := c.Scan(ctx, []client.Span{client.Key([]byte("k"))}, client.ScanOptions{At: at, Replica: replica}).Collect()
		if !errors.Is(err, client.ErrTooOld) && !errors.Is(err, client.ErrUnavailable) {
			l.check(err == nil && len(rows) == 1 && string(rows[0].Value) == want, "replica %d answers %v, %v", replica, rows, err)
			answers++
		}
	}
	return answers
}
