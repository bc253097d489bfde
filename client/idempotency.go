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

// setIdempotencyKey gives a transaction a key, unless that is empty. One that cannot write needs no automatic key.
func setIdempotencyKey(ctx context.Context, c *Client, t *pb.Txn, key string) (err error) {
	wanted := key != ""
	if wanted && len(t.Then)+len(t.Otherwise) == 0 {
		if wanted = !strings.HasPrefix(key, keys.AutomaticKeyPrefix); wanted {
			wanted, err = c.reached(ctx, pb.GateReceiptKeys)
		}
	}
	if wanted {
		t.Idempotency = &pb.Idempotency{Key: []byte(key), Digest: keys.Digest(t)}
	}
	return err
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
