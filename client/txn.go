package client

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Txn is a strictly serializable transaction over any keys. If all of If hold, Then is applied, and
// otherwise Else. A branch may write each key once.
type Txn struct {
	If         []Condition
	Then, Else []Write
	// Reads are read in the state that the conditions saw, before the transaction's own writes.
	Reads []Span
	// Tag, if set, replaces the client's.
	Tag string
	// Force lets the writes lower or delete counters. It needs the admin right over the keys written.
	Force bool
	// IdempotencyKey, if set, makes it safe to run the transaction again from any process, as after ErrUnknownOutcome
	// or a crash. It applies once, and every run gets the first result, even if that was a failed condition.
	//
	// A key counts for one user, whatever the transaction writes. It is remembered for the retention window, and for
	// at least an hour. See also ErrKeyReused and ErrRewound. A client's own retries need no key, and one costs a further range.
	IdempotencyKey string
	// ForgetFailure leaves IdempotencyKey unused if If does not hold, so that a program can read again, and send another
	// transaction with the same key. At most one of them all applies. It rules out Else.
	ForgetFailure bool
	// Turn is the one that the transaction ends, if any.
	Turn Turn
}

// TxnResult is what a transaction did.
type TxnResult struct {
	// Succeeded reports whether the conditions held.
	Succeeded bool
	// At is the commit timestamp, or ReadAt if the branch taken has no writes.
	At Timestamp
	// ReadAt is the timestamp of the state that the conditions saw.
	ReadAt Timestamp
	// Sums has the result of each Add of the branch taken, in the branch's order.
	Sums []int64
	// Reads lists the rows in Txn.Reads, if there were any spans. They are fetched as of ReadAt when
	// it is ranged over, so an error from it says nothing about the transaction.
	Reads *Listing[Row]
	// Replayed says that the result comes from the receipt of Txn.IdempotencyKey. If the error is then ErrTooOld,
	// the transaction committed at At, but its sums are no longer known.
	Replayed bool
}

// Comparison is how what is stored must compare with what a condition names.
type Comparison int

// The comparisons. Values compare as bytes.
const (
	Equal    = Comparison(pb.Condition_EQUAL)
	NotEqual = Comparison(pb.Condition_NOT_EQUAL)
	Less     = Comparison(pb.Condition_LESS)
	Greater  = Comparison(pb.Condition_GREATER)
)

// Condition is something that a transaction requires.
type Condition struct {
	wire *pb.Condition
	err  error
}

// Exists holds if the key has a value.
func Exists(key []byte) Condition { return CompareWrittenAt(key, NotEqual, 0) }

// Absent holds if the key has no value.
func Absent(key []byte) Condition { return WrittenAt(key, 0) }

// ValueIs holds if the key has this value.
func ValueIs(key, value []byte) Condition { return CompareValue(key, Equal, value) }

// WrittenAt holds if the key's value was written at this timestamp. 0 stands for an absent key.
func WrittenAt(key []byte, at Timestamp) Condition { return CompareWrittenAt(key, Equal, at) }

// CompareValue compares the key's value with value. It never holds if the key is absent.
func CompareValue(key []byte, how Comparison, value []byte) Condition {
	return Condition{wire: &pb.Condition{Target: pb.Condition_VALUE, Comparison: pb.Condition_Comparison(how), Key: key, Value: value}}
}

// CompareWrittenAt compares when the key's value was written, or 0 if it is absent, with at.
func CompareWrittenAt(key []byte, how Comparison, at Timestamp) Condition {
	return Condition{wire: &pb.Condition{Target: pb.Condition_WRITTEN_AT, Comparison: pb.Condition_Comparison(how), Key: key, At: int64(at)}}
}

// AtLeast holds if the key's number, before the transaction's writes, is n or more. An absent key
// counts as 0. If the value is no number, and no other condition is false, the error is ErrInvalid.
func AtLeast(key []byte, n int64) Condition { return compareNumber(key, pb.Condition_AT_LEAST, n) }

// AtMost is like AtLeast, and holds if the number is n or less.
func AtMost(key []byte, n int64) Condition { return compareNumber(key, pb.Condition_AT_MOST, n) }

func compareNumber(key []byte, how pb.Condition_Comparison, n int64) Condition {
	return Condition{wire: &pb.Condition{Target: pb.Condition_NUMBER, Comparison: how, Key: key, Number: n}}
}

// Unchanged holds if no key in span has been written, deleted, rewound or erased after since.
// To rely on a scan, give its Listing.At. A time from another call may be later, even if that call came first.
func Unchanged(span Span, since Timestamp) Condition {
	s, err := span.wire()
	return Condition{&pb.Condition{Target: pb.Condition_UNCHANGED_SINCE, Key: s.GetStart(), End: s.GetEnd(), At: int64(since)}, err}
}

// Write is one change that a transaction makes.
type Write struct {
	kind            pb.Write_Kind
	key, end, value []byte
	amount          int64
	err             error
}

// Put sets a key's value.
func Put(key, value []byte) Write { return Write{kind: pb.Write_PUT, key: key, value: value} }

// Add adds n to a key whose value is a signed 64-bit integer in decimal. An absent key counts as 0.
// Any other value, or an overflow, fails the whole transaction with ErrInvalid.
//
// Unlike a put, an add can be taken back by a rewind while later ones stay.
func Add(key []byte, n int64) Write { return Write{kind: pb.Write_ADD, key: key, amount: n} }

// Delete deletes a key.
func Delete(key []byte) Write { return Write{kind: pb.Write_DELETE, key: key} }

// DeleteSpan deletes every key in span. A later Put in the same branch may give one of them a value again.
// An earlier Put to one of them, or an Add, is ErrInvalid.
func DeleteSpan(span Span) Write {
	s, err := span.wire()
	return Write{kind: pb.Write_DELETE_SPAN, key: s.GetStart(), end: s.GetEnd(), err: err}
}

func (t Txn) wire() (*pb.Txn, error) {
	var bad error
	write := func(w Write) *pb.Write {
		bad = cmp.Or(bad, w.err)
		return &pb.Write{Kind: w.kind, Key: w.key, End: w.end, Value: w.value, Amount: w.amount}
	}
	condition := func(c Condition) *pb.Condition {
		bad = cmp.Or(bad, c.err)
		return c.wire
	}
	wire := &pb.Txn{Conditions: each(t.If, condition), Then: each(t.Then, write), Otherwise: each(t.Else, write), Tag: t.Tag, Force: t.Force}
	wire.Claim, wire.Age = t.Turn.Owner, int64(t.Turn.Age)
	reads, err := wireSpans(t.Reads)
	wire.Reads = reads
	return wire, cmp.Or(bad, err)
}

// Txn runs a transaction. If its conditions fail and it has no Else, the error is ErrConditionFailed
// and the result is still filled in.
func (c *Client) Txn(ctx context.Context, t Txn) (TxnResult, error) {
	wire, err := t.prepare(ctx, c)
	if err != nil {
		return TxnResult{}, err
	}
	done, err := c.commit(ctx, wire)
	if err != nil {
		return TxnResult{}, err
	}
	return t.conclude(ctx, c, done)
}

// prepare returns the transaction as a client sends it.
func (t Txn) prepare(ctx context.Context, c *Client) (*pb.Txn, error) {
	t.Tag = cmp.Or(t.Tag, c.tag)
	wire, err := t.wire()
	if err != nil {
		return nil, err
	}
	return wire, t.setIdempotencyKey(ctx, c, wire)
}

// conclude returns what a client says of the transaction, once that has been decided.
func (t Txn) conclude(ctx context.Context, c *Client, done *pb.TxnResult) (TxnResult, error) {
	result := TxnResult{Succeeded: done.Succeeded, At: Timestamp(done.At), ReadAt: Timestamp(done.ReadAt), Sums: done.Sums, Replayed: done.Replayed}
	if err := checkReplayed(done); err != nil {
		return result, err
	}
	if len(t.Reads) > 0 {
		result.Reads = c.Scan(ctx, t.Reads, ScanOptions{At: result.ReadAt})
	}
	if !result.Succeeded && len(t.Else) == 0 {
		return result, errorf(ErrConditionFailed, "the transaction's conditions did not hold at %v", result.ReadAt)
	}
	return result, nil
}

// Batch makes writes that have nothing to do with each other, such as the rows of an import, and
// returns the commit timestamp. They commit together, within the limits of a transaction, but to a
// rewind each stands alone: it may take back one and leave the next. A batch cannot delete a span.
func (c *Client) Batch(ctx context.Context, writes []Write) (Timestamp, error) {
	wire, err := Txn{Then: writes, Tag: c.tag}.wire()
	if err != nil {
		return 0, err
	}
	wire.Alone = true
	done, err := c.commit(ctx, wire)
	return Timestamp(done.GetAt()), err
}
