// Package dataset defines the drill's billing data: which keys exist, which worker owns each,
// which of them the bad deploy damages, and the bytes of every value.
//
//	drill/acct/000000000000000000042     account 42
//	drill/inv/0000000000000000042/07     its invoice 7; 0 to 9 are loaded, and only the bad deploy makes 10
//	drill/new/003/000000000000001234     the 1,235th invoice that worker 3 issued
//
// Everything here is arithmetic on a few numbers, so machines that share a Shape agree on all of it.
package dataset

import (
	"errors"
	"fmt"
	"sort"
)

const (
	// KeySize is the length of every key.
	KeySize = 32
	// InvoicesPerAccount is how many invoices are loaded for each account.
	InvoicesPerAccount = 10
	// Slots is how many invoice keys an account has: the loaded ones and a spare.
	Slots = InvoicesPerAccount + 1

	maxPrefix   = 14
	maxWorkers  = 1000
	maxInvoices = 1_000_000_000
	minValue    = 8
	issuedBits  = 30 // a worker issues at most 2^30 invoices
)

// Key numbers a key. Numbers and keys sort alike.
type Key uint64

// Shape is what every worker of one drill must agree on.
type Shape struct {
	Prefix    string
	Seed      uint64
	Invoices  int // rounded up to whole accounts
	Corrupt   int // rounded up to the same number of whole accounts in each span
	Spans     int // how many separate spans hold the damage
	ValueSize int
	Filler    int // bytes at the end of each value that are zero, and so compress
	Scattered int // invoices that an earlier deploy damages, evenly spread over the damaged spans
	Workers   int
}

// Set is a dataset as one worker sees it. Account a and its invoices belong to worker a mod Workers,
// which spreads every worker's keys over all ranges.
type Set struct {
	Shape
	Worker int

	accounts Key
	// Damaged accounts are the first width of every stride, up to damageEnd.
	width, stride, damageEnd Key
	ownAccounts              Key
	account, invoice, issued string // key prefixes
}

// New checks a shape and returns one worker's view of it.
func New(s Shape, worker int) (*Set, error) {
	if err := s.check(worker); err != nil {
		return nil, err
	}
	d := &Set{
		Shape: s, Worker: worker, accounts: Key(ceilDiv(s.Invoices, InvoicesPerAccount)),
		account: s.Prefix + "acct/", invoice: s.Prefix + "inv/", issued: s.Prefix + "new/",
	}
	d.ownAccounts = Key(ceilDiv(int(d.accounts)-worker, s.Workers))
	d.width = Key(ceilDiv(s.Corrupt, InvoicesPerAccount*s.Spans))
	d.stride = max(1, 2*d.width)
	d.damageEnd = Key(2*s.Spans-1) * d.width
	if d.damageEnd > d.accounts {
		return nil, fmt.Errorf("%d invoices are too few to hold %d corrupt ones in %d separate spans", s.Invoices, s.Corrupt, s.Spans)
	}
	return d, nil
}

func (s Shape) check(worker int) error {
	switch {
	case s.Prefix == "" || len(s.Prefix) > maxPrefix:
		return fmt.Errorf("the prefix must have 1 to %d bytes", maxPrefix)
	case s.Workers < 1 || s.Workers > maxWorkers || worker < 0 || worker >= s.Workers:
		return fmt.Errorf("the worker must be I/N with 0 <= I < N <= %d", maxWorkers)
	case s.Invoices < 2*InvoicesPerAccount*s.Workers || s.Invoices > maxInvoices:
		return fmt.Errorf("there must be %d to %d invoices", 2*InvoicesPerAccount*s.Workers, maxInvoices)
	case s.Corrupt < 0 || s.Corrupt > s.Invoices:
		return fmt.Errorf("cannot corrupt %d of %d invoices", s.Corrupt, s.Invoices)
	case s.Spans < 1 || s.Spans > maxInvoices:
		return errors.New("the damage needs at least one span")
	case s.Filler < 0 || s.ValueSize-s.Filler < minValue:
		return fmt.Errorf("a value needs at least %d bytes besides its filler", minValue)
	case s.Scattered < 0 || s.Scattered > 0 && (s.Spans > 1 || s.Scattered > s.Corrupt/InvoicesPerAccount):
		return errors.New("scattered damage needs one span, and can take at most one invoice of each account there")
	}
	return nil
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// Interval is the keys from Start up to but excluding End.
type Interval struct{ Start, End Key }

// Contains reports whether k is in the interval.
func (i Interval) Contains(k Key) bool { return i.Start <= k && k < i.End }

// Part returns the nth of parts equal pieces.
func (i Interval) Part(n, parts int) Interval {
	size := i.End - i.Start
	return Interval{i.Start + size*Key(n)/Key(parts), i.Start + size*Key(n+1)/Key(parts)}
}

// Fixed returns the accounts and their invoice slots: every key but the issued invoices.
func (d *Set) Fixed() Interval { return Interval{0, d.accounts * (1 + Slots)} }

// Issued returns the keys of the invoices that a worker creates, in ascending order.
func (d *Set) Issued(worker int) Interval {
	start := d.Fixed().End + Key(worker)<<issuedBits
	return Interval{start, start + 1<<issuedBits}
}

// All returns every key.
func (d *Set) All() Interval { return Interval{0, d.Issued(d.Workers).Start} }

// InvoicesOf returns the invoice slots of an account.
func (d *Set) InvoicesOf(account Key) Interval {
	start := d.accounts + account*Slots
	return Interval{start, start + Slots}
}

// invoiceOf returns the account and slot of k, if it is an invoice slot.
func (d *Set) invoiceOf(k Key) (account, slot Key, ok bool) {
	if k < d.accounts || k >= d.Fixed().End {
		return 0, 0, false
	}
	return (k - d.accounts) / Slots, (k - d.accounts) % Slots, true
}

// AccountOf returns the account that k is, or that it is an invoice slot of.
func (d *Set) AccountOf(k Key) (account int, isInvoice bool) {
	if owner, _, ok := d.invoiceOf(k); ok {
		return int(owner), true
	}
	return int(k), false
}

// Loaded reports whether k is written by the load.
func (d *Set) Loaded(k Key) bool {
	_, slot, ok := d.invoiceOf(k)
	return k < d.accounts || ok && slot < InvoicesPerAccount
}

// Owner returns the one worker that writes k and knows its history.
func (d *Set) Owner(k Key) int {
	if end := d.Fixed().End; k >= end {
		return int((k - end) >> issuedBits)
	}
	if account, _, ok := d.invoiceOf(k); ok {
		k = account
	}
	return int(k % Key(d.Workers))
}

// OwnAccounts returns how many accounts this worker owns.
func (d *Set) OwnAccounts() int { return int(d.ownAccounts) }

// OwnAccount returns this worker's nth account.
func (d *Set) OwnAccount(n int) Key { return Key(n*d.Workers + d.Worker) }

// OwnLoaded returns the nth of this worker's OwnAccounts()*Slots loaded keys, in no useful order.
func (d *Set) OwnLoaded(n int) Key {
	account, slot := d.OwnAccount(n/Slots), Key(n%Slots)
	if slot == InvoicesPerAccount {
		return account
	}
	return d.InvoicesOf(account).Start + slot
}

// Index numbers this worker's keys densely from 0, in key order. Own is its inverse.
func (d *Set) Index(k Key) int {
	if k < d.accounts {
		return int(k) / d.Workers
	}
	if account, slot, ok := d.invoiceOf(k); ok {
		return int(d.ownAccounts + account/Key(d.Workers)*Slots + slot)
	}
	return int(d.ownAccounts*(1+Slots) + k - d.Issued(d.Worker).Start)
}

// Own returns the key with an Index.
func (d *Set) Own(index int) Key {
	own := int(d.ownAccounts)
	switch {
	case index < own:
		return d.OwnAccount(index)
	case index < own*(1+Slots):
		return d.InvoicesOf(d.OwnAccount((index-own)/Slots)).Start + Key((index-own)%Slots)
	}
	return d.Issued(d.Worker).Start + Key(index-own*(1+Slots))
}

// Share returns the nth of parts pieces of some intervals, which must be in order.
func Share(intervals []Interval, n, parts int) []Interval {
	bounds := Interval{intervals[0].Start, intervals[len(intervals)-1].End}.Part(n, parts)
	var share []Interval
	for _, i := range intervals {
		if i = (Interval{max(i.Start, bounds.Start), min(i.End, bounds.End)}); i.Start < i.End {
			share = append(share, i)
		}
	}
	return share
}

// Among reports whether k is in any of some intervals, which must be in order.
func Among(intervals []Interval, k Key) bool {
	i := sort.Search(len(intervals), func(i int) bool { return k < intervals[i].End })
	return i < len(intervals) && intervals[i].Contains(k)
}

// Any is true of every key.
func Any(Key) bool { return true }
