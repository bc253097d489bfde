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
type priorValue struct {
	exists bool
	value  []byte
}

func (p *priorValue) take(s *mvcc.Stored) {
	p.exists, p.value = s.Exists, append(p.value[:0], s.Value...)
}

func (p *priorValue) equals(s *mvcc.Stored) bool {
	return p.exists == s.Exists && bytes.Equal(p.value, s.Value)
}

// equalsReplay is equals for the result of replaying the present key's chain.
func (p *priorValue) equalsReplay(c *mvcc.Cursor, after chain.Value) bool {
	kind, number := chain.KindOf(p.exists, p.value)
	return kind == after.Kind && number == after.Number && (kind == chain.Absent || p.equals(c.Load(c.Holding(after))))
}
