package keys

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxIdempotencyKey is the most bytes that an idempotency key may have.
	MaxIdempotencyKey = 255
	// HashBytes is the length of a receipt's id, and of a transaction's digest.
	HashBytes = 16
	// AutomaticKeyPrefix marks an idempotency key that a client has made up for the copies of one call. Those are all the same,
	// so its receipt can stay under the transaction's own anchor, which costs no further range.
	AutomaticKeyPrefix = "ebb-auto:"
	// datedKeyPrefix is followed by a time that had passed when the key was made, and a colon.
	datedKeyPrefix = AutomaticKeyPrefix + "at:"
	// receiptKeyPrefix sorts after all text. It is part of the disk format.
	receiptKeyPrefix = "\xff\xffreceipt/"
)

// HasCallersKey reports whether a transaction has an idempotency key that a different transaction may come with too.
func HasCallersKey(t *pb.Txn) bool {
	return t.GetIdempotency() != nil && !bytes.HasPrefix(t.Idempotency.Key, []byte(AutomaticKeyPrefix))
}

// DatedKey returns an automatic idempotency key that says when it was made.
func DatedKey(date int64, unique string) string {
	return datedKeyPrefix + strconv.FormatInt(date, 10) + ":" + unique
}

// DateOfKey returns the date of such a key, or 0 for any other.
func DateOfKey(key []byte) int64 {
	rest, dated := bytes.CutPrefix(key, []byte(datedKeyPrefix))
	digits, _, ended := bytes.Cut(rest, []byte(":"))
	if !dated || !ended {
		return 0
	}
	date, err := strconv.ParseInt(string(digits), 10, 64)
	if err != nil {
		return 0
	}
	return date
}

// UsesUpKey reports whether a transaction leaves the receipt of an idempotency key if its conditions hold, or if they do not.
func UsesUpKey(t *pb.Txn, succeeded bool) bool {
	return t.Idempotency != nil && (succeeded || !t.Idempotency.ForgetFailure)
}

// ReceiptKey returns the anchor of every transaction that has a caller's idempotency key. It is a place among the users' keys,
// so that some range answers for it, and never has a version. The user is left to ReceiptID.
func ReceiptKey(idempotencyKey []byte) []byte {
	sum := sha256.Sum256(idempotencyKey)
	return append([]byte(receiptKeyPrefix), sum[:8]...)
}

// ReceiptKeys returns the span of all those.
func ReceiptKeys() *pb.Span { return Prefix([]byte(receiptKeyPrefix)) }

// ReceiptID names a transaction's receipt among those of its anchor. Receipts store it, so it is part of the disk format.
func ReceiptID(t *pb.Txn) [HashBytes]byte {
	var room [128]byte
	head, user := room[:0], t.User
	if added := t.Idempotency.GetUserAdded(); added != 0 { // which is far above the length of any name
		head = binary.AppendUvarint(head, uint64(added))
	}
	sum := sha256.Sum256(append(append(binary.AppendUvarint(head, uint64(len(user))), user...), t.Idempotency.GetKey()...))
	return [HashBytes]byte(sum[:])
}

// TraceID names the traces that a transaction with an idempotency key leaves at the keys that it writes. It is part of the disk format too.
func TraceID(t *pb.Txn) []byte {
	id := ReceiptID(t)
	id[0] = ^id[0]
	return id[:]
}

// SameIdempotencyKey reports whether two transactions, or parts of them, have one user and one idempotency key.
func SameIdempotencyKey(a, b *pb.Txn) bool {
	return a.Idempotency != nil && string(a.Idempotency.Key) == string(b.Idempotency.GetKey()) &&
		a.User == b.User && a.Idempotency.UserAdded == b.Idempotency.GetUserAdded()
}

// Digest hashes a transaction's conditions, writes and reads. Receipts store it, so it is part of the disk format. That is why it
// does not hash the protobuf encoding, which may change.
//
// The tag is left out. A request that one deploy sent must still count as the same when the next deploy sends it again.
func Digest(t *pb.Txn) []byte {
	h, head := sha256.New(), make([]byte, 0, 64)
	step := func(fields [3][]byte, numbers ...int64) {
		head = head[:0]
		for _, n := range append(numbers, int64(len(fields[0])), int64(len(fields[1])), int64(len(fields[2]))) {
			head = binary.AppendVarint(head, n)
		}
		for _, b := range [...][]byte{head, fields[0], fields[1], fields[2]} {
			h.Write(b)
		}
	}
	const condition, then, otherwise, read = 0, 1, 2, 3
	for _, c := range t.Conditions {
		step([3][]byte{c.GetKey(), c.GetEnd(), c.GetValue()}, condition, int64(c.GetTarget()), int64(c.GetComparison()), c.GetAt(), c.GetNumber())
	}
	for _, w := range t.Then {
		step([3][]byte{w.Key, w.End, w.Value}, then, int64(w.Kind), w.Amount)
	}
	for _, w := range t.Otherwise {
		step([3][]byte{w.Key, w.End, w.Value}, otherwise, int64(w.Kind), w.Amount)
	}
	for _, s := range t.Reads {
		step([3][]byte{s.Start, s.End}, read)
	}
	return h.Sum(nil)[:HashBytes]
}

func checkIdempotency(t *pb.Txn) error {
	i := t.Idempotency
	switch {
	case t.AtReceiptKey && (!HasCallersKey(t) || !bytes.Equal(t.Anchor, ReceiptKey(i.Key))):
		return invalid("the anchor is not the receipt key of a caller's idempotency key")
	case i == nil:
		return nil
	case len(i.Key) == 0 || len(i.Digest) != HashBytes:
		return invalid("the idempotency key is empty, or has no digest")
	case i.ForgetFailure && len(t.Otherwise) > 0:
		return invalid("a transaction that writes if its conditions fail cannot have that failure forgotten")
	case len(i.Trace) > 0:
		return invalid("only a range gives a transaction its trace")
	}
	return within("the idempotency key", len(i.Key), "bytes", MaxIdempotencyKey)
}
