package node_test

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// inherit ends the cluster, and restores its backups into a new one.
func (l *lab) inherit(opts client.RestoreOptions) *client.Client {
	l.t.Helper()
	l.stop(l.machines...)
	heir := l.client(l.add(3)...)
	_, err := heir.Restore(ctx, backupURL, opts)
	l.must(err)
	return heir
}

func TestRestoreRaisesNoNumberAcrossARecovery(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, prefix := l.atRest()
		number, invoice := prefix+"/n", string(l.outliving(c, dead).Span.Start)+"/invoice"
		_, err := c.AlwaysLeave(ctx, [][]byte{[]byte(number)}, nil)
		l.must(err)
		at := l.tagged(c, "app", addTo(number, 5), setTo(invoice, 5))
		l.tagged(c, "app", addTo(number, 4))
		l.backUp(c)
		l.tagged(c, "bad", client.Delete([]byte(invoice)))
		l.stop(l.machinesOf(dead.Voters)...)
		_, err = c.Recover(ctx, client.RecoverOptions{Lost: dead.Voters, AllowEmpty: true})
		l.must(err)

		plan := client.FixPlan{Spans: []client.Span{client.Key([]byte(invoice))}, Restore: &client.Restoration{URL: backupURL, At: at, RaiseCounters: true}}
		for _, more := range []int64{5, 4} { // the first makes it as high as at the restore's moment
			_, err = c.Fixes().Run(ctx, plan)
			l.refused(err, client.ErrRefused)
			l.check(strings.Contains(err.Error(), "cannot know"), "the refusal is %v", err)
			l.tagged(c, "support", addTo(number, more))
		}
		_, err = c.Fixes().Run(ctx, plan)
		l.must(err)
		l.expect(c, invoice, "5")
		l.expect(c, number, "9")
	})
}

func TestUndoRevivesNoCounterBelowItsFloor(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		to := l.tagged(c, "app", setTo("first", 1))
		l.tagged(c, "app", addTo("n/a", 2), setTo("invoice", 2))
		job, err := c.Rewind(ctx, client.RewindPlan{Spans: everything, To: to})
		l.must(err)
		l.declareCounters(c, "n/")
		l.backUp(c)
		heir := l.inherit(client.RestoreOptions{})
		l.advance(heir, 1000)
		_, err = heir.Undo(ctx, job.ID, "")
		l.refused(err, client.ErrRefused)

		l.tagged(heir, "support", addTo("n/a", 0))
		_, err = heir.Undo(ctx, job.ID, "")
		l.must(err)
		l.expect(heir, "invoice", "2")
		l.draws(heir, "n/a", 1003)
	})
}

func TestAdvanceGoesOnPastAKeyThatHoldsText(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		l.declareCounters(c, "n/")
		at := l.tagged(c, "app", addTo("n/a", 5), client.Put([]byte("m/x"), []byte("INV-7")))
		l.backUp(c)
		l.tagged(c, "app", setTo("m/x", 7))
		l.declareCounters(c, "m/")
		l.backUp(c)
		heir := l.inherit(client.RestoreOptions{At: at})
		moved, err := heir.AdvanceCounters(ctx, 1000)
		l.refused(err, client.ErrInvalid)
		l.check(moved == 1 && strings.Contains(err.Error(), `"m/x"`), "it moved %d, and ended in %v", moved, err)
		l.draws(heir, "n/a", 1006)
		l.draws(heir, "m/y", 1001)
		_, err = draw(heir, "m/x")
		l.refused(err, client.ErrInvalid)
	})
}

func TestAdvanceGivesAFloorToAPrefixThatWasDeclaredAfterTheRestore(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		l.tagged(c, "app", addTo("n/a", 5))
		l.backUp(c)
		heir := l.inherit(client.RestoreOptions{})
		l.declareCounters(heir, "n/")
		l.advance(heir, 1000)
		l.draws(heir, "n/a", 1006)
		l.draws(heir, "n/b", 1001)
	})
}
