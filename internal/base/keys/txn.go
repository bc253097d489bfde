package keys

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Anchor returns the key whose range coordinates a transaction and remembers that it committed.
// The transaction must name at least one key or span.
func Anchor(t *pb.Txn) []byte {
	if len(t.Anchor) > 0 {
		return t.Anchor
	}
	if w := firstPointWrite(t); w != nil {
		return w.Key
	}
	return OfTxn(t)[0].Start
}

// HasAnchor reports whether the anchor that a part of a transaction names is among the part's own keys.
func HasAnchor(part *pb.Txn) bool { return part.AtReceiptKey || WritesKey(part.Then, part.Anchor) }

// NeedsReceipt reports whether a transaction can write without leaving a version of its anchor.
// A retry looks for that version; when there may be none, the range keeps a receipt instead.
// An idempotency key has a receipt of its own, which serves retries too.
func NeedsReceipt(t *pb.Txn) bool {
	return t.Idempotency == nil && (len(t.Otherwise) > 0 || len(t.Then) > 0 && firstPointWrite(t) == nil)
}

func firstPointWrite(t *pb.Txn) *pb.Write {
	for _, w := range t.Then {
		if w.Kind != pb.Write_DELETE_SPAN {
			return w
		}
	}
	return nil
}

// Age returns a transaction's place in queues. A coordinator of an older version passes on only its start.
func Age(t *pb.Txn) int64 { return cmp.Or(t.GetAge(), t.GetStart()) }

// Branch returns the writes that a transaction makes if its conditions hold, or if they do not.
func Branch(t *pb.Txn, succeeded bool) []*pb.Write {
	if succeeded {
		return t.GetThen()
	}
	return t.GetOtherwise()
}

// DeletesSpan reports whether a write names a span, and not one key.
func DeletesSpan(w *pb.Write) bool { return w.Kind == pb.Write_DELETE_SPAN }

// DeletedBySpans returns the set of the keys that a branch deletes by its spans. That leaves out those that it writes by name.
func DeletedBySpans(branch []*pb.Write) []*pb.Span {
	if !slices.ContainsFunc(branch, DeletesSpan) {
		return nil
	}
	var doomed, written []*pb.Span
	for _, w := range branch {
		if DeletesSpan(w) {
			doomed = append(doomed, OfWrite(w))
		} else {
			written = append(written, OfWrite(w))
		}
	}
	return Subtract(Normalize(doomed), Normalize(written))
}

// WritesKey reports whether a branch puts, deletes or adds to a key by name.
func WritesKey(branch []*pb.Write, key []byte) bool {
	for _, w := range branch { // a closure here escapes where this is inlined into another
		if !DeletesSpan(w) && bytes.Equal(w.Key, key) {
			return true
		}
	}
	return false
}

// Added returns the keys that a branch adds to, in its order.
func Added(branch []*pb.Write) (added [][]byte) {
	for _, w := range branch {
		if w.Kind == pb.Write_ADD {
			added = append(added, w.Key)
		}
	}
	return added
}

// OfWrite returns the keys that a write may change.
func OfWrite(w *pb.Write) *pb.Span {
	if w.Kind == pb.Write_DELETE_SPAN {
		return &pb.Span{Start: w.Key, End: w.End}
	}
	return Point(w.Key)
}

// OfCondition returns the keys that a condition reads.
func OfCondition(c *pb.Condition) *pb.Span {
	if c.Target == pb.Condition_UNCHANGED_SINCE {
		return &pb.Span{Start: c.Key, End: c.End}
	}
	return Point(c.Key)
}

// OfTxn returns the set of the keys that a transaction reads or may write.
func OfTxn(t *pb.Txn) []*pb.Span {
	if NamesOnlyKeys(t) {
		var room [8][]byte
		return Points(slices.AppendSeq(room[:0], NamedBy(t)))
	}
	spans := make([]*pb.Span, 0, len(t.Conditions)+len(t.Then)+len(t.Otherwise)+len(t.Reads))
	for _, c := range t.Conditions {
		spans = append(spans, OfCondition(c))
	}
	for _, w := range t.Then {
		spans = append(spans, OfWrite(w))
	}
	for _, w := range t.Otherwise {
		spans = append(spans, OfWrite(w))
	}
	if spans = append(spans, t.Reads...); t.AtReceiptKey {
		spans = append(spans, Point(t.Anchor))
	}
	if len(spans) == 1 {
		return spans
	}
	return Normalize(spans)
}

// TxnWithin reports whether all of a transaction's keys are in a span.
func TxnWithin(t *pb.Txn, span *pb.Span) bool {
	within := func(key, end []byte, isSpan bool) bool {
		if isSpan {
			return !Below(key, end) || Encloses(span, &pb.Span{Start: key, End: end})
		}
		return Contains(span, key)
	}
	for _, c := range t.Conditions {
		if !within(c.Key, c.End, c.Target == pb.Condition_UNCHANGED_SINCE) {
			return false
		}
	}
	for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
		for _, w := range branch {
			if !within(w.Key, w.End, DeletesSpan(w)) {
				return false
			}
		}
	}
	return (len(t.Reads) == 0 || Encloses(span, Hull(t.Reads))) && (!t.AtReceiptKey || Contains(span, t.Anchor))
}

// Written returns the set of the keys that a transaction may write.
func Written(t *pb.Txn) []*pb.Span { return OfTxn(&pb.Txn{Then: t.Then, Otherwise: t.Otherwise}) }

// ClipTxn returns the part of a transaction that is within bounds.
func ClipTxn(t *pb.Txn, bounds *pb.Span) *pb.Txn { return clipInto(&pb.Txn{}, t, bounds) }

// clipInto overwrites part, and uses its lists again.
func clipInto(part, t *pb.Txn, bounds *pb.Span) *pb.Txn {
	*part = pb.Txn{
		Client: t.Client, Sequence: t.Sequence, Attempt: t.Attempt, Start: t.Start, Sent: t.Sent, Age: t.Age,
		Tag: t.Tag, User: t.User, Alone: t.Alone, Force: t.Force, Anchor: t.Anchor, Claim: t.Claim, Yields: t.Yields, Idempotency: t.Idempotency,
		Then: clipWrites(part.Then[:0], t.Then, bounds), Otherwise: clipWrites(part.Otherwise[:0], t.Otherwise, bounds),
		Conditions: part.Conditions[:0], Reads: Clip(t.Reads, bounds), AtReceiptKey: t.AtReceiptKey && Contains(bounds, t.Anchor),
	}
	for _, c := range t.Conditions {
		if c.Target != pb.Condition_UNCHANGED_SINCE {
			if Contains(bounds, c.Key) {
				part.Conditions = append(part.Conditions, c)
			}
		} else if s := OfCondition(c); Overlap(s, bounds) {
			s = Intersect(s, bounds)
			part.Conditions = append(part.Conditions, &pb.Condition{Target: c.Target, Key: s.Start, End: s.End, At: c.At})
		}
	}
	return part
}

func clipWrites(part, writes []*pb.Write, bounds *pb.Span) []*pb.Write {
	for _, w := range writes {
		if w.Kind != pb.Write_DELETE_SPAN {
			if Contains(bounds, w.Key) {
				part = append(part, w)
			}
		} else if s := OfWrite(w); Overlap(s, bounds) {
			s = Intersect(s, bounds)
			part = append(part, &pb.Write{Kind: w.Kind, Key: s.Start, End: s.End})
		}
	}
	return part
}
