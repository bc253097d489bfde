package commit

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A transaction with an idempotency key leaves a trace at each key that it writes. replica/trace.go says why.

// traceOf returns nil if a transaction leaves none.
func traceOf(t *pb.Txn) []byte {
	if t.Idempotency == nil {
		return nil
	}
	return keys.TraceID(t)
}

// traceCommand leaves out a write of nothing but the anchor, which shares the fate of its receipt.
func traceCommand(c *pb.Command, t *pb.Txn, anchor []byte) {
	if t.Idempotency != nil && (len(c.Writes) > 1 || !keys.WritesKey(c.Writes, anchor)) {
		c.Trace = traceOf(t)
	}
}

// traceLocked gives a transaction's trace to the part of it that a lock keeps.
func traceLocked(kept, t *pb.Txn) {
	if trace := traceOf(t); trace != nil {
		if kept.Idempotency = kept.Idempotency.CloneVT(); kept.Idempotency == nil {
			kept.Idempotency = new(pb.Idempotency)
		}
		kept.Idempotency.Trace = trace
	}
}
