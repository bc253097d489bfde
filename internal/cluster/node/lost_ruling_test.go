//go:build integration

package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The rewind by tag finds the bad write off already, so only its record says that it must stay off.
func TestUndoReversesARewindWhoseRecordIsLost(t *testing.T) {
	inLab(t, func(l *lab) {
		c, far, key := l.atRest()
		spans, good := []client.Span{far.Span}, l.put(c, key, "good")
		l.put(c.WithTag("bad"), key, "bad")
		hasty := l.rewind(c, client.RewindPlan{Spans: spans, To: good})
		l.driver.Sleep(5 * time.Second)
		lost := l.starveMeta()
		l.rewind(c, client.RewindPlan{Spans: spans, To: good, Filter: client.Filter{Tags: []string{"bad"}}})
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.expect(c, key, "good")
		l.must(c.ConfirmResends(ctx))

		l.rewind(c, client.RewindPlan{Undo: hasty.ID})
		var verdict error
		if l.holds(c, key, "bad") == nil {
			verdict = errors.New("the bad write is back")
		}
		knownbug.Shows(t, "is back", verdict)
	})
}
