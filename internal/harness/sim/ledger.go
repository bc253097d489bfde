package sim

import (
	"math"
	"slices"
	"strconv"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// accounts are the keys that mostly hold numbers. Each second's hot keys include two of them.
var accounts = []string{"a", "b", "c", "c\x00", "i", "j", "k", "h"}

// bookkeeping is the work of a billing service.
var bookkeeping = []work{
	{4, "add", func(a *actor) { a.post(&check.Txn{Tag: a.tag(), Then: check.Branch{Writes: a.adds(1)}}) }},
	{8, "transfer", (*actor).transfer},
	{6, "invoice", func(a *actor) {
		t := &check.Txn{Tag: a.tag(), Then: check.Branch{Writes: a.adds(1 + a.world.Rand.IntN(2))}}
		if key := a.keys(1)[0]; !slices.Contains(accounts, key) {
			t.Then.Writes = append(t.Then.Writes, check.Write{Key: key, Value: a.value()})
		}
		a.post(t)
	}},
	{2, "set a balance", func(a *actor) { a.post(&check.Txn{Tag: a.tag(), Then: check.Branch{Writes: a.balances(1)}}) }},
	{2, "batch", func(a *actor) {
		writes := pick(a.world, a.balances(3), a.adds(2), a.branch().Writes)
		if len(writes) > 0 {
			a.post(&check.Txn{Tag: a.tag(), Then: check.Branch{Writes: writes}, Alone: true})
		}
	}},
	{1, "rush", (*actor).rush},
}

// post runs a transaction. If an account turns out to hold no number, it opens the accounts afresh.
func (a *actor) post(t *check.Txn) {
	if !t.Alone && a.world.OneIn(5) { // one that reads joins no group
		t.Reads = points(t.Then.Writes[0].Key)
	}
	if a.txn(t).Outcome == check.Invalid {
		a.put(a.tag(), pick(a.world, accounts, []string{t.Then.Writes[0].Key})...)
	}
}

// someAccounts draws n accounts in any order. Half the time the first is the one that everyone uses.
func (a *actor) someAccounts(n int) []string {
	var keys []string
	for _, i := range a.world.Rand.Perm(len(accounts))[:n] {
		keys = append(keys, accounts[i])
	}
	if hot := accounts[a.opts.Seed%uint64(len(accounts))]; !slices.Contains(keys, hot) && a.world.OneIn(2) {
		keys[a.world.Rand.IntN(n)] = hot
	}
	return keys
}

func (a *actor) adds(n int) (writes []check.Write) {
	for _, key := range a.someAccounts(n) {
		writes = append(writes, check.Write{Key: key, Add: true, Amount: a.world.Rand.Int64N(200) - 80})
	}
	return writes
}

func (a *actor) balances(n int) (writes []check.Write) {
	for _, key := range a.someAccounts(n) {
		writes = append(writes, check.Write{Key: key, Value: a.valueFor(key)})
	}
	return writes
}

// valueFor returns a value for a key. Once there is bookkeeping, an account's is nearly always a number, now and then one close to overflow.
func (a *actor) valueFor(key string) string {
	if !a.keepsBooks || !slices.Contains(accounts, key) || a.world.OneIn(25) {
		return a.value()
	}
	n := a.world.Rand.Int64N(300)
	if a.world.OneIn(15) {
		n = math.MaxInt64 - n
	}
	return strconv.FormatInt(n, 10)
}

// transfer moves an amount between two accounts, unless that would overdraw one or overfill the other.
func (a *actor) transfer() {
	w, keys := a.world, a.someAccounts(3)
	n := 1 + w.Rand.Int64N(100)
	t := &check.Txn{Tag: a.tag(), Conditions: []check.Condition{{Test: check.AtLeast, Span: check.Point(keys[0]), Number: n}}}
	t.Then.Writes = []check.Write{{Key: keys[0], Add: true, Amount: -n}, {Key: keys[1], Add: true, Amount: n}}
	if w.OneIn(4) {
		t.Conditions = append(t.Conditions, check.Condition{Test: check.AtMost, Span: check.Point(pick(w, keys...)), Number: 400})
	}
	if w.OneIn(4) {
		t.Otherwise.Writes = []check.Write{{Key: pick(w, keys...), Add: true, Amount: 100}}
	}
	a.post(t)
}

// rush has several clients transfer at once, so that their adds are in flight together.
func (a *actor) rush() {
	a.together(6, (*actor).transfer)
}
