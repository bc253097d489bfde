package dataset

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// Bytes returns the key that k numbers. The end of any Interval also has bytes.
func (d *Set) Bytes(k Key) []byte {
	b := make([]byte, KeySize)
	if account, slot, ok := d.invoiceOf(k); ok {
		putDigits(b[copy(b, d.invoice):KeySize-3], account)
		b[KeySize-3] = '/'
		putDigits(b[KeySize-2:], slot)
	} else if k < d.accounts {
		putDigits(b[copy(b, d.account):], k)
	} else if worker := d.Owner(k); worker < maxWorkers {
		n := copy(b, d.issued)
		putDigits(b[n:n+3], Key(worker))
		b[n+3] = '/'
		putDigits(b[n+4:], k-d.Issued(worker).Start)
	} else {
		return append(b[:copy(b, d.issued)], '~')
	}
	return b
}

// Balance returns the key of an account's balance in one run. Balances are numbers, so they lie past All.
func (d *Set) Balance(account Key, run uint32) []byte {
	return fmt.Appendf(nil, "%s~balance/%09d/%08x", d.Prefix, account, run)
}

// BalanceSplits returns the keys at which the balances' ranges start, beside so many ranges of other keys.
// They have their share, but enough that most transfers cross ranges.
func (d *Set) BalanceSplits(others int) (keys [][]byte) {
	n := min(max(others/(1+Slots), 8), int(d.accounts))
	for i := range n {
		keys = append(keys, d.Balance(Interval{0, d.accounts}.Part(i, n).Start, 0))
	}
	return keys
}

// Parse is the inverse of Bytes. It reports false for any key that is not in the set.
func (d *Set) Parse(b []byte) (Key, bool) {
	if len(b) != KeySize {
		return 0, false
	}
	switch n := len(d.invoice); {
	case string(b[:n]) == d.invoice && b[KeySize-3] == '/':
		account, slot := digits(b[n:KeySize-3]), digits(b[KeySize-2:])
		return d.InvoicesOf(account).Start + slot, account < d.accounts && slot < Slots
	case string(b[:n]) == d.issued && b[n+3] == '/':
		worker, serial := digits(b[n:n+3]), digits(b[n+4:])
		return d.Issued(int(worker%maxWorkers)).Start + serial, worker < Key(d.Workers) && serial < 1<<issuedBits
	case string(b[:len(d.account)]) == d.account:
		account := digits(b[len(d.account):])
		return account, account < d.accounts
	}
	return 0, false
}

// Resembles reports whether a drill of any size could have written b under this prefix.
func (d *Set) Resembles(b []byte) bool {
	largest := *d
	largest.accounts, largest.Workers = maxInvoices/InvoicesPerAccount, maxWorkers
	_, ok := largest.Parse(b)
	return ok
}

func putDigits(b []byte, n Key) {
	for i := len(b) - 1; i >= 0; i-- {
		b[i] = '0' + byte(n%10)
		n /= 10
	}
}

// digits returns a number too large for any part of a key if b is not a small decimal number.
func digits(b []byte) Key {
	const tooLarge = 1 << 40
	var n Key
	for _, c := range b {
		if n = n*10 + Key(c-'0'); c-'0' > 9 || n >= tooLarge {
			return tooLarge
		}
	}
	return n
}

// WriteID names one of a worker's writes. With the seed and the key it determines the value, so
// the record need not keep values.
type WriteID uint32

const (
	// Absent stands for no value: a deletion, or a key never written.
	Absent WriteID = 0
	// Garbled stands for bytes that no write of the key could have produced.
	Garbled WriteID = math.MaxUint32
)

// Mix scrambles x into a word that looks random.
func Mix(x uint64) uint64 {
	hi, lo := bits.Mul64(x^0x9e3779b97f4a7c15, x^0xd1b54a32d192ed03)
	return hi ^ lo
}

const step = 0xa0761d6478bd642f

// Value returns what write w puts in k: the masked id, then words that do not compress, then the filler.
func (d *Set) Value(k Key, w WriteID) []byte {
	b := make([]byte, d.ValueSize+8) // room to end on a whole word
	state := d.keyState(k)
	binary.LittleEndian.PutUint32(b, uint32(w)^uint32(state))
	state = Mix(state + uint64(w))
	for i := 4; i < d.ValueSize-d.Filler; i += 8 {
		state += step
		binary.LittleEndian.PutUint64(b[i:], Mix(state))
	}
	clear(b[d.ValueSize-d.Filler:])
	return b[:d.ValueSize]
}

// Identify is the inverse of Value. It checks every byte.
func (d *Set) Identify(k Key, value []byte) WriteID {
	if len(value) != d.ValueSize || bytes.Count(value[d.ValueSize-d.Filler:], []byte{0}) != d.Filler {
		return Garbled
	}
	value = value[:d.ValueSize-d.Filler]
	state := d.keyState(k)
	w := WriteID(binary.LittleEndian.Uint32(value) ^ uint32(state))
	state = Mix(state + uint64(w))
	var difference uint64
	for value = value[4:]; len(value) >= 8; value = value[8:] {
		state += step
		difference |= binary.LittleEndian.Uint64(value) ^ Mix(state)
	}
	last := Mix(state + step)
	for i, c := range value {
		difference |= uint64(c ^ byte(last>>(8*i)))
	}
	if difference != 0 || w == Absent {
		return Garbled
	}
	return w
}

func (d *Set) keyState(k Key) uint64 { return Mix(Mix(d.Seed) + uint64(k)*step) }
