package ledger

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/ebbkv/ebb/client"
)

// write is one key of a transaction.
type write struct {
	key   uint64
	value int64 // or the amount
	kind  writeKind
}

type writeKind uint8

const (
	put writeKind = iota
	add
	// left is a put that no repair takes back.
	left
	// derived is an add to no real key, but to the checksum of the rows that a listing returns.
	derived
)

// txn is a transaction that committed.
type txn struct {
	at     int64
	bad    bool
	writes []write
	// invoice is the key of the invoice that it issued, or 0.
	invoice uint64
}

// observation is something that an answer said of one key at one timestamp.
type observation struct {
	key   uint64
	at    int64
	value int64
	claim claim
}

type claim uint8

const (
	holds claim = iota
	absent
	atLeast
	below
	sumsTo // of a derived key, which is 0 if absent
)

func (c claim) String() string {
	return [...]string{"holds", "is absent:", "is at least", "is below", "sums to"}[c]
}

// ambiguous is a transaction of unknown outcome. If it committed, key has a version with value, and no other transaction writes one.
type ambiguous struct {
	txn
	key, value []byte
}

// Journal is the service's own record of what it was told.
type Journal struct {
	mu           sync.Mutex
	txns         []txn
	observations []observation
	ambiguities  []ambiguous
}

func (j *Journal) committed(t txn) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.txns = append(j.txns, t)
}

func (j *Journal) observe(key []byte, at client.Timestamp, c claim, value int64) {
	o := observation{keyID(key), int64(at), value, c}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.observations = append(j.observations, o)
}

func (j *Journal) ambiguous(d ambiguous) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.ambiguities = append(j.ambiguities, d)
}

// Resolve takes the store's word on the transactions of unknown outcome, once traffic has stopped.
// Either outcome is right if every other answer agrees with it.
func (j *Journal) Resolve(ctx context.Context, c *client.Client) error {
	for _, d := range j.ambiguities {
		for v, err := range c.History(ctx, d.key, client.HistoryOptions{}).All() {
			if err != nil {
				return fmt.Errorf("the history of %s: %w", d.key, err)
			}
			if bytes.Equal(v.Value, d.value) {
				d.at = int64(v.At) // the oldest, since an undo may have brought the value back
			}
		}
		if d.at != 0 {
			j.committed(d.txn)
		}
	}
	j.ambiguities = nil
	return nil
}
