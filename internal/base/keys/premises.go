package keys

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A repair can take away what a good transaction relied on, such as the invoice that a fee was charged for. To report that,
// a transaction's conditions are stored with one of its versions, as its premises. They have no bearing on any read or rewind.
//
// A condition on a key that the transaction puts or deletes is left out: the transaction builds on that key, so a repair
// either leaves what it found there, or discards it. That covers most of what Update and idempotency keys check.

const (
	// MaxPremises bounds their encoding. Of more, the first are kept, and marked as partial.
	MaxPremises = 4096
	// usualPremises is the size up to which they are encoded without allocating.
	usualPremises = 512
	// maxPremiseValue is the longest value that a premise compares with. For a longer one, it asks that the key be as it was.
	// So it does in place of any equality, or a copy of the value would outlive its key.
	maxPremiseValue = 64
	// manyWrites is the size of a branch in which looking up each condition's key would cost more than it saves.
	manyWrites = 64
)

// NotePremises sets Write.Premises in one write of a transaction's first branch, if it has any, and clears what its sender has set.
func NotePremises(t *pb.Txn, record bool) {
	var carrier *pb.Write
	var room [usualPremises]byte
	premises := room[:0]
	if record && len(t.Conditions) > 0 && !t.Alone {
		if carrier = carrierOf(t); carrier != nil {
			premises = appendPremises(premises, t, carrier.Key)
		}
	}
	for _, branch := range [...][]*pb.Write{t.Then, t.Otherwise} {
		for _, w := range branch {
			// A request that is served again is left untouched, since the first serving may still be reading it.
			if w == carrier && !bytes.Equal(w.Premises, premises) {
				w.Premises = slices.Clone(premises)
			} else if w != carrier && w.Premises != nil {
				w.Premises = nil
			}
		}
	}
}

// carrierOf prefers an add that a condition guards, which then needs no key. It avoids other adds, which may be to a key that repairs leave.
func carrierOf(t *pb.Txn) (carrier *pb.Write) {
	for _, w := range t.Then[:min(len(t.Then), manyWrites)] {
		guards := func(c *pb.Condition) bool { return c.Target == pb.Condition_NUMBER && bytes.Equal(c.Key, w.Key) }
		switch adds := w.Kind == pb.Write_ADD; {
		case w.Kind == pb.Write_DELETE_SPAN:
		case adds && slices.ContainsFunc(t.Conditions, guards):
			return w
		case carrier == nil, !adds && carrier.Kind == pb.Write_ADD:
			carrier = w
		}
	}
	return carrier
}

// appendPremises appends the encoding of a pb.Premises.
func appendPremises(dst []byte, t *pb.Txn, own []byte) []byte {
	const conditionsTag, partialTag = 1<<3 | 2, 2 << 3
	for i, c := range t.Conditions {
		overwrites := func(w *pb.Write) bool {
			return (w.Kind == pb.Write_PUT || w.Kind == pb.Write_DELETE) && bytes.Equal(w.Key, c.Key)
		}
		ofOneKey := c.Target != pb.Condition_UNCHANGED_SINCE || len(c.Key) > 0 && IsPoint(&pb.Span{Start: c.Key, End: c.End})
		// Update lists its conditions as it does its keys, and mostly writes them in that order.
		if ofOneKey && (i < len(t.Then) && overwrites(t.Then[i]) || slices.ContainsFunc(t.Then[:min(len(t.Then), manyWrites)], overwrites)) {
			continue
		}
		premise := pb.Condition{Target: c.Target, Comparison: c.Comparison, Key: c.Key, End: c.End, Value: c.Value, Number: c.Number}
		if c.Target == pb.Condition_UNCHANGED_SINCE || c.Target == pb.Condition_WRITTEN_AT && c.At != 0 ||
			c.Target == pb.Condition_VALUE && (c.Comparison == pb.Condition_EQUAL || len(c.Value) > maxPremiseValue) {
			premise.Target, premise.Comparison, premise.Value, premise.Number = pb.Condition_UNCHANGED_SINCE, 0, nil, 0
		}
		if !ofOneKey {
			premise.Number = spanPremise
		} else if premise.End = nil; bytes.Equal(c.Key, own) {
			premise.Key = nil
		}
		size := premise.SizeVT()
		if len(dst)+1+binary.MaxVarintLen16+size > MaxPremises {
			return append(dst, partialTag, 1)
		}
		dst = binary.AppendUvarint(append(dst, conditionsTag), uint64(size))
		dst = slices.Grow(dst, size)[:len(dst)+size]
		_, _ = premise.MarshalToSizedBufferVT(dst[len(dst)-size:]) // generated marshalling has no failing path
	}
	return dst
}

// Satisfies reports whether the result of comparing two things is as a condition asks.
func Satisfies(order int, c pb.Condition_Comparison) bool {
	switch c {
	case pb.Condition_EQUAL:
		return order == 0
	case pb.Condition_NOT_EQUAL:
		return order != 0
	case pb.Condition_LESS:
		return order < 0
	case pb.Condition_AT_LEAST:
		return order >= 0
	case pb.Condition_AT_MOST:
		return order <= 0
	default:
		return order > 0
	}
}

// MaxCheckedPremises is the most that one query may ask about.
const MaxCheckedPremises = 2000

func checkPremises(plan *pb.PlanQuery) error {
	q := plan.Premises
	if q == nil && plan.AfterRewind != nil || q != nil && (plan.Committed == (plan.AfterRewind != nil) || plan.Committed != plan.Rule.Selective()) {
		return invalid("premises are judged by a committed rewind's rule, or else after a preview")
	}
	for i, p := range q.GetCheck() {
		if p.GetCondition() == nil || i > 0 && bytes.Compare(q.Check[i-1].Condition.Key, p.Condition.Key) > 0 {
			return invalid("each premise needs a condition, and they must be in the order of their keys")
		}
	}
	if q != nil && len(q.Check) == 0 {
		return CheckSpans(q.About)
	}
	return within("the query", len(q.GetCheck()), "premises", MaxCheckedPremises)
}

// OfPremise returns the keys that a premise is about. It must have its key.
func OfPremise(c *pb.Condition) *pb.Span {
	if c.Target == pb.Condition_UNCHANGED_SINCE && c.Number == spanPremise {
		return &pb.Span{Start: c.Key, End: c.End}
	}
	return Point(c.Key)
}

// spanPremise, as its number, tells a premise about a span from one about a key. An empty end cannot, since it means "to the last key".
const spanPremise = 1
