package meta

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// This file counts the time in which freezes and pins do not age. pb/skips.go has the rule.

// SkippedTotal is the record that a backup must take with the freezes and pins, whose expiries count from it.
const SkippedTotal = skippedKey

// skipped includes what the next tick has yet to store.
func (w window) skipped() int64 {
	if w.ticked == 0 {
		return w.skippedAtTick
	}
	return w.skippedAtTick + max(0, w.now-w.ticked-pb.TickGrace)
}

func (w window) tick(tx *Tx) {
	tx.putInt(tickedKey, w.now)
	if w.skipped() > w.skippedAtTick {
		tx.putInt(skippedKey, w.skipped())
	}
}

// Skipped returns the total as of the transaction's snapshot.
func (tx *Tx) Skipped() (int64, error) {
	w, err := tx.peekWindow()
	return w.skipped(), err
}

// postpone brings a named pin's expiry up to date.
func (w window) postpone(r *pb.PinRecord) {
	if by := w.skipped() - r.Skipped; by > 0 && r.Pin.Expires != 0 && keys.PinKind(r.Pin.Name) == keys.NamedPin {
		r.Pin.Expires, r.Skipped = r.Pin.Expires+by, w.skipped()
	}
}
