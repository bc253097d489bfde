package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Only the lost nodes had heard of the joiners, which are off during the recovery. So their ids are given again.
func TestNodeWhoseJoinARecoveryLostEndsItsNamesake(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "a")
		var forgotten []*machine
		l.missedByTheSurvivor(func() {
			forgotten = l.add(2, addresses(machines)...)
			l.driver.Sleep(20 * time.Second)
		})
		c := l.client(machines[2])
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		joined := l.add(2, machines[2].address)
		l.driver.Sleep(30 * time.Second)
		l.put(c, "a", "after")
		l.start(forgotten...)
		l.driver.Sleep(30 * time.Second)
		knownbug.Shows(l.t, "has taken its place", errors.Join(joined[0].fatal, joined[1].fatal))
		for _, m := range append(joined, forgotten...) {
			m.fatal = nil
		}
	})
}
