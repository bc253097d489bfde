package client

import (
	"fmt"
	"strconv"
	"strings"
)

// TransactionID names one transaction, or one row of a batch. A timestamp does not, since ranges can issue the same one.
type TransactionID struct {
	at   Timestamp
	name uint64
}

func transactionID(at int64, name uint64) TransactionID {
	if name == 0 {
		return TransactionID{}
	}
	return TransactionID{Timestamp(at), name}
}

// At returns when the transaction committed.
func (id TransactionID) At() Timestamp { return id.at }

// Given reports whether the id is not the zero one.
func (id TransactionID) Given() bool { return id.name != 0 }

func (id TransactionID) String() string { return fmt.Sprintf("%d-%016x", int64(id.at), id.name) }

// MarshalText returns what String does.
func (id TransactionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what String returns.
func (id *TransactionID) UnmarshalText(b []byte) error {
	if string(b) == "0-0000000000000000" {
		*id = TransactionID{}
		return nil
	}
	digits, hex, _ := strings.Cut(string(b), "-")
	at, badTime := strconv.ParseUint(digits, 10, 63)
	name, badName := strconv.ParseUint(hex, 16, 64)
	read := TransactionID{Timestamp(at), name}
	if badTime != nil || badName != nil || at <= 1 || !read.Given() || len(hex) != 16 {
		return errorf(ErrInvalid, "%.60q is not the id of a transaction; lists of transactions and histories have them", b)
	}
	*id = read
	return nil
}

// Only returns the plan narrowed to one transaction that a rewind or a preview has listed.
func (p RewindPlan) Only(id TransactionID) RewindPlan {
	p.To, p.Filter.Until, p.Filter.Transaction = id.at-1, id.at, id
	return p
}
