//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/client"
)

// table is the rows, and what is written to them. Row r is in the transactions numbered r modulo rows/keys.
type table struct {
	rows, keys int
	rewritten  float64
}

// The writes that a row can have, in order.
const (
	loaded = iota
	first
	second
	later
)

var all = []client.Span{client.Prefix([]byte("inv/"))}

func key(row int) []byte { return fmt.Appendf(nil, "inv/%09d", row) }

func value(row, write int) []byte { return fmt.Appendf(nil, `{"net":%d,"write":%d}`, row, write) }

func (t table) isRewritten(row int) bool {
	return float64(rand.NewPCG(uint64(row), 1).Uint64()>>11)/(1<<53) < t.rewritten
}

// load writes each row three times, and returns a timestamp between the first two.
func (t table) load(ctx context.Context, db *client.Client) (client.Timestamp, error) {
	if err := t.batches(ctx, db, loaded); err != nil {
		return 0, err
	}
	to, err := db.Now(ctx)
	for write := first; write <= second && err == nil; write++ {
		if t.keys == 1 {
			err = t.batches(ctx, db, write)
		} else {
			err = t.transactions(ctx, db, write)
		}
	}
	return to, err
}

// rewind goes back to a timestamp, writes the rows that are to be written again, and returns the rewind's id.
func (t table) rewind(ctx context.Context, db *client.Client, to client.Timestamp) (uint64, error) {
	rewind, err := db.Rewind(ctx, client.RewindPlan{Spans: all, To: to})
	if err != nil {
		return 0, err
	}
	return rewind.ID, t.batches(ctx, db, later)
}

// batches writes each row as a transaction of its own.
func (t table) batches(ctx context.Context, db *client.Client, write int) error {
	const length = 200
	return scattered(ctx, t.rows/length, 32, func(ctx context.Context, i int) (err error) {
		var writes []client.Write
		for row := i * length; row < (i+1)*length; row++ {
			if write != later || t.isRewritten(row) {
				writes = append(writes, client.Put(key(row), value(row, write)))
			}
		}
		if len(writes) > 0 {
			_, err = db.Batch(ctx, writes)
		}
		return err
	})
}

func (t table) transactions(ctx context.Context, db *client.Client, write int) error {
	return scattered(ctx, t.rows/t.keys, 256, func(ctx context.Context, i int) error {
		var txn client.Txn
		for row := i; row < t.rows; row += t.rows / t.keys {
			txn.Then = append(txn.Then, client.Put(key(row), value(row, write)))
		}
		_, err := db.Txn(ctx, txn)
		return err
	})
}

// scattered calls f for 0 to n-1 in no order, from many tasks, and returns the first error.
func scattered(ctx context.Context, n, width int, f func(ctx context.Context, i int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var next atomic.Int64
	var tasks sync.WaitGroup
	order := rand.Perm(n)
	for range width {
		tasks.Go(func() {
			for i := int(next.Add(1) - 1); i < n && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				if err := f(ctx, order[i]); err != nil {
					fail(err)
				}
			}
		})
	}
	tasks.Wait()
	return context.Cause(ctx)
}

// check compares every row, and the undo's account, with what the rule gives.
func (t table) check(ctx context.Context, db *client.Client, cuts bool, got client.Account) error {
	held := make([]int, t.rows/t.keys)
	for row := range t.rows {
		if t.isRewritten(row) {
			held[row%len(held)]++
		}
	}
	row := 0
	for found, err := range db.Scan(ctx, all, client.ScanOptions{}).All() {
		if err != nil {
			return err
		}
		write := second
		if t.isRewritten(row) {
			write = later
		} else if !cuts && held[row%len(held)] > 0 {
			write = loaded
		}
		if !bytes.Equal(found.Key, key(row)) || !bytes.Equal(found.Value, value(row, write)) {
			return fmt.Errorf("row %d is %s=%s, and should be %s", row, found.Key, found.Value, value(row, write))
		}
		row++
	}
	var want client.Account
	for _, n := range held {
		switch {
		case n == 0:
			want.Undone += 2
		case n < t.keys && cuts:
			want.Cut += 2
		default:
			want.Kept += 2
		}
	}
	if row != t.rows || got.Undone != want.Undone || got.Kept != want.Kept || got.Cut != want.Cut {
		return fmt.Errorf("there are %d rows, and the account should have %d undone, %d kept and %d cut", row, want.Undone, want.Kept, want.Cut)
	}
	return nil
}
