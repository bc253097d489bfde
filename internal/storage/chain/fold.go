package chain

import "math"

// Fold stands for a chain of nothing but adds. Those build on nothing and may be replayed in any order. So a planner needs none of
// their transactions: only what the key holds if none is an exception, and later the amounts of the few that are.
type Fold struct {
	// Sum is that of the adds that are on afterwards, and On their number. Early of them were made by the rewind's To.
	Sum, On, Early int64
	// Switched is how many adds the rewind switches.
	Switched int64
	// Magnitude is the sum of the sizes of the base and of every add that may be on. Since it fits in a number, none can overflow.
	Magnitude uint64
}

// fewestFolded is the number of open adds that is worth a later question about the exceptions among them.
const fewestFolded = 2

// FoldOf returns the fold of some writes that have been assigned their roles, and how many of them are open.
// That is 0 if the planner must see the writes themselves.
func FoldOf(base Value, writes []Write, to int64) (f Fold, open int) {
	f.Magnitude = Size(base.Number)
	for i := range writes {
		w := &writes[i]
		if w.Kind != Add || w.Overruled() {
			return f, 0
		}
		on := w.Role.Ends(false)
		if on {
			f.Switch(true, w.Number, w.At > to)
		}
		if f.Switched += int64(bit(on != w.On)); w.Role != StaysOff && w.Role != Goes {
			f.Magnitude = min(f.Magnitude, math.MaxUint64-Size(w.Number)) + Size(w.Number)
		}
		open += int(bit(w.Role.Open()))
	}
	if base.Kind == Text || base.AddsOnly || f.Magnitude > math.MaxInt64 || open < fewestFolded {
		return f, 0
	}
	return f, open
}

// Size returns a number without its sign.
func Size(number int64) uint64 {
	if number < 0 {
		return -uint64(number)
	}
	return uint64(number)
}

// Switch puts an add among those that are on, or takes it out.
func (f *Fold) Switch(on bool, amount int64, recent bool) {
	n := 2*int64(bit(on)) - 1
	f.Sum, f.On, f.Early = f.Sum+n*amount, f.On+n, f.Early+n*int64(bit(!recent))
}

// Over returns the replay of the adds that are on.
func (f *Fold) Over(base Value) Value {
	if f.On == 0 {
		return base
	}
	return Value{Number: base.Number + f.Sum, Kind: Number, AddsOnly: base.Kind == Absent && f.Early == 0}
}
