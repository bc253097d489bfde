//go:build integration

package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The first run finds that it still has its tickets, and then stalls until another has finished and a rewind has begun.
func TestStalledRecoveryCancelsALaterRewind(t *testing.T) {
	inLab(t, func(l *lab) {
		_, dead, key := l.atRest()
		lost := dead.Voters[:2]
		l.stop(l.machinesOf(lost)...)
		l.driver.Sleep(5 * time.Second)
		// The meta range's leader would not use the network.
		running := slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool {
			return m.node == nil || l.machinesOf([]uint32{m.node.Router().Directory().Meta().Leader})[0] == m
		})
		first := running[len(running)-1]
		first.node.Handle(&pb.Request{TimeoutMs: 120_000, Op: &pb.Request_Recover{Recover: &pb.Recover{Lost: lost, Call: 1}}}, func(*pb.Response) {})
		l.driver.Sleep(8 * time.Second)
		checked, released := false, false
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			checked = checked || from == first.address && req.GetRecoveryStep() != nil
			stalled := checked && !released && from == first.address && req.GetPage() != nil
			return 0, stalled || req.GetPrepare().GetLock().GetFence() != nil
		}
		l.asSoonAs(func() bool { return checked })
		l.driver.Sleep(time.Second)
		c := l.client(running[0])
		l.recover(c, client.RecoverOptions{Lost: lost})

		good := l.put(c, key, "good")
		l.put(c, key, "bad")
		spans := []client.Span{client.Prefix([]byte(key)), client.Prefix([]byte(l.soundRanges(c, lost)[0]))}
		job, err := c.StartRewind(ctx, client.RewindPlan{Spans: spans, To: good})
		l.must(err)
		released = true
		l.driver.Sleep(10 * time.Second)
		job, err = c.GetRewind(ctx, job.ID)
		var verdict error
		if l.must(err); job.Phase == client.Cancelled {
			verdict = errors.New(job.Detail)
		}
		knownbug.Shows(t, "were recovered", verdict)
	})
}
