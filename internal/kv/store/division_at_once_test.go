package store

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A recovery has the survivor apply the tail of its log, and cannot wait for its division.
func TestRecoveredReplicaMovesAllSpanDeletesAtOnce(t *testing.T) {
	whileDividing(t, func(l *lone) {
		var verdict error
		l.do(func() {
			before := l.spanDeletesNow(3)
			l.check(l.loop.replicas.byID[2].ApplyTail())
			if moved := l.spanDeletesNow(3) - before; moved >= manySpanDeletes/2 {
				verdict = fmt.Errorf("%d of %d records moved in one turn of the loop", moved, manySpanDeletes)
			}
		})
		knownbug.Shows(t, "moved in one turn", verdict)
	})
}
