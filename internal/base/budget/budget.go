// Package budget shares out the processor time that a node's requests can spare.
//
// Work that is long or that can wait goes in steps, pays for each, and pauses while it is in the red.
// There are two accounts that it may draw on:
//
//   - The spare time is common to all. Its rate, the level, rises while requests are about as prompt as they are
//     without such work, and falls when they are later. The more urgent classes have first call on it.
//   - Each class also has a floor, which does not depend on requests. It rises with the class's debt, so work
//     that was put off is never put off for good. What is done on the floor leaves that much less to spare.
//
// If a class falls further behind with no limit on it at all, writes are admitted more slowly.
package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// An account saves for at most savingTime, which makes up for a sleep that has run over.
	savingTime = 2 * time.Millisecond
	// On a node with no idle core, work that lets requests go first may wait for all of their turn. Compaction makes up for
	// turnSavingTime of that. Otherwise it would get little until it had no limit, and then halve the node's speed for seconds.
	turnSavingTime = 20 * time.Millisecond
	// A read that somebody is waiting for may use what its floor has left unused for readSavingTime. So the as-of read
	// of a repair is over before it is paced, and an export is paced for nearly all of its length.
	readSavingTime = 10 * time.Second
	// sprint is how much of those savings a repair may spend on every core at once, in the time of them all.
	sprint = 750 * time.Millisecond
	// overdraft bounds what an account can owe. A step that took longer has been waiting, not working.
	overdraft = 20 * time.Millisecond
	// claimTime is how long a class that had to wait keeps less urgent ones from the spare time.
	claimTime = 2 * longestPause
	// unhurriedDebt is that from which a flush beside requests takes spare time too.
	unhurriedDebt = 0.25
	// longestPause is how soon paused work notices that the level or its debt has risen.
	longestPause = 10 * time.Millisecond
)

// Config describes the machine.
type Config struct {
	Runtime sched.Runtime
	Cores   float64
	// LeastStep is the least that a step of each class costs. It is for a simulation, where work takes no time.
	LeastStep [Classes]time.Duration
}

// Budget is safe for concurrent use. A nil Budget takes debts, and begins work that never waits.
type Budget struct {
	Config
	ctx context.Context
	// requests counts those since the accounts were last brought up to date.
	requests atomic.Int64
	// behind is set while some debt is over 1.
	behind   atomic.Bool
	slowDisk atomic.Bool

	mu            sync.Mutex
	updated       time.Duration
	level         level
	spare, writes account
	classes       [Classes]class
}

type class struct {
	floor account
	debt  float64
	spent time.Duration
	// claims is until when the class wants the spare time.
	claims time.Duration
	slots  slots
}

// New returns a budget. Nothing waits for it once ctx has ended.
func New(ctx context.Context, c Config) *Budget {
	b := &Budget{Config: c, ctx: ctx, updated: c.Runtime.Mono(), level: newLevel(c.Cores)}
	b.classes[Repair].floor.balance = scale(readSavingTime, b.floor(Repair)) // a repair is as slow as the node that has just restarted
	return b
}

// Served counts requests that other work should give way to.
func (b *Budget) Served(requests int) { b.requests.Add(int64(requests)) }

// Late says that for so long, a request that came would have had to wait more than it should.
func (b *Budget) Late(by time.Duration) {
	b.lock()
	defer b.mu.Unlock()
	b.level.late(by)
}

// SetSlowDisk says whether reads have lately spent their time waiting for the disk.
func (b *Budget) SetSlowDisk(slow bool) {
	if b != nil {
		b.slowDisk.Store(slow)
	}
}

// account is a token bucket of processor time.
type account struct{ balance time.Duration }

func (a *account) earn(cores float64, elapsed, saving time.Duration) {
	a.balance = min(a.balance+scale(elapsed, cores), scale(saving, cores))
}

func (a *account) pay(cost time.Duration) { a.balance = max(a.balance-cost, -overdraft) }

// due returns how long the account will be in the red.
func (a *account) due(cores float64) time.Duration {
	if a.balance >= 0 {
		return 0
	}
	return scale(-a.balance, 1/cores) + 1
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

// lock takes mu, and brings everything up to the present.
func (b *Budget) lock() {
	b.mu.Lock()
	elapsed := b.Runtime.Mono() - b.updated
	if elapsed <= 0 {
		return
	}
	b.updated += elapsed
	b.spare.earn(b.level.cores, elapsed, savingTime)
	b.writes.earn(b.writeRate(), elapsed, savingTime)
	for c := range Classes {
		b.classes[c].floor.earn(b.floor(c), elapsed, c.saving())
	}
	b.level.pass(elapsed, b.requests.Swap(0))
}

// SetDebt says how far behind a class is. At 0 it can wait. From 1 it has no limit, and from there to 2 writes slow to a stop.
func (b *Budget) SetDebt(c Class, debt float64) {
	if b == nil {
		return
	}
	b.lock()
	defer b.mu.Unlock()
	b.classes[c].debt = max(debt, 0)
	b.behind.Store(b.deepestDebt() > 1)
}

func (b *Budget) deepestDebt() (debt float64) {
	for c := range b.classes {
		debt = max(debt, b.classes[c].debt)
	}
	return debt
}

// floor returns the cores that a class may use whatever requests are seeing.
func (b *Budget) floor(c Class) float64 {
	debt := min(b.classes[c].debt, 1)
	return (terms[c].floor + debt*debt/2) * b.Cores
}

// writeRate returns the cores that writes may use. It falls steeply, so that the debt settles well short of 2 on any machine.
func (b *Budget) writeRate() float64 {
	left := min(max(2-b.deepestDebt(), 0), 1)
	return max(left*left*left*b.level.highest, lowestLevel)
}

// Behind reports whether small writes must ask for a Pause too.
func (b *Budget) Behind() bool { return b.behind.Load() }

// Spend pays for work that has been done, or is about to be.
func (b *Budget) Spend(c Class, cost time.Duration) {
	b.lock()
	defer b.mu.Unlock()
	b.spend(c, cost)
}

func (b *Budget) spend(c Class, cost time.Duration) {
	cost = max(cost, b.LeastStep[c])
	own := &b.classes[c]
	if own.spent += cost; c.writes() {
		b.writes.pay(cost)
	}
	if c == Write {
		return
	}
	if own.floor.balance >= 0 {
		own.floor.pay(cost)
	}
	b.spare.pay(cost)
	b.level.spent(min(cost, overdraft))
}

// Pause returns how long a class must wait before it asks again, or 0 if it may go on.
func (b *Budget) Pause(c Class) time.Duration {
	b.lock()
	defer b.mu.Unlock()
	return b.pause(c)
}

func (b *Budget) pause(c Class) (pause time.Duration) {
	if own := &b.classes[c]; b.unhurried(c) {
		pause = own.floor.due(b.floor(c))
	} else if c != Write && own.debt < 1 {
		spare := b.spare.due(b.level.cores)
		for other := range Classes {
			if terms[other].rank < terms[c].rank {
				spare = max(spare, b.classes[other].claims-b.updated)
			}
		}
		if pause = min(spare, own.floor.due(b.floor(c))); pause > 0 {
			own.claims = b.updated + claimTime
		}
	}
	if c.writes() && b.Behind() {
		pause = max(pause, b.writes.due(b.writeRate()))
	}
	return min(pause, longestPause)
}

// unhurried reports whether a class keeps to its floor, though there may be time to spare. Nobody gains by an early flush, and one
// that takes a whole core makes requests late before the level has fallen. journal/waits-in-the-engine.md has the figures.
func (b *Budget) unhurried(c Class) bool {
	return c == Flush && b.classes[c].debt < unhurriedDebt && b.level.weight() == 1
}

// Report is a budget's state.
type Report struct {
	// Level is the cores that requests can spare.
	Level float64
	Debt  [Classes]float64
	Spent [Classes]time.Duration
}

// Report returns the present state.
func (b *Budget) Report() Report {
	b.lock()
	defer b.mu.Unlock()
	r := Report{Level: min(b.level.cores, b.Cores)}
	for c := range Classes {
		r.Debt[c], r.Spent[c] = b.classes[c].debt, b.classes[c].spent
	}
	return r
}
