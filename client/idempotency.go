package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxIdempotencyKey is the most bytes that Txn.IdempotencyKey may have.
const MaxIdempotencyKey = keys.MaxIdempotencyKey

var (
	// ErrKeyReused is a transaction whose idempotency key has been used for a different one. It is also ErrInvalid.
	// Error.FirstUse says what became of that one.
	ErrKeyReused = fmt.Errorf("%w: idempotency key reused", ErrInvalid)
	// ErrRewound is a transaction that was sent before with its idempotency key, committed, and has since been taken back
	// in whole or in part. Nothing was written again. To make its writes anew, give it another key.
	ErrRewound = errors.New("taken back by a rewind")
)

// FirstUse describes the transaction that has used an idempotency key.
type FirstUse struct {
	// At is when it was decided. If it wrote, that is its commit timestamp.
	At Timestamp
	// Succeeded reports whether its conditions held.
	Succeeded bool
}

// setIdempotencyKey gives wire the transaction's key, if it has one. One that cannot write needs no automatic key.
func (t Txn) setIdempotencyKey(ctx context.Context, c *Client, wire *pb.Txn) error {
	writes := len(t.Then)+len(t.Else) > 0
	if t.IdempotencyKey == "" || !writes && strings.HasPrefix(t.IdempotencyKey, keys.AutomaticKeyPrefix) {
		return nil
	}
	if !writes || t.ForgetFailure {
		switch upgraded, err := c.reached(ctx, pb.GateReceiptKeys); {
		case err != nil:
			return err
		case !upgraded && t.ForgetFailure:
			return failure(ctx, (&pb.Policy{Settings: &pb.Settings{Version: c.version.Load()}}).Require(pb.GateReceiptKeys, "forgetting a failure"))
		case !upgraded:
			return nil
		}
	}
	wire.Idempotency = &pb.Idempotency{Key: []byte(t.IdempotencyKey), Digest: keys.Digest(wire), ForgetFailure: t.ForgetFailure}
	return nil
}

// checkReplayed returns why a transaction that was found by its idempotency key does not simply get its first answer, or nil.
func checkReplayed(done *pb.TxnResult) error {
	switch {
	case done.Rewound:
		return errorf(ErrRewound, "the transaction with this idempotency key committed at %d, and a rewind has since taken it back; "+
			"nothing was written again, and to write it anew takes another key", done.At)
	case done.Erased:
		return errorf(ErrErased, "the transaction with this idempotency key committed at %d, and nothing was written again; some of its keys have since been erased", done.At)
	case done.Untraceable:
		return errorf(ErrTooOld, "the transaction with this idempotency key committed at %d, and nothing was written again; "+
			"the history that has its sums, and shows whether it was taken back, can no longer be read", done.At)
	}
	return nil
}
