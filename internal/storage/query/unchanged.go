package query

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// priorValue is a copy of what a key holds before a rewind. It shows whether the rewind alters the key at all: a queue's
// entry that came and went, or a value that was put again, has writes to discard and yet ends as it is.
//
// The copy is taken while the cursor is at the newest version, and compared when it has reached the old one, so it costs no seek.
// If the key's chain comes from the index, that nearly always shows a difference, and the copy is put off until it does not.
type priorValue struct {
	exists bool
	value  []byte
	// dueAt is the timestamp as of which the copy has yet to be taken, or 0.
	dueAt int64
}

func (p *priorValue) take(s *mvcc.Stored) {
	p.exists, p.value, p.dueAt = s.Exists, append(p.value[:0], s.Value...), 0
}

// takeAsOf comes before the present key's chain is read.
func (p *priorValue) takeAsOf(c *mvcc.Cursor, at int64) {
	if p.dueAt = at; !c.HasChain() {
		p.take(c.Load(c.AsOf(at)))
	}
}

func (p *priorValue) equals(s *mvcc.Stored) bool {
	return p.exists == s.Exists && bytes.Equal(p.value, s.Value)
}

// effectOf returns that of replaying the present key's chain, given the result.
func (p *priorValue) effectOf(c *mvcc.Cursor, writes *chain.Chain, after chain.Value) effect {
	before := writes.Current()
	e := effect{before: before.Kind != chain.Absent, after: after.Kind != chain.Absent}
	if e.unchanged = before.Kind == after.Kind && before.Number == after.Number; e.unchanged && e.before {
		if p.dueAt != 0 {
			p.take(c.Load(c.AsOf(p.dueAt)))
		}
		e.unchanged = p.equals(c.Load(c.Holding(after)))
	}
	return e
}
