// Package books keeps every answer about accounts that start empty and change only by adds, and checks
// the answers against each other.
package books

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
)

// Books is safe for concurrent use. Its zero value has no answers.
type Books struct{ accounts sync.Map }

// Account is one key's answers. A request takes its Floor before it is sent.
type Account struct {
	mu      sync.Mutex
	entries []entry
	// latest is the timestamp of the last acknowledged add.
	latest int64
	// open are the adds that may or may not have been made, of which up and down total the amounts of each sign.
	open     int
	up, down int64
}

// entry says that the account held balance at a timestamp.
type entry struct {
	kind      kind
	at, floor int64
	// An add has its amount. A refusal says only that the account held less than balance.
	amount, balance int64
}

type kind uint8

const (
	added kind = iota
	refused
	seen
)

// Account returns a key's account.
func (b *Books) Account(key []byte) *Account {
	a, ok := b.accounts.Load(string(key))
	if !ok {
		a, _ = b.accounts.LoadOrStore(string(key), &Account{})
	}
	return a.(*Account)
}

// Keys returns the keys of all accounts, in order.
func (b *Books) Keys() (keys [][]byte) {
	for key := range b.accounts.Range {
		keys = append(keys, []byte(key.(string)))
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// Floor returns the timestamp that no later answer may be below.
func (a *Account) Floor() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.latest
}

// Saw notes a read.
func (a *Account) Saw(floor, at, balance int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.entries = append(a.entries, entry{kind: seen, at: at, floor: floor, balance: balance})
}

// Add is an add on its way. Unless it is ended, it may or may not have been made.
type Add struct {
	account       *Account
	amount, floor int64
}

// Begin notes an add before it is sent.
func (a *Account) Begin(amount int64) Add {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open, a.up, a.down = a.open+1, a.up+max(amount, 0), a.down+min(amount, 0)
	return Add{a, amount, a.latest}
}

// Made ends an add that committed, and left balance.
func (x Add) Made(at, balance int64) {
	x.end(entry{kind: added, at: at, floor: x.floor, amount: x.amount, balance: balance})
}

// Refused ends an add that was not made because the account held less than needed.
func (x Add) Refused(at, needed int64) {
	x.end(entry{kind: refused, at: at, floor: x.floor, balance: needed})
}

// Dropped ends an add that was not made for some other reason.
func (x Add) Dropped() { x.end() }

func (x Add) end(entries ...entry) {
	a := x.account
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open, a.up, a.down = a.open-1, a.up-max(x.amount, 0), a.down-min(x.amount, 0)
	for _, e := range entries {
		if a.entries = append(a.entries, e); e.kind == added {
			a.latest = max(a.latest, e.at)
		}
	}
}

// Audit replays each account in timestamp order. None may go below least. It returns the number of answers, and the first that is wrong.
func (b *Books) Audit(least int64) (answers int, err error) {
	b.accounts.Range(func(key, account any) bool {
		a := account.(*Account)
		a.mu.Lock()
		defer a.mu.Unlock()
		answers += len(a.entries)
		if err = a.audit(least); err != nil {
			err = fmt.Errorf("%s: %w", key, err)
		}
		return err == nil
	})
	return answers, err
}

func (a *Account) audit(least int64) error {
	slices.SortFunc(a.entries, func(x, y entry) int { return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(x.kind, y.kind)) })
	// sum totals the acknowledged adds, and drift the open ones that have shown.
	var sum, drift, last int64
	shown := 0
	for _, e := range a.entries {
		var wrong string
		if e.kind == added {
			if e.at == last {
				wrong = "has the timestamp of another add"
			}
			sum, last = sum+e.amount, e.at
		}
		if e.kind != refused && e.balance != sum+drift {
			drift, shown = e.balance-sum, shown+1
		}
		switch {
		case e.at < e.floor:
			wrong = "is from before an acknowledged add"
		case e.kind == refused && sum+a.down >= e.balance:
			wrong = "was refused though it had the money"
		case shown > a.open || drift > a.up || drift < a.down:
			wrong = "has the wrong balance"
		case e.kind != refused && e.balance < least:
			wrong = "overdraws"
		}
		if wrong != "" {
			return fmt.Errorf("%+v %s; the adds so far make %d, and %d more are in doubt", e, wrong, sum, a.open)
		}
	}
	return nil
}
