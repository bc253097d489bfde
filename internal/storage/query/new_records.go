package query

import (
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Most damaged keys of a ledger are new records: a chosen put of text made each, and nothing has happened to it since.
// Such a chain is inert and has no trend, and the guess is that the rewind deletes the key. So it only has to be counted.
// Only chains from the index are taken so, and audit compares the result with that of judging each from its versions.

// takesNewRecords reports whether the page is a first reading of whole chains, with no span delete to raise doubts.
func (c *chainsPage) takesNewRecords() bool {
	q := c.query
	return c.passes != nil && len(c.passes.all) == 0 && len(c.known) == 0 && len(c.Erased) == 0 && c.LongChain > 0 &&
		q.Since == 0 && q.Skip == 0 && q.Rule.Undoes == 0 && len(q.Rulings) == 0 && !q.Tally && !q.OpenAdds
}

// visitNewRecord has the effect of visit, to which it leaves every other key.
func (c *chainsPage) visitNewRecord(cursor *mvcc.Cursor) bool {
	found := cursor.Peek()
	if found == nil || len(found.Writes) != 1 || found.Writes[0].Kind != chain.Text || len(found.Switches) > 0 || c.filled() {
		return c.visit(cursor)
	}
	// The write still has what the replay of earlier rewinds left on it, so Assign cannot be skipped even if its role is plain.
	found.Assign(c.query.To, c.query.Rule)
	w := &found.Writes[0]
	if w.Role != chain.Leaves || !cursor.HasChain() || found.Base.Kind != chain.Absent {
		return c.visit(cursor)
	}
	if c.begun = true; c.totals != nil {
		t := c.totals.written(w.By.Tag, w.At)
		t.Discarded, t.Deleted = t.Discarded+1, t.Deleted+1
	}
	c.count(found.Writes)
	c.omitIfLarge(c.result.Census)
	return true
}
