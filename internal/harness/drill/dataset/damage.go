package dataset

import "slices"

// Harm is what the bad deploy does to a key.
type Harm int

// In each damaged account the deploy overwrites eight invoices, deletes one and creates one. It
// spares the last, so the damaged spans also hold keys that only good writes have changed.
const (
	Spared Harm = iota
	Overwritten
	Deleted
	Created
)

const sparedSlot = 6

// Stray reports whether k is one of the Scattered invoices. The bad deploy spares those.
func (d *Set) Stray(k Key) bool {
	account, slot, ok := d.invoiceOf(k)
	n := Key(d.Scattered)
	return ok && slot == sparedSlot && account < d.width && (account+1)*n/d.width > account*n/d.width
}

// Damaged reports whether k is inside the damaged spans.
func (d *Set) Damaged(k Key) bool {
	account, _, ok := d.invoiceOf(k)
	return ok && account < d.damageEnd && account%d.stride < d.width
}

// Harm returns what the bad deploy does to k.
func (d *Set) Harm(k Key) Harm {
	if !d.Damaged(k) {
		return Spared
	}
	switch _, slot, _ := d.invoiceOf(k); slot {
	case 3:
		return Deleted
	case sparedSlot:
		return Spared
	case InvoicesPerAccount:
		return Created
	}
	return Overwritten
}

// Harmed returns how many keys the bad deploy writes. As many invoices are in the damaged spans before it.
func (d *Set) Harmed() int { return int(d.width) * d.Spans * InvoicesPerAccount }

// Damage returns the damaged spans, in order.
func (d *Set) Damage() []Interval {
	var spans []Interval
	for a := Key(0); a < d.damageEnd; a += d.stride {
		spans = append(spans, Interval{d.InvoicesOf(a).Start, d.InvoicesOf(a + d.width).Start})
	}
	return spans
}

// Splits returns the first key of each range, in order. The damage gets `damaged` ranges, and the
// other loaded keys get `others` (0: as many as make all ranges alike). Each worker's issued
// invoices get one more. Without damage, `damaged` ranges hold all the loaded keys.
func (d *Set) Splits(damaged, others int) []Key {
	fixed := d.Fixed()
	damage := Interval{d.accounts, d.InvoicesOf(d.damageEnd).Start}
	var splits []Key
	cut := func(i Interval, parts int) {
		parts = min(max(parts, 1), int(i.End-i.Start))
		for n := range parts {
			splits = append(splits, i.Part(n, parts).Start)
		}
	}
	if d.damageEnd == 0 {
		cut(fixed, damaged+others)
	} else {
		rest := int(fixed.End - (damage.End - damage.Start))
		if others == 0 {
			others = damaged * rest / int(damage.End-damage.Start)
		}
		forAccounts := max(1, others*int(d.accounts)/rest)
		cut(Interval{0, d.accounts}, forAccounts)
		cut(damage, damaged)
		cut(Interval{damage.End, fixed.End}, others-forAccounts)
	}
	for worker := range d.Workers + 1 {
		splits = append(splits, d.Issued(worker).Start)
	}
	return slices.Compact(splits)[1:] // the first range has no lower bound
}
