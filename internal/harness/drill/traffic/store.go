// Package traffic loads the drill's data and runs its mixes against any Store, at a fixed offered
// rate, with every answer judged by the record.
package traffic

import (
	"context"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/harness/drill/record/books"
)

var (
	// ErrNotWritten marks the error of a write that surely had no effect. After any other error the outcome is unknown.
	ErrNotWritten = errors.New("nothing was written")
	// ErrBusy is ErrNotWritten where trying again may help.
	ErrBusy = fmt.Errorf("%w", ErrNotWritten)
)

// Row is what a store says of one key.
type Row struct {
	Key, Value []byte
	Exists     bool
	At         int64 // when it was written
	Tag        string
	Pending    bool // shown to a transfer before it had committed
}

// Put is one key of a batch. A nil Value deletes it.
type Put struct{ Key, Value []byte }

// Store is a multi-version store whose timestamps order its writes and reads.
type Store interface {
	// Get is a linearizable read. It returns the timestamp that it read at.
	Get(ctx context.Context, key []byte) (row Row, readAt int64, err error)
	// Scan calls f for each key from start up to end, in order, as of at (0: linearizable).
	// A row's bytes are valid only during the call.
	Scan(ctx context.Context, start, end []byte, at int64, f func(Row)) (readAt int64, err error)
	// Write commits the puts at one timestamp.
	Write(ctx context.Context, tag string, puts ...Put) (at int64, err error)
	// Transfer reads both keys, tells saw, and writes both if neither has changed since. If one has, it starts again.
	Transfer(ctx context.Context, puts [2]Put, saw func([2]Row)) (at int64, err error)
}

// Adder is a Store that has adds. Any other makes all its transfers by reading and writing.
type Adder interface {
	// TransferByAdds moves an amount between two balances, unless that would take the first below least, and notes the answer in b.
	TransferByAdds(ctx context.Context, b *books.Books, from, to []byte, amount, least int64) error
}
