package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The node has a disk from before the recovery, and its reports do not reach the meta range. Its peers have the same users as it has.
func TestNodeWithAnOldDiskServesNoSuspendedUser(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(6, client.Settings{})
		l.must(c.AddUser(ctx, client.User{Name: "support"}, client.NewToken()))
		l.driver.Sleep(5 * time.Second)
		old := machines[5]
		l.stop(old)
		disk := l.copyDisk(old)
		l.start(old)
		l.driver.Sleep(5 * time.Second)
		r := l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2, 4}, AllowEmpty: true})
		l.check(r.SuspendedUsers, "the recovery is %+v", r)

		l.stop(old)
		old.disk = disk
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, from == old.address && req.GetReport() != nil
		}
		l.start(old)
		for range 200 {
			l.driver.Sleep(100 * time.Millisecond)
			l.check(!old.grants(), "it serves the users that the recovery suspended")
		}
		l.network.Divert = nil
		l.must(c.ConfirmUsers(ctx))
		l.asSoonAs(old.grants)
	})
}
