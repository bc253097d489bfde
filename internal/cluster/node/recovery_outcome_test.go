package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The node that runs a recovery dies once it has rebuilt a range. The next node refuses the call, and knows nothing of that try.
func TestRecoveryWhoseNodeDiesHasAnUnknownOutcome(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		opts := client.RecoverOptions{Lost: dead.Voters[:2]}
		l.stop(l.machinesOf(opts.Lost)...)
		runner, held := "", false
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if req.GetRecoveryStep().GetRebuild() != nil {
				runner = from
			}
			hold := from == runner && req.GetRecoveryStep() != nil && req.GetRecoveryStep().Rebuild == nil
			held = held || hold
			return 0, hold
		}
		var outcome error
		call := sched.NewGroup(l.driver)
		call.Go(func() { _, outcome = c.Recover(ctx, opts) })
		l.asSoonAs(func() bool { return held })
		first := l.machines[slices.IndexFunc(l.machines, func(m *machine) bool { return m.address == runner })]
		l.stop(first)
		l.network.Divert = nil
		call.Wait()
		l.check(errors.Is(outcome, client.ErrUnknownOutcome), "a recovery that had rebuilt a range gave %v", outcome)

		_, err := c.Recover(ctx, opts)
		l.check(errors.Is(err, client.ErrConflict), "a call that changed nothing gave %v", err)
		l.start(first)
		l.driver.Sleep(5 * time.Second)
		l.recover(c, opts)
		l.expect(c, key, key)
	})
}
