package revert

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Result is what a revert makes of a key.
type Result struct {
	// Put says that a put or a deletion goes. The fix must then write the key, even if that changes nothing, since only
	// that write keeps a later repair from taking the same changes out again. Otherwise it reverses each add that goes.
	Put bool
	// Exists and Value are what the key holds afterwards. Value is good until the Key is next used.
	Exists bool
	Value  []byte
}

// The errors of Revert. The key's whole group has to stay.
var (
	ErrTooLong = fmt.Errorf("the value would take over %d bytes", keys.MaxValue)
	ErrRange   = errors.New("an amount would be out of range")
)

// Revert follows Judge, and may be called again. The Free writes go, but for those that stay for another key's sake,
// and those that these hold. stays is given an index, and may be nil.
func (k *Key) Revert(stays func(i int) bool) (r Result, err error) {
	r.Put = k.decide(stays)
	k.output = k.output[:0]
	value, end := k.present, len(k.writes)
	if first := slices.IndexFunc(k.whole, k.goes); first >= 0 {
		// Every later change to a field goes too.
		end = k.whole[first].write
		if value, err = k.without(k.whole[first:], document.Trim(k.present)); err != nil {
			return r, err
		}
	}
	if slices.ContainsFunc(k.fields, func(c change) bool { return c.write < end && k.goes(c) }) {
		value, err = k.edit(value, end)
	}
	if r.Exists, r.Value = value != nil, value; err == nil && len(value) > keys.MaxValue {
		err = ErrTooLong
	} else if err == nil && !r.Put && end < len(k.writes) {
		r.Exists, r.Value, err = k.checkAdds(value)
	}
	return r, err
}

func (k *Key) goes(c change) bool { return k.writes[c.write].Goes }

// decide sets Goes, and reports whether any write but an add does.
func (k *Key) decide(stays func(i int) bool) (put bool) {
	for i := range k.writes {
		w := &k.writes[i]
		w.Goes, w.Assumed = w.Verdict == Free && (stays == nil || !stays(i)), false
	}
	for _, l := range k.links {
		if !k.writes[l.later].Goes {
			k.writes[l.earlier].Goes = false
		}
	}
	return slices.ContainsFunc(k.writes, func(w Write) bool { return w.Goes && w.Kind != chain.Add })
}

// checkAdds returns what reversing adds leaves, which is a number even if the key was absent beneath them.
func (k *Key) checkAdds(value []byte) (exists bool, _ []byte, _ error) {
	_, summable := keys.Number(true, k.present)
	n, fits := keys.Number(value != nil, value)
	if !summable || !fits || slices.ContainsFunc(k.writes, func(w Write) bool { return w.Goes && w.Amount == math.MinInt64 }) {
		return false, nil, ErrRange
	}
	k.output = keys.AppendNumber(k.output[:0], n)
	return true, k.output, nil
}

// without is given the changes of a field or of the whole value, from the first that goes. It returns what was beneath
// that one, plus the relative changes that stay. The rule has seen to it that no others do.
func (k *Key) without(changes []change, present []byte) ([]byte, error) {
	var sum, term apd.Decimal
	moved := false
	for _, c := range changes {
		if w := &k.writes[c.write]; !w.Goes && c.kind == relative {
			moved, w.Assumed = true, w.Kind != chain.Add
			decimal.Add(&sum, amount(&term, c.After))
			decimal.Add(&sum, term.Neg(amount(&term, c.Before)))
		}
	}
	if !moved {
		return changes[0].Before, nil
	}
	if decimal.Add(&sum, amount(&term, changes[0].Before)); decimal.Check(&sum) != nil {
		return nil, ErrRange
	}
	start := len(k.output)
	k.output = document.AppendLike(k.output, &sum, present)
	return k.output[start:], nil
}

// amount reads what Judge has found to be an amount, or nothing.
func amount(d *apd.Decimal, text []byte) *apd.Decimal {
	if text == nil || !document.Amount(d, text) {
		n, _ := keys.Number(text != nil, text) // an add takes more spellings than JSON does, such as 007
		d.SetInt64(n)
	}
	return d
}

// edit takes out of an object the changes to its fields that go, of the writes before end.
func (k *Key) edit(value []byte, end int) ([]byte, error) {
	old, edited := &k.parsed[0], &k.parsed[1]
	edited.load(value)
	edited.text = nil
	for changes := range k.eachField() {
		first := -1
		for i, c := range changes {
			if c.write >= end {
				break
			} else if goes := k.goes(c); goes && first < 0 {
				first = i
			} else if !goes && (c.kind == outright || first >= 0 && changes[first].kind == respelled) {
				first = -1
			}
		}
		if first < 0 {
			continue
		}
		c := changes[first]
		present := edited.Get(c.Name)
		text, err := k.without(changes[first:], present)
		if err != nil {
			return nil, err
		}
		if present == nil && text != nil {
			old.load(k.beneath[c.write])
			edited.Restore(c.Name, &old.Object)
		}
		edited.Set(c.Name, text)
	}
	start := len(k.output)
	k.output = edited.Append(k.output)
	return k.output[start:], nil
}
