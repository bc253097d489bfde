package meta

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A client that hears nothing asks another node, and the try that it left may be carried out at any time
// afterwards: it could release a pin that has been taken again, or bring back a user. So a client's change
// leaves a receipt, and commits only if there is none. Receipts are dropped in the order that their calls
// began, and a call that began before the floor, up to which they have been dropped, is refused.

const (
	receiptPrefix   = "receipt/"
	receiptFloorKey = "receipt-floor"
	// receiptLife is how long after it began a call can be tried, in microseconds.
	receiptLife = int64(time.Minute / time.Microsecond)
	// maxDropped bounds the receipts that one change drops.
	maxDropped = 1000
)

// For returns a DB whose one change is made at most once for all the tries of a call. A nil call has no such guard.
func (db *DB) For(call *pb.Call) *DB { return &DB{rt: db.rt, router: db.router, call: call} }

// Result is a generated message.
type Result interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
	Reset()
}

// Once is Update for a client's change. If an earlier try made it, f does not run, and result gets
// what that try's f put in it. A change without a result passes nil. The records in prefetch are read with the receipt.
// The change's entry in the audit log commits with it.
func (db *DB) Once(ctx context.Context, result Result, f func(tx *Tx) error, prefetch ...string) error {
	call := db.call
	if call == nil {
		return db.Update(ctx, func(tx *Tx) error {
			if len(prefetch) > 0 {
				if err := tx.Prefetch(prefetch...); err != nil {
					return err
				}
			}
			return tx.makeChange(f)
		})
	}
	if result == nil {
		result = new(pb.Call) // any empty message will do
	}
	key := fmt.Sprintf("%s/%016x/%d", receiptsFrom(call.Start), call.Client, call.Sequence)
	return db.Update(ctx, func(tx *Tx) error {
		if err := tx.Prefetch(append([]string{key, receiptFloorKey}, prefetch...)...); err != nil {
			return err
		}
		receipt, err := tx.Get(key)
		if err != nil {
			return err
		}
		if receipt.At != 0 {
			result.Reset()
			return result.UnmarshalVT(receipt.Value)
		}
		floor, err := tx.Get(receiptFloorKey)
		if err != nil {
			return err
		}
		if call.Start < max(intOf(floor), tx.at-receiptLife) || call.Start > tx.at+receiptLife {
			return pb.Errorf(pb.Code_STALE, "the request was sent too long ago")
		}
		if err := tx.makeChange(f); err != nil {
			return err
		}
		tx.PutMessage(key, result)
		return tx.dropReceipts(intOf(floor))
	})
}

func (tx *Tx) makeChange(f func(*Tx) error) error {
	if err := f(tx); err != nil {
		return err
	} else if err := tx.Confirm(); err != nil {
		return err
	}
	return tx.Audit("")
}

func receiptsFrom(start int64) string { return fmt.Sprintf("%s%016x", receiptPrefix, start) }

// dropReceipts drops those that have expired. It seldom does, since moving the floor makes every other change start again.
func (tx *Tx) dropReceipts(floor int64) error {
	expiry := tx.at - receiptLife
	if expiry-floor < receiptLife {
		return nil
	}
	expired, err := tx.scan(newListing(receiptPrefix, []Option{Below(receiptsFrom(expiry)), Limit(maxDropped)}))
	for _, e := range expired {
		tx.Delete(e.Key)
	}
	tx.putInt(receiptFloorKey, expiry)
	return err
}
