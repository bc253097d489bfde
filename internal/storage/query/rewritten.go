package query

import "github.com/ebbkv/ebb/internal/storage/chain"

// noteRewritten counts a key under Summary.data n times, if a put or an add has changed a value that it had.
// The keys of an outbox are only made and deleted, so a preview never advises leaving such a prefix.
func (c *changes) noteRewritten(writes *chain.Chain, n uint64) {
	exists := writes.Base.Kind != chain.Absent
	for i := range writes.Writes {
		w := &writes.Writes[i]
		if !w.On || w.Kind == chain.Pass {
			continue
		}
		if exists && w.Kind != chain.Absent {
			c.summary.Data = countUnder(c.summary.Data, chain.Prefix(writes.Key), n)
			return
		}
		exists = w.Kind != chain.Absent
	}
}
