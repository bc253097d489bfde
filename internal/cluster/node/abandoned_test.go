package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The transaction is decided in a range that is then abandoned, before its other range has heard.
func TestLockOfAnAbandonedRangeStaysForEver(t *testing.T) {
	var verdict error
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{}, "a", "b", "c")
		ranges := l.ranges(c)[1:]
		home, gone := ranges[0], ranges[0].Voters[:2]
		sound := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			return !slices.Contains(r.Voters, gone[0]) || !slices.Contains(r.Voters, gone[1])
		})]
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetResolve() != nil || req.GetDecide() != nil
		}
		_, err := c.Batch(ctx, []client.Write{client.Put(home.Span.Start, nil), client.Put(sound.Span.Start, nil)})
		l.must(err)
		l.stop(machines[gone[0]-1], machines[gone[1]-1])
		l.network.Divert = nil
		for _, id := range gone {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(time.Minute)
		l.put(c, string(sound.Span.Start)+"/other", "v")
		_, verdict = c.Get(ctx, sound.Span.Start)
	})
	knownbug.Shows(t, "waiting for the outcome of a transaction", verdict)
}

// After one range has been abandoned, another node can be given up in the ordinary way, once all the rest answer.
func TestAbandonedRangeHoldsNoLossBack(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{})
		voters := l.ranges(c)[0].Voters
		for _, id := range voters[:2] {
			l.stop(machines[id-1])
		}
		for _, id := range voters[:2] {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(30 * time.Second)
		others := slices.DeleteFunc([]uint32{9, 8, 7, 6, 5}, func(id uint32) bool { return slices.Contains(voters, id) })
		l.stop(machines[others[0]-1], machines[others[1]-1])
		l.refused(l.lose(machines[voters[2]-1], others[0]), client.ErrConflict)
		l.start(machines[others[1]-1])
		l.driver.Sleep(5 * time.Second)
		l.must(l.lose(machines[voters[2]-1], others[0]))
	})
}
