// Package revert takes chosen writes out of documents field by field, and keeps every other change.
//
// A rewind switches whole writes, so one later edit of an invoice holds the damage beneath it in force. A revert looks
// inside the values. Its result is written as new history, by transactions that require the versions that it read.
//
//	                 address     status
//	before           "Elm St"    "open"
//	chosen put       ""          "open"
//	later put        ""          "paid"
//	the revert's     "Elm St"    "paid"
//
// The rule, for the writes that are on:
//
//  1. A put changed the top-level fields in which it differs from the value beneath it. Creating or deleting a key, or
//     putting anything but an object over an object, changed the whole value.
//  2. A chosen transaction stays if a later one that stays changed the same field. An earlier fix changed every field,
//     since it may have reverted the transaction already.
//  3. A change from one amount to another in an additive field is relative, as an add is. It holds only a change that was not.
//  4. A transaction that only added stays, and is left to a rewind.
//  5. The rest go. Those that share a key that is put form a group, which is one transaction of the fix.
//
// Key applies the rule to one key, and Graph follows it across transactions. Neither does any I/O.
// journal/reverting-fields.md has the rules that failed.
package revert

import (
	"slices"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// WholeValue is how a Rule names the values that are not objects, such as bare numbers. It also names a field called that.
const WholeValue = "value"

// Rule is what the user says about the fields.
type Rule struct {
	// Fields, unless it is empty, limits the revert to those fields and the additive ones. All else that a chosen
	// transaction did stays, and that includes its adds, unless WholeValue is named.
	Fields []string
	// Additive fields hold amounts that writers read, change by something and put back.
	Additive []string
}

func has(names []string, name []byte) bool {
	return slices.ContainsFunc(names, func(n string) bool { return n == string(name) })
}

func (r *Rule) covers(name []byte) bool {
	return len(r.Fields) == 0 || has(r.Fields, name) || has(r.Additive, name)
}

// Write is one of a key's writes that are on.
type Write struct {
	// Txn names what goes or stays as one: its transaction, or just this write if transactions may be cut.
	Txn uint64
	// Value is a put's, and Amount an add's.
	Value  []byte
	Amount int64
	// Kind is any but Pass. Text and Number both mean a put.
	Kind   chain.Kind
	Chosen bool
	// Fix says that it is from a revert that may have taken out some of the chosen writes.
	Fix bool

	// Judge sets these. For a write that is Held, By is the index of a later one that holds it.
	Verdict Verdict
	Reason  Reason
	Field   string
	By      int

	// Revert sets these. Assumed marks a put that stays, whose change was taken to be relative to one that goes.
	// If it set the amount outright, the result is wrong, and no rule can tell.
	Goes, Assumed bool
}

// Verdict is what a key's own history says of a write.
type Verdict uint8

// The verdicts.
const (
	// Unconcerned is for a write that is not chosen, or that changed nothing that the rule covers.
	Unconcerned Verdict = iota
	// Free goes, unless its transaction stays.
	Free
	// Held stays, and so does its transaction.
	Held
	// Skipped stays, since Rule.Fields cannot be taken out of it. The rest of its transaction may go.
	Skipped
)

// Reason says why a write is Held or Skipped.
type Reason uint8

// The reasons.
const (
	_ Reason = iota
	// SameField is for a later change to Write.Field.
	SameField
	// Replaced is for a later write that deleted the key, or replaced its whole value.
	Replaced
	// BuiltOn is for a write that created, deleted or replaced the whole value, which was then written again.
	BuiltOn
	// Fixed is for a later fix.
	Fixed
	// NotJSON is for a value whose fields cannot be told: it is not JSON, or has a name twice.
	NotJSON
	// NoFields is for a Skipped write that created, deleted or replaced the whole value.
	NoFields
)

func (r Reason) String() string {
	return [...]string{"", "same field", "replaced", "built on", "fixed", "not JSON", "no fields"}[r]
}
