//go:build integration

package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The rewind by tag finds the bad write off already, so only its record says that it must stay off.
func TestUndoWaitsWhileALaterRewindsRecordMayBeLost(t *testing.T) {
	inLab(t, func(l *lab) {
		c, far, key := l.atRest()
		spans, good := []client.Span{far.Span}, l.put(c, key, "good")
		l.put(c.WithTag("bad"), key, "bad")
		hasty := l.rewind(c, client.RewindPlan{Spans: spans, To: good})
		l.driver.Sleep(5 * time.Second)
		lost := l.starveMeta()
		byTag := client.RewindPlan{Spans: spans, To: good, Filter: client.Filter{Tags: []string{"bad"}}}
		l.rewind(c, byTag)
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.expect(c, key, "good")
		l.must(c.ConfirmResends(ctx))

		undo := client.RewindPlan{Undo: hasty.ID}
		_, previewErr := c.Preview(ctx, undo)
		_, err := c.Rewind(ctx, undo)
		for _, err := range []error{previewErr, err} {
			l.check(errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "ebb ranges confirm repairs"), "the undo ends with %v", err)
		}
		l.expect(c, key, "good")

		l.rewind(c, client.RewindPlan{Undo: l.rewind(c, byTag).ID}) // one from after the recovery needs no word
		l.rewind(c, byTag)
		l.must(c.ConfirmRepairs(ctx))
		l.check(l.rewind(c, undo).Account.Kept == 1, "the undo does not keep the bad write off")
		l.expect(c, key, "good")
	})
}

// A listing is never refused, and the rewind of a saved preview takes over its plan.
func TestListingASavedUndoDoesNotLetItPassALostRecord(t *testing.T) {
	inLab(t, func(l *lab) {
		c, far, key := l.atRest()
		spans, good := []client.Span{far.Span}, l.put(c, key, "good")
		l.put(c.WithTag("bad"), key, "bad")
		preview, err := c.Preview(ctx, client.RewindPlan{Undo: l.rewind(c, client.RewindPlan{Spans: spans, To: good}).ID})
		l.must(err)
		id, err := preview.Save(ctx)
		l.must(err)
		preview.Close()
		l.driver.Sleep(5 * time.Second)
		lost := l.starveMeta()
		l.rewind(c, client.RewindPlan{Spans: spans, To: good, Filter: client.Filter{Tags: []string{"bad"}}})
		l.stop(l.machinesOf(lost)...)
		l.network.Divert = nil
		l.recover(c, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		l.must(c.ConfirmResends(ctx))

		saved, err := c.SavedPreview(ctx, id)
		l.must(err)
		for _, err := range c.PlanTransactions(ctx, saved.Plan, saved.At, client.TransactionOptions{}) {
			l.must(err)
		}
		_, err = c.Rewind(ctx, saved.Plan)
		l.check(errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), "ebb ranges confirm repairs"), "the undo ends with %v", err)
		l.expect(c, key, "good")
	})
}
