package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The old disk hears of the erasure only from the meta range, which waits for that disk to be trusted.
func TestOldDiskThatMissedAnErasureCanBeTrusted(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		at, old := l.put(c, "gone", "secret"), machines[1]
		l.stop(old)
		copied := l.copyDisk(old)
		l.start(old)
		l.healthy(c, active(3)...)
		l.eraseKey(c, "gone")
		l.driver.Sleep(2 * time.Second)
		l.stop(machines[2], old)
		l.driver.Sleep(10 * time.Second)
		old.disk = copied
		l.start(old)

		waiting := l.waiting(c, 2)
		heal := l.part(machines[:1], append(l.latestClient(), old))
		l.must(c.Trust(ctx, waiting))
		_, err := c.GetAt(ctx, []byte("gone"), at)
		l.refused(err, client.ErrUnavailable)
		heal()
		l.put(c, "k", "new")
		_, err = c.GetAt(ctx, []byte("gone"), at)
		l.refused(err, client.ErrErased)
	})
}
