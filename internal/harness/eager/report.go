package eager

import (
	"errors"
	"fmt"
	"slices"
)

// Report is what a store says of a rewind, in a preview or afterwards. A part that is nil was not asked for.
type Report struct {
	Preview bool `json:",omitzero"`
	// Stamped says that the After of each rewound key must be the rewind's own version.
	Stamped bool `json:",omitzero"`
	// Refused says that a preview expects a refusal.
	Refused bool    `json:",omitzero"`
	Counts  *Counts `json:",omitzero"`
	Totals  *Totals `json:",omitzero"`
	// Keys is in key order, and Txns in commit order.
	Keys []KeyReport `json:",omitzero"`
	Txns []TxnReport `json:",omitzero"`
	View *View       `json:",omitzero"`
	// Gone is the time up to which the store may have lost history. Only a checker knows it.
	Gone int64 `json:"-"`
}

// Counts are the sizes of an Account's lists. Outside counts transactions.
// Unchecked is how many the store admits that it could not check. The model, which loses no history, has none.
type Counts struct{ Undone, Kept, Cut, Discarded, Outside, Negative, Unchecked int }

// Totals count the changed keys by whether they exist before and after, those that end as they were, the conflicts, and the versions that are discarded.
type Totals struct{ Changed, Created, Deleted, Unchanged, Conflicts, Discarded int }

// KeyReport is a key that is rewound, or a conflict, or both.
type KeyReport struct {
	Key                      string
	Rewound, Conflict        bool
	Negative, OnlyAdds       bool
	Before, After, Undamaged Version
}

// Fate is the list of an Account that a transaction is in.
type Fate string

// The fates that are listed.
const (
	Kept      Fate = "kept"
	Discarded Fate = "discarded"
	WasCut    Fate = "cut"
)

// TxnReport is a transaction that is kept, discarded or cut.
type TxnReport struct {
	At        int64
	Tag, User string
	Fate      Fate
	Writes    []WriteReport
}

// WriteReport is one of its writes. Cause is the timestamp of the write that decided its fate, or 0.
type WriteReport struct {
	Key     string
	Version Version
	InForce bool
	Cause   int64
}

// Idle reports whether a job finds nothing to do, so that a store may answer "not found" in its place.
func (j *Job) Idle() bool {
	return errors.Is(j.Refusal, ErrNothing) || j.Given() && len(j.Changes)+len(j.Conflicts) == 0
}

// Refused reports whether a job would be refused for what it would do.
func (j *Job) Refused() bool { return j.Refusal != nil && !errors.Is(j.Refusal, ErrNothing) }

// Verify returns how a report differs from the job, or nil. same says whether a reader may be shown
// one version for another, since a deletion may have been collected.
func (j *Job) Verify(r Report, same func(got, want Version) bool) error {
	switch {
	case errors.Is(j.Refusal, ErrNothing):
		return errors.New("it matches nothing, and should not have been found")
	case r.Refused != j.Refused():
		return fmt.Errorf("refused is %t; the model's refusal is %v, and it discards %v and finds %q outside", r.Refused, fmt.Sprint(j.Refusal), j.Discarded, j.Outside)
	}
	var err error
	if want := j.counts(r); r.Counts != nil {
		if want.Unchecked = min(r.Counts.Unchecked, max(r.Counts.Cut, r.Counts.Outside)); *r.Counts != want {
			err = fmt.Errorf("it counts %+v, and should count %+v: %v", *r.Counts, want, j.Account)
		}
	}
	if want := j.totals(); r.Totals != nil && *r.Totals != want {
		err = errors.Join(err, fmt.Errorf("its summary has %+v, and should have %+v: %v", *r.Totals, want, j.Account))
	}
	if r.Keys != nil {
		err = errors.Join(err, j.verifyKeys(r.Keys, r.Stamped, same))
	}
	if r.View != nil {
		err = errors.Join(err, j.verifyView(r.View))
	}
	if r.Txns != nil && !j.plain() && !j.Refused() {
		err = errors.Join(err, j.verifyTxns(r.Txns))
	}
	return err
}

func (a Account) String() string {
	return fmt.Sprintf("undone %v, kept %v, cut %v, discarded %v", a.Undone, a.Kept, a.Cut, a.Discarded)
}

func (e Entry) String() string { return fmt.Sprintf("%s@%d%q", e.Name, e.At, e.Keys) }

func (j *Job) counts(r Report) (c Counts) {
	for _, e := range j.Cut {
		if e.Outside {
			c.Outside++
		}
	}
	switch {
	case j.plain() && !r.Preview:
		return Counts{}
	case j.plain():
		return c
	}
	c.Undone, c.Kept, c.Cut, c.Discarded, c.Negative = len(j.Undone), len(j.Kept), len(j.Cut), len(j.Discarded), len(j.Negative)
	if j.Dependents != Cut { // it is refused, and counted as if it had been given wider spans
		c.Cut = 0
		for _, e := range j.Cut {
			if e.chosen {
				c.Undone++
			} else {
				c.Discarded++
			}
		}
	}
	return c
}

// totals takes a rewind to discard the writes that it switches off.
func (j *Job) totals() Totals {
	t := Totals{Conflicts: len(j.Conflicts)}
	for _, c := range j.Changes {
		switch {
		case c.Before.Exists == c.After.Exists && c.Before.Value == c.After.Value:
			t.Unchanged++
		case c.Before.Exists == c.After.Exists:
			t.Changed++
		case c.After.Exists:
			t.Created++
		default:
			t.Deleted++
		}
	}
	for w := range j.off {
		if !w.passes() {
			t.Discarded++
		}
	}
	return t
}

func (j *Job) verifyKeys(got []KeyReport, stamped bool, same func(got, want Version) bool) error {
	keys, after := slices.Clone(j.Conflicts), map[string]Version{}
	for _, c := range j.Changes {
		keys, after[c.Key] = append(keys, c.Key), c.After
	}
	slices.Sort(keys)
	if keys = slices.Compact(keys); !slices.EqualFunc(got, keys, func(k KeyReport, key string) bool { return k.Key == key }) {
		return fmt.Errorf("it lists %+v, and should list %q: %v", got, keys, j.Account)
	}
	for _, k := range got {
		want, rewound := after[k.Key]
		before, first := j.held[k.Key], j.firstStaying[k.Key]
		var wrong string
		switch {
		case k.Rewound != rewound || k.Conflict != (first != 0):
			wrong = fmt.Sprintf("rewound should be %t and conflict %t", rewound, first != 0)
		case !same(k.Before, before):
			wrong = fmt.Sprint("it held ", before)
		case rewound && (k.After.Exists != want.Exists || k.After.Value != want.Value):
			wrong = fmt.Sprint("it should get ", want)
		case stamped && rewound && k.After != j.store.Get(k.Key, j.At):
			wrong = fmt.Sprint("the rewind made ", j.store.Get(k.Key, j.At))
		case !stamped && j.plain() && !same(k.After, j.store.Get(k.Key, j.To)):
			wrong = fmt.Sprint("it should go back to ", j.store.Get(k.Key, j.To))
		case k.Conflict && j.Undoes == nil && !same(k.Undamaged, j.store.Get(k.Key, first-1)):
			wrong = fmt.Sprint("before the damage it held ", j.store.Get(k.Key, first-1))
		case k.Negative != slices.Contains(j.Negative, k.Key):
			wrong = fmt.Sprintf("the keys left below zero are %q", j.Negative)
		case k.OnlyAdds != slices.Contains(j.OnlyAdds, k.Key):
			wrong = fmt.Sprintf("the keys that exist only through adds are %q", j.OnlyAdds)
		default:
			continue
		}
		return fmt.Errorf("it lists %+v, but %s: %v", k, wrong, j.Account)
	}
	return nil
}

func (j *Job) verifyTxns(got []TxnReport) error {
	left := slices.Clone(got)
	for _, list := range []struct {
		fate    Fate
		entries []Entry
	}{{Kept, j.Kept}, {Discarded, j.Discarded}, {WasCut, j.Cut}} {
		for _, e := range list.entries {
			i := slices.IndexFunc(left, func(t TxnReport) bool { return t.Fate == list.fate && j.describes(t, e) })
			if i < 0 {
				return fmt.Errorf("%v is %s, with %q in force, and is not rightly listed among %+v", e, list.fate, e.InForce, left)
			}
			left = slices.Delete(left, i, i+1)
		}
	}
	if len(left) > 0 || !slices.IsSortedFunc(got, func(a, b TxnReport) int { return int(a.At - b.At) }) {
		return fmt.Errorf("it lists transactions out of order, or these that it should not: %+v", left)
	}
	return nil
}

// describes reports whether t has all of an entry's writes, as they were made, and a true cause if a filter keeps it.
func (j *Job) describes(t TxnReport, e Entry) bool {
	if t.At != e.At || t.Tag != e.Tag || t.User != e.User {
		return false
	}
	caused := t.Fate != Kept || j.Undoes != nil
	for _, key := range e.Keys {
		i := slices.IndexFunc(t.Writes, func(w WriteReport) bool { return w.Key == key })
		if i < 0 || t.Writes[i].Version != j.store.versionOf(e.Txn, key) || t.Writes[i].InForce != slices.Contains(e.InForce, key) {
			return false
		}
		caused = caused || slices.ContainsFunc(e.HeldBy, func(holder *Txn) bool { return holder.At == t.Writes[i].Cause })
	}
	return caused
}
