package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// Each undo has only half of a transaction, and so asks about other keys from inside its fence.
func TestUndosAtOnceNeverWaitForEachOthersFences(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		txns     [][]string
		givesWay bool
	}{
		"of different transactions": {txns: [][]string{{"a", "c"}, {"b", "d"}}},
		"of the same":               {txns: [][]string{{"a", "b"}}, givesWay: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, longMemory(3), func(cl *cluster) {
				to := cl.write(keySpace...)
				for _, keys := range c.txns {
					cl.write(keys...)
				}
				var undos []*rewind
				cl.write("f", "k")
				cl.write("g", "l")
				for _, keys := range [][]string{{"a", "f", "k"}, {"b", "g", "l"}} {
					r := cl.admin.rewind(rewindOf(points(keys...), to, ""))
					cl.require("the rewind", &r.Call, check.OK)
					undos = append(undos, undoOf(r))
				}
				together := cl.world.Now() + 300*time.Millisecond
				cl.network.Lag = func(req *pb.Request) time.Duration { // so that both are fenced before either asks
					if isFence(req) {
						return max(together-cl.world.Now(), 0)
					}
					return 0
				}
				for _, undo := range undos {
					cl.admin.startRewind(undo)
				}
				for _, undo := range undos {
					for _, setback := range cl.finishRepair(undo).Setbacks {
						if !c.givesWay || !strings.Contains(setback.Why, "started earlier") && !strings.Contains(setback.Why, "meanwhile") {
							cl.fail("scenario", "%v was held up: %s", undo, setback.Why)
						}
					}
				}
			})
		})
	}
}

func TestPreviewThatNeedsADeadRangeEnds(t *testing.T) {
	t.Parallel()
	runTimed(t, 9, func(c *timed) {
		_, other, _ := c.strand()
		db := c.client()
		at, err := db.WithTag("bad").Put(c.ctx, inRange(other, "k"), nil)
		c.must(err)
		plan := client.RewindPlan{Spans: []client.Span{client.Prefix(inRange(other, ""))}, Leave: []client.Span{client.Prefix(inRange(0, ""))}, To: at - 1, NotCounters: []client.Span{client.All()}, OnlyTag: "bad"}
		ctx, cancel := c.driver.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		for _, err = range db.PlanTransactions(ctx, plan, 0, client.TransactionOptions{}) {
		}
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "range") || ctx.Err() != nil {
			c.fail("scenario", "the listing ends with %v", err)
		}
	})
}
