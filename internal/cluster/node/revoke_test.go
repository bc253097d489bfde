package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Each node in turn misses the news, for too short a time to count as down.
func TestARevocationReturnsOnceEveryLiveNodeHasIt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(5, client.Settings{}, "k")
		writing := client.Grant{Rights: []client.Right{client.CanWrite}}
		l.must(c.AddUser(ctx, client.User{Name: "deploy"}, client.NewToken()))
		for turn := range 2 * len(machines) { // it meets leaders and followers of the meta range
			i := turn / 2
			m := machines[i]
			l.driver.Sleep(5 * time.Second)
			_, err := c.Grant(ctx, "deploy", writing)
			l.must(err)
			l.driver.After(1500*time.Millisecond, l.isolate(m))
			_, err = l.client(machines[(i+1)%len(machines)]).Revoke(ctx, "deploy", writing)
			l.must(err)
			l.check(len(m.node.Users()[0].Grants) == 0, "machine %d still grants the right", i)
		}

		l.stop(machines[0])
		l.must(l.client(machines[1]).DropUser(ctx, "deploy"))
	})
}
