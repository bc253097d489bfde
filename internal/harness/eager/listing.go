package eager

import (
	"fmt"
	"slices"
)

// Named names a transaction, or one write of a batch, by its timestamp and a key that it wrote or that its span delete covers.
type Named struct {
	At  int64
	Key string
}

// choosesWrite reports whether a filter chooses a transaction's write to a key.
func (f Filter) choosesWrite(t *Txn, key string) bool {
	return f.Chooses(t) && (f.Only == nil || slices.ContainsFunc(f.Only, func(n Named) bool {
		if t.Alone {
			return n == Named{t.At, key}
		}
		return n.At == t.At && (Covers(t.Clear, n.Key) || slices.ContainsFunc(t.Writes, func(w Write) bool { return w.Key == n.Key }))
	}))
}

// VerifyListing checks a listing of the transactions in (from, to] that a filter chooses, with their writes in some spans.
func (s *Store) VerifyListing(got []TxnReport, spans []Span, from, to int64, f Filter) error {
	var listed, want []string
	for _, t := range got {
		t.Fate = ""
		listed = append(listed, fmt.Sprint(t))
	}
	for _, u := range s.units {
		if u.At <= from || u.At > to {
			continue
		}
		t, found := TxnReport{At: u.At, Tag: u.Tag, User: u.User}, false
		for _, key := range s.keysIn(spans) {
			for _, w := range u.writes {
				if w.Key != key || !f.choosesWrite(u.Txn, key) {
					continue
				}
				if found = true; !w.passes() {
					t.Writes = append(t.Writes, WriteReport{Key: key, Version: s.versionOf(u.Txn, key), InForce: w.onAt(to)})
				}
			}
		}
		if found {
			want = append(want, fmt.Sprint(t))
		}
	}
	inOrder := slices.IsSortedFunc(got, func(a, b TxnReport) int { return int(a.At - b.At) })
	if !inOrder || !slices.Equal(slices.Sorted(slices.Values(listed)), slices.Sorted(slices.Values(want))) {
		return fmt.Errorf("it lists %q, and should list %q", listed, want)
	}
	return nil
}
