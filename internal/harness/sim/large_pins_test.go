//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// undoAtAPrompt previews a pinned undo of part of a transaction past the window, beside other tenants' large pins and some
// earlier previews, each of which copies those pins. Its own pin is then released, and it is confirmed a minute later.
func (c *timed) undoAtAPrompt(earlier int) error {
	db := c.client()
	invoice, account, other := inRange(0, "invoice"), inRange(0, "account"), inRange(1, "x")
	before, err := db.Now(c.ctx)
	c.must(err)
	rewind := func(key []byte) client.Rewind {
		r, err := db.Rewind(c.ctx, client.RewindPlan{Spans: []client.Span{client.Key(key)}, To: before})
		c.must(err)
		return r
	}
	_, err = db.Txn(c.ctx, client.Txn{Then: []client.Write{client.Put(invoice, nil), client.Put(account, nil)}})
	c.must(err)
	for _, key := range [][]byte{account, other} {
		_, err = db.Put(c.ctx, key, nil)
		c.must(err)
	}
	first := rewind(invoice)
	_, err = db.Pin(c.ctx, "damage", []client.Span{client.Prefix(inRange(0, ""))}, first.At-1, 0)
	c.must(err)
	for tenant := range 32 {
		var spans []client.Span
		for i := range 120 {
			spans = append(spans, client.Key(inRange(2, fmt.Sprintf("%02d/%0250d", tenant, i))))
		}
		_, err = db.Pin(c.ctx, fmt.Sprint("tenant", tenant), spans, first.At-1, 0)
		c.must(err)
	}
	rewind(other)
	_, err = db.Configure(c.ctx, client.Settings{Retention: 3 * time.Second})
	c.must(err)
	c.driver.Sleep(20 * time.Second)

	previews := make([]*client.Preview, earlier+1)
	for i := range previews {
		previews[i], err = db.Preview(c.ctx, client.RewindPlan{Undo: first.ID})
		c.must(err)
	}
	for _, p := range previews[:earlier] {
		p.Close()
	}
	last := previews[earlier]
	defer last.Close()
	c.must(last.Refusal)
	c.must(db.Unpin(c.ctx, "damage"))
	c.during(c.onAll(c.machines, c.powerOff), time.Second) // or for ten minutes the preview's node may still have its plan
	c.driver.Sleep(time.Minute)
	_, err = db.Rewind(c.ctx, last.Confirmed())
	return err
}

func TestPreviewLosesItsUndoOncePinsFillTheirRoom(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it copies megabytes of pins on one thread")
	}
	runTimed(t, 3, func(c *timed) { c.must(c.undoAtAPrompt(0)) }) // there is room for this one's copy
	runTimed(t, 3, func(c *timed) { knownbug.Shows(t, "its history is gone", c.undoAtAPrompt(3)) })
}
