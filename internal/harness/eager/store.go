// Package eager is a model of what Ebb's keys hold through transactions, rewinds and undos.
//
// It imports nothing of Ebb's and shares none of its methods: it keeps every write for ever, and a
// rewind at once writes a version of each key that it changes. The property test, the simulator and
// the black-box test all compare the store with it.
//
// Every write is on or off, and a key holds the replay, in order, of its writes that are on:
//
//	put 100    add +10000    add -10    add +10000
//	   on         off           on         off        holds 90
//
// A rewind is not a transaction. It only switches earlier writes (rule.go), and gives an account of
// that (account.go).
package eager

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sort"
	"strconv"
)

// ErrNotNumber fails a transaction that adds to something other than a number, or overflows.
var ErrNotNumber = errors.New("an add has no number beneath it, or overflows")

// Span is the keys from Start up to End. An empty End means "to the last key".
type Span struct{ Start, End string }

// Point returns the span of one key.
func Point(key string) Span { return Span{key, key + "\x00"} }

// Covers reports whether a key is in any of spans.
func Covers(spans []Span, key string) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.Start <= key && (s.End == "" || key < s.End) })
}

// Op is what a write does.
type Op int

// The operations.
const (
	Put Op = iota
	Delete
	Add
	// pass is a span delete going over a key, whether or not it finds one to Delete. It leaves no version and nothing
	// builds on it. It is switched like any write, and builds on what lies beneath unless a Delete does so in its place.
	pass
)

// Write is one step of a transaction. Value is for Put, and Amount for Add.
type Write struct {
	Op     Op
	Key    string
	Value  string
	Amount int64
}

// Txn is a committed transaction. It writes each key once at most.
type Txn struct {
	// Name is the caller's, for reports.
	Name      string
	At        int64
	Tag, User string
	Writes    []Write
	// Clear deletes the keys that Writes does not name.
	Clear []Span
	// Alone makes each write a transaction of its own for the rule, as in a batch.
	Alone bool
	// Fix says that it is one of a fix's. Those share a timestamp, and their adds to one key share a version.
	Fix bool
	// Reverts has the transactions that a fix's takes out. Each of its adds is the opposite of theirs to the same key.
	Reverts []*Txn `json:"-"`
}

// Version is what a key holds from a timestamp on. The zero Version is "never written".
type Version struct {
	At               int64
	Exists           bool
	Value, Tag, User string
	// Added says that an add of Amount made it.
	Added  bool
	Amount int64
}

func (v Version) String() string {
	text := fmt.Sprintf("%.24q", v.Value)
	if !v.Exists {
		text = "absent"
	} else if v.Added {
		text += fmt.Sprintf("(%+d)", v.Amount)
	}
	return fmt.Sprintf("%s@%d/%s/%s", text, v.At, v.Tag, v.User)
}

// Store is the model. Commits and rewinds must reach it in timestamp order.
type Store struct {
	keys     []string
	units    []*unit // in commit order
	chains   map[string][]*write
	versions map[string][]Version
	rewinds  []int64 // their commit timestamps
	jobs     []*Job  // in commit order
}

// unit is what the rule keeps whole: a transaction, or one write of a transaction that is Alone.
type unit struct {
	*Txn
	writes []*write
}

type write struct {
	Write
	unit *unit
	// flips holds the timestamps at which it came on, went off, came on again and so on.
	flips []int64
	// authors has, for each of flips, the commit or rewind whose doing that state is. An undo only restores an earlier one's.
	authors []int64
	// found is, for a pass, the Delete that it made of its key.
	found *write
	// opposes has, for a revert's add, the adds that it reverses.
	opposes []*write
}

func (w *write) at() int64 { return w.unit.At }
func (w *write) on() bool  { return len(w.flips)%2 == 1 }

func (w *write) passes() bool { return w.Op == pass }

func (w *write) flipsBy(at int64) int {
	return sort.Search(len(w.flips), func(i int) bool { return w.flips[i] > at })
}

func (w *write) onAt(at int64) bool { return w.flipsBy(at)%2 == 1 }

// flip switches a write, for a rewind to some time. One to just before another that switched it is an undo of that.
func (w *write) flip(at, to int64) {
	author := at
	if i := slices.Index(w.flips, to+1); i > 0 {
		author = w.authors[i-1]
	}
	w.flips, w.authors = append(w.flips, at), append(w.authors, author)
}

// New returns an empty store, in which spans hold only these keys. Spans must start and end at one, just after one,
// or where its prefix ends. The store stands a key that nobody writes in each gap, so that spans may meet there too.
func New(keys []string) *Store {
	all := []string{"\x00"}
	for _, key := range keys {
		all = append(all, key, key+"\x00", key[:len(key)-1]+string([]byte{max(key[len(key)-1], key[len(key)-1]+1)}))
	}
	slices.Sort(all)
	return &Store{keys: slices.Compact(all), chains: map[string][]*write{}, versions: map[string][]Version{}}
}

// History returns a key's versions at or below a timestamp, oldest first.
func (s *Store) History(key string, at int64) []Version {
	all := s.versions[key]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].At > at })]
}

// Get returns what a key held at a timestamp.
func (s *Store) Get(key string, at int64) Version { return last(s.History(key, at)) }

func last(versions []Version) Version {
	if len(versions) == 0 {
		return Version{}
	}
	return versions[len(versions)-1]
}

// Commit applies a transaction whole. After an error nothing has changed.
func (s *Store) Commit(t *Txn) error {
	steps := s.expand(t)
	results := make([]Version, len(steps))
	for i, w := range steps {
		old := last(s.versions[w.Key])
		if w.Op != pass && old.At >= t.At && (old.At > t.At || !t.Fix || w.Op != Add || !old.Added || old.Tag != t.Tag) {
			return fmt.Errorf("%s wrote %q at %d, which has a version at %d", t.Name, w.Key, t.At, old.At)
		}
		next, ok := w.apply(old)
		if !ok {
			return ErrNotNumber
		}
		results[i] = next
	}
	for i, step := range steps {
		if i == 0 || t.Alone {
			s.units = append(s.units, &unit{Txn: t})
		}
		w := &write{Write: step, unit: s.units[len(s.units)-1], flips: []int64{t.At}, authors: []int64{t.At}}
		if w.Op == pass && i > 0 && steps[i-1].Op == Delete && steps[i-1].Key == w.Key {
			w.found = s.chains[w.Key][len(s.chains[w.Key])-1]
		}
		for i := 0; len(t.Reverts) > 0 && w.Op == Add && i < len(s.chains[w.Key]); i++ {
			if x := s.chains[w.Key][i]; x.Op == Add && slices.Contains(t.Reverts, x.unit.Txn) {
				w.opposes = append(w.opposes, x)
			}
		}
		w.unit.writes, s.chains[w.Key] = append(w.unit.writes, w), append(s.chains[w.Key], w)
		if v := results[i]; w.Op != pass {
			v.At, v.Tag, v.User, v.Added, v.Amount = t.At, t.Tag, t.User, w.Op == Add, w.Amount
			if all := s.versions[w.Key]; last(all).At == t.At {
				v.Amount, s.versions[w.Key] = v.Amount+last(all).Amount, all[:len(all)-1]
			}
			s.versions[w.Key] = append(s.versions[w.Key], v)
		}
	}
	return nil
}

// versionOf returns the version that a transaction left in a key, with only its own amount.
func (s *Store) versionOf(t *Txn, key string) Version {
	v := s.Get(key, t.At)
	if i := slices.IndexFunc(t.Writes, func(w Write) bool { return w.Key == key }); i >= 0 && t.Fix {
		v.Amount = t.Writes[i].Amount
	}
	return v
}

// expand spells out a transaction's span deletes, key by key.
func (s *Store) expand(t *Txn) []Write {
	steps := slices.Clone(t.Writes)
	for _, key := range s.keysIn(t.Clear) {
		if slices.ContainsFunc(t.Writes, func(w Write) bool { return w.Key == key }) {
			continue
		}
		if last(s.versions[key]).Exists {
			steps = append(steps, Write{Op: Delete, Key: key})
		}
		steps = append(steps, Write{Op: pass, Key: key})
	}
	return steps
}

func (s *Store) keysIn(spans []Span) (keys []string) {
	for i := 0; i < len(s.keys) && len(spans) > 0; i++ {
		if Covers(spans, s.keys[i]) {
			keys = append(keys, s.keys[i])
		}
	}
	return keys
}

// Number returns a version's value as a number. An absent key counts as 0.
func (v Version) Number() (n int64, ok bool) {
	if !v.Exists {
		return 0, true
	}
	n, err := strconv.ParseInt(v.Value, 10, 64)
	return n, err == nil
}

// apply returns the Exists and Value that a write leaves.
func (w Write) apply(old Version) (next Version, ok bool) {
	switch w.Op {
	case Put:
		return Version{Exists: true, Value: w.Value}, true
	case Delete:
		return Version{}, true
	case Add:
		n, ok := old.Number()
		sum := new(big.Int).Add(big.NewInt(n), big.NewInt(w.Amount))
		return Version{Exists: true, Value: sum.String()}, ok && sum.IsInt64()
	default:
		return Version{Exists: old.Exists, Value: old.Value}, true
	}
}

// replay returns what a key holds if just some of its writes count, or else the first add that cannot be replayed.
// It starts at the last put or delete that counts at or below a timestamp.
func (s *Store) replay(key string, from int64, counts func(*write) bool) (v Version, stuck *write) {
	chain := s.chains[key]
	for i, w := range slices.Backward(chain) {
		if w.at() <= from && (w.Op == Put || w.Op == Delete) && counts(w) {
			chain = chain[i:]
			break
		}
	}
	for _, w := range chain {
		if counts(w) {
			var ok bool
			if v, ok = w.apply(v); !ok {
				return Version{}, w
			}
		}
	}
	return v, nil
}
