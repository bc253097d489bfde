package limits

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// books has every answer about some accounts that start empty, and checks them against each other.
type books struct {
	mu       sync.Mutex
	accounts map[string][]entry
	// latest is the timestamp of each account's last acknowledged add.
	latest map[string]client.Timestamp
}

// entry is one answer about an account.
type entry struct {
	kind entryKind
	at   client.Timestamp
	// floor is the account's latest when the request was sent.
	floor           client.Timestamp
	amount, balance int64
}

type entryKind int

const (
	added   entryKind = iota // amount, which left balance
	refused                  // a withdrawal of amount
	seen                     // balance
)

func newBooks() *books {
	return &books{accounts: map[string][]entry{}, latest: map[string]client.Timestamp{}}
}

func (b *books) floor(account string) client.Timestamp {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.latest[account]
}

func (b *books) note(account string, e entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.accounts[account] = append(b.accounts[account], e); e.kind == added {
		b.latest[account] = max(b.latest[account], e.at)
	}
}

// audit replays each account in timestamp order.
func (b *books) audit() error {
	for account, entries := range b.accounts {
		slices.SortFunc(entries, func(x, y entry) int { return cmp.Or(cmp.Compare(x.at, y.at), cmp.Compare(x.kind, y.kind)) })
		var balance int64
		var last client.Timestamp
		for _, e := range entries {
			var wrong string
			if e.kind == added {
				if e.at == last {
					wrong = "has the timestamp of another add"
				}
				balance, last = balance+e.amount, e.at
			}
			switch {
			case e.at < e.floor:
				wrong = "is from before an acknowledged add"
			case e.kind == refused && balance >= e.amount:
				wrong = "was refused though it had the money"
			case e.kind != refused && e.balance != balance:
				wrong = "has the wrong balance"
			case balance < 0:
				wrong = "overdraws"
			}
			if wrong != "" {
				return fmt.Errorf("%s: %+v %s; the adds so far make %d", account, e, wrong, balance)
			}
		}
	}
	return nil
}

func TestBooksNoticeWrongAnswers(t *testing.T) {
	for name, e := range map[string]entry{
		"":                   {kind: refused, at: 9, amount: 11},
		"a lost add":         {kind: added, at: 9, amount: 1, balance: 1},
		"a shared timestamp": {kind: added, at: 5, balance: 10},
		"an overdraft":       {kind: added, at: 9, amount: -11, balance: -1},
		"a wrong refusal":    {kind: refused, at: 9, amount: 10},
		"a wrong read":       {kind: seen, at: 5},
		"a stale read":       {kind: seen, at: 4, floor: 5},
	} {
		b := newBooks()
		b.note("a", entry{kind: added, at: 5, amount: 10, balance: 10})
		b.note("a", e)
		if err := b.audit(); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
