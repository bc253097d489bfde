package client

import (
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Dependents says what a rewind does with a chosen transaction that a later one builds on, by putting
// or deleting a key that it wrote. Adds, conditions and reads build on nothing.
type Dependents int

const (
	// KeepDependents lets both stay, so no good write is lost. It is the default.
	KeepDependents = Dependents(pb.Rule_KEEP)
	// UndoDependents takes both back, so no bad write stays. An undo does not offer it.
	UndoDependents = Dependents(pb.Rule_UNDO)
	// CutTransactions decides key by key, and so may take back only part of a transaction.
	CutTransactions = Dependents(pb.Rule_CUT)
)

func (d Dependents) String() string { return name(d, "keep", "undo", "cut") }

// Account counts the transactions of a rewind. Of a rewind without a filter, a preview gives only
// Outside and OutsidePrefixes, and the record nothing.
type Account struct {
	// Undone, Kept and Cut are the chosen transactions that are taken back whole, that stay whole, and that
	// are taken back in part. For an undo, the chosen ones are those that the undone rewind switched.
	Undone, Kept, Cut uint64
	// Discarded are the others that are taken back, since they build on one that is.
	Discarded uint64
	// Outside are those to be taken back that also wrote outside the spans and Leave. OutsidePrefixes
	// says where some of them did. They are transactions after To: Summary.BroughtBack counts the earlier writes that come back.
	Outside         uint64
	OutsidePrefixes []PrefixCount
	// OutsideSpans adds the places that no prefix can stand for: span deletes that cross prefixes, and erased keys.
	OutsideSpans []Span
	// Unchecked are those of Outside, or for an undo of Cut, that may be whole after all: the history that would show it is gone.
	Unchecked uint64
	// Holding has the prefixes through which most transactions are kept or discarded, the worst first.
	// They are the ones to consider for Leave.
	Holding []PrefixCount
	// Negative are the changed keys that the adds which stay leave below zero. AddsOnly are those that
	// exist through nothing else. The first hundred of each are named; ChangeOptions.DoubtfulOnly lists them all.
	Negative, AddsOnly         uint64
	NegativeKeys, AddsOnlyKeys [][]byte
}

// PrefixCount is a number of transactions or keys under a prefix.
type PrefixCount struct {
	Prefix []byte
	Count  uint64
}

func prefixCountOf(p *pb.PrefixCount) PrefixCount { return PrefixCount{p.GetPrefix(), p.GetCount()} }

func accountOf(a *pb.Account) Account {
	return Account{
		Undone: a.GetUndone(), Kept: a.GetKept(), Cut: a.GetCut(), Discarded: a.GetDiscarded(), Unchecked: a.GetUnchecked(),
		Outside: a.GetOutside(), OutsidePrefixes: each(a.GetOutsidePrefixes(), prefixCountOf), Holding: each(a.GetHolding(), prefixCountOf),
		OutsideSpans: spansOf(a.GetOutsideSpans()),
		Negative:     a.GetNegative(), NegativeKeys: a.GetNegativeKeys(), AddsOnly: a.GetAddsOnly(), AddsOnlyKeys: a.GetAddsOnlyKeys(),
	}
}

// Fate is why a rewind lists a transaction.
type Fate int

// The fates, as Account counts them.
const (
	Kept      = Fate(pb.Transaction_KEPT)
	Discarded = Fate(pb.Transaction_DISCARDED)
	Cut       = Fate(pb.Transaction_CUT)
	Undone    = Fate(pb.Transaction_UNDONE)
	// Committed is for one that Client.Transactions finds in force.
	Committed = Fate(pb.Transaction_COMMITTED)
)

func (f Fate) String() string { return strings.ToLower(pb.Transaction_Fate(f).String()) }

// Transaction is one that a rewind or Client.Transactions lists.
type Transaction struct {
	ID        TransactionID
	At        Timestamp
	Tag, User string
	Fate      Fate
	// Writes has those in the rewind's spans and in Leave, in key order.
	Writes []TransactionWrite
	// Elsewhere counts the keys that it wrote outside them.
	Elsewhere uint64
	// Unlisted counts instead those that Writes lacks, if some keys are erased, or keys in Leave have lost their history. Each is one of those, or outside.
	Unlisted uint64
	// Failed is set in Doubts. It has the first few of its conditions that would not have held.
	Failed []FailedCondition
}

// TransactionWrite is one write of a Transaction.
type TransactionWrite struct {
	Key []byte
	// Version is what it wrote: a deletion unless it Exists, an add if Added, and otherwise a put.
	Version Version
	// Span is set, and Key is not, for the deletion of a span. The keys that it found are listed too.
	Span *Span
	// InForce says that the write counts after the rewind.
	InForce bool
	// Cause, unless its At is 0, is another write to the key that is why the transaction is kept or
	// discarded, or a later rewind that has switched this write. For a Span it is a write to some key there. It has no Value.
	// It is an add only if that could not otherwise be replayed.
	Cause Version
}

func transactionOf(t *pb.Transaction) Transaction {
	out := Transaction{At: Timestamp(t.GetAt()), Fate: Fate(t.GetFate())}
	var count, listed uint64
	for _, w := range t.GetWrites() {
		write := TransactionWrite{Key: w.Key, Version: versionOf(w.Version), InForce: w.On, Cause: versionOf(w.Cause)}
		if w.Span {
			span := spanOf(&pb.Span{Start: w.Key, End: w.End})
			write.Key, write.Span = nil, &span
		} else {
			listed++
		}
		out.Tag, out.User, count = write.Version.Tag, write.Version.User, w.Count
		out.ID = TransactionID{out.At, w.Transaction}
		out.Writes = append(out.Writes, write)
	}
	if lacking := count - min(count, listed); t.GetLeftGone() {
		out.Unlisted = lacking
	} else {
		out.Elsewhere = lacking
	}
	return out
}
