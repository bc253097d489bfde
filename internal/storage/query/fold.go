package query

import (
	"slices"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// fold counts the writes that have been gathered, and sends them as a chain.Fold, if they allow that.
// A page that has to have their census may take only so many.
func (c *chainsPage) fold(cursor *mvcc.Cursor, form chain.Form, base chain.Value, mostWrites int) bool {
	q := c.query
	if !q.FoldAdds || q.Since != 0 || q.Rule.ByKey() || c.countsOnly || c.sliced() {
		return false
	}
	if form&chain.Long == 0 && !c.result.Census.Omitted { // the planner would spend a round trip to save little memory
		return false
	}
	f, open := chain.FoldOf(base, c.writes, q.To)
	if open > 0 && cursor.FromIndex() && c.mayOmit(uint64(open)) {
		chain.Omit(c.result.Census)
	} else if open == 0 || len(c.writes) > mostWrites {
		return false
	}
	if c.countRead(cursor, c.writes); cursor.FromIndex() {
		c.omitIfLarge(c.result.Census)
	}
	if form != 0 || !chain.Inert(base, c.writes, q.To) {
		c.size -= len(c.result.Chains)
		c.result.Chains = chain.AppendFold(c.result.Chains, form, cursor.Key(), base, f, q.To)
		c.size += len(c.result.Chains)
	}
	return true
}

// appendOpenAdds packs those of a key's writes that ChainsQuery.open_adds asks for. It spoils them.
func appendOpenAdds(buf, key []byte, writes []chain.Write, origin int64) []byte {
	writes = slices.DeleteFunc(writes, func(w chain.Write) bool { return w.Kind != chain.Add || !w.Role.Open() })
	if len(writes) == 0 {
		return buf
	}
	return chain.Append(buf, 0, key, chain.Value{}, writes, origin)
}
