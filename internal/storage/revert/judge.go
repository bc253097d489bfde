package revert

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Key applies the rule to one key after another, on one goroutine. It keeps its memory from each to the next.
// Its work is linear in the size of the key's history, but for sorting.
type Key struct {
	rule   *Rule
	writes []Write
	// present is the key's value. Here and below, nil is no value.
	present []byte
	// whole has the changes to the value as a whole, in order. fields has those to fields, by name and then in order.
	whole, fields []change
	// links are in the order of their later writes, from the newest.
	links []link

	// parsed has the values beneath and above the write in hand.
	parsed [2]parsed
	// beneath has the value beneath each write.
	beneath [][]byte
	// sums has the texts of the values that adds made, and output those of a result.
	sums, output []byte
}

type parsed struct {
	document.Object
	text []byte
	err  error
}

type change struct {
	document.Difference
	write int
	kind  changeKind
}

type changeKind uint8

const (
	outright changeKind = iota
	relative
	// respelled is a chosen write's change of a number's notation, as from 1200 to 1200.0. It holds nothing, and nothing holds it.
	respelled
)

// link says that if the later write stays, so does the earlier one.
type link struct {
	later, earlier int
	reason         Reason
	field          []byte
}

// Judge gives each write its Verdict. The writes are those that are on, oldest first, and base is the value beneath them.
// They may begin at the first that is chosen. The Key uses them until the next call.
func (k *Key) Judge(rule *Rule, base []byte, exists bool, writes []Write) {
	k.rule, k.writes, k.present = rule, writes, ValueOf(base, exists)
	k.whole, k.fields, k.links, k.beneath, k.sums = k.whole[:0], k.fields[:0], k.links[:0], k.beneath[:0], k.sums[:0]
	k.parsed[1].text = nil
	last := landmarks{whole: -1, unsummable: -1}
	for i := range writes {
		w, before := &writes[i], k.present
		w.Verdict, w.Reason, w.Field, w.By, w.Goes, w.Assumed = Unconcerned, 0, "", 0, false, false
		k.beneath = append(k.beneath, before)
		if w.Kind == chain.Add {
			k.judgeAdd(i, before, &last)
		} else {
			k.present = ValueOf(w.Value, w.Kind != chain.Absent)
			k.judgePut(i, before, &last)
		}
	}
	k.linkFields()
	slices.SortStableFunc(k.links, func(a, b link) int { return cmp.Compare(b.later, a.later) })
	for _, l := range k.links {
		if w := &writes[l.earlier]; writes[l.later].Verdict != Free {
			w.Verdict, w.Reason, w.Field, w.By = Held, l.reason, string(l.field), l.later
		}
	}
}

// ValueOf returns a value as the rule has it, which is nil only if there is none.
func ValueOf(value []byte, exists bool) []byte {
	if !exists {
		return nil
	} else if value == nil {
		return []byte{}
	}
	return value
}

// landmarks are the indexes of the latest writes of some kinds. Links to them stand for links to all that they hold.
type landmarks struct {
	// barrier holds every write before it: it changed the whole value, or is a fix.
	barrier int
	// whole changed the whole value, and opaque says that it was or became something other than JSON.
	whole  int
	opaque bool
	// unsummable replaced a value to which nothing can be added.
	unsummable int
}

func (k *Key) judgeAdd(i int, before []byte, last *landmarks) {
	w, start := &k.writes[i], len(k.sums)
	n, _ := keys.Number(before != nil, before) // an add that is on has a number beneath it
	k.sums = keys.AppendNumber(k.sums, n+w.Amount)
	k.present = k.sums[start:]
	k.whole = append(k.whole, change{document.Difference{Before: before, After: k.present}, i, relative})
	if w.Chosen && w.Amount != 0 && k.rule.covers([]byte(WholeValue)) {
		w.Verdict = Free
	}
	k.link(i, last.unsummable, BuiltOn, nil)
}

func (k *Key) judgePut(i int, before []byte, last *landmarks) {
	w, after := &k.writes[i], k.present
	below, above := k.parse(before, after)
	byField := below.err == nil && above.err == nil
	var changed bool
	if byField {
		changed = k.compareFields(i, below, above)
	} else {
		changed = !bytes.Equal(before, after) || (before == nil) != (after == nil)
	}
	if w.Chosen && !changed && !w.Fix {
		return
	} else if w.Chosen && changed {
		w.Verdict = Free
	}
	replaces, opaque := false, isOpaque(below.err) || isOpaque(above.err)
	if !byField {
		kind := k.rule.kindOfWhole(before, after)
		k.whole, replaces = append(k.whole, change{document.Difference{Before: before, After: after}, i, kind}), kind == outright
		k.limitToFields(w, below, above)
	}
	k.link(i, last.whole, pick(last.opaque, NotJSON, BuiltOn), nil)
	if replaces || w.Fix {
		for j := last.barrier; j < i; j++ {
			k.link(i, j, pick(opaque, NotJSON, Replaced), nil)
		}
		last.barrier = i
	}
	if replaces {
		last.whole, last.opaque = i, opaque
		if kind, _ := chain.KindOf(before != nil, before); kind == chain.Text {
			last.unsummable = i
		}
	}
}

func pick(first bool, a, b Reason) Reason {
	if first {
		return a
	}
	return b
}

func isOpaque(err error) bool { return err != nil && !errors.Is(err, document.ErrNotObject) }

// parse parses each value of a run of puts once.
func (k *Key) parse(before, after []byte) (below, above *parsed) {
	k.parsed[0], k.parsed[1] = k.parsed[1], k.parsed[0]
	below, above = &k.parsed[0], &k.parsed[1]
	below.load(before)
	above.loadLike(after, below)
	return below, above
}

// loadLike is quick for a value that has the same fields as its neighbour.
func (p *parsed) loadLike(text []byte, neighbour *parsed) {
	if p.text = nil; text != nil && neighbour.err == nil {
		p.text, p.err = text, p.ParseLike(text, &neighbour.Object)
	} else {
		p.load(text)
	}
}

// load does nothing if the same bytes are there already. No value counts as one that is not an object.
func (p *parsed) load(text []byte) {
	if len(text) > 0 && len(text) == len(p.text) && &text[0] == &p.text[0] {
		return
	}
	if p.text, p.err = text, p.Parse(text); text == nil {
		p.err = document.ErrNotObject
	}
}

// compareFields records a write's changes to the fields that the rule covers, and reports whether there are any.
func (k *Key) compareFields(i int, below, above *parsed) bool {
	known := len(k.fields)
	for d := range document.Differences(&below.Object, &above.Object) {
		if !k.rule.covers(d.Name) {
			continue
		}
		if kind := k.rule.kindOfField(d); kind != respelled || k.writes[i].Chosen && document.IsNumber(d.Before) {
			k.fields = append(k.fields, change{d, i, kind})
		}
	}
	return len(k.fields) > known
}

func (r *Rule) kindOfField(d document.Difference) changeKind {
	switch {
	case document.Equal(d.Before, d.After):
		return respelled
	case has(r.Additive, d.Name) && areAmounts(d.Before, d.After):
		return relative
	}
	return outright
}

// kindOfWhole is for a write that is not from one object to another.
func (r *Rule) kindOfWhole(before, after []byte) changeKind {
	if has(r.Additive, []byte(WholeValue)) && areAmounts(before, after) {
		return relative
	}
	return outright
}

// areAmounts reports whether a change can be relative. As for an add, no value beneath counts as zero.
func areAmounts(before, after []byte) bool {
	var d apd.Decimal
	return (before == nil || document.Amount(&d, before)) && document.Amount(&d, after)
}

// limitToFields judges a chosen write that was not from one object to another, if the rule names fields.
func (k *Key) limitToFields(w *Write, below, above *parsed) {
	hasNamed := func(name string) bool { return below.Get([]byte(name)) != nil || above.Get([]byte(name)) != nil }
	switch {
	case w.Verdict != Free || len(k.rule.Fields) == 0:
	case below.err != nil && above.err != nil && has(k.rule.Fields, []byte(WholeValue)), k.whole[len(k.whole)-1].kind == relative:
	case isOpaque(below.err) || isOpaque(above.err):
		w.Verdict, w.Reason = Skipped, NotJSON
	case slices.ContainsFunc(k.rule.Fields, hasNamed) || slices.ContainsFunc(k.rule.Additive, hasNamed):
		w.Verdict, w.Reason = Skipped, NoFields
	default:
		w.Verdict = Unconcerned
	}
}

func (k *Key) link(later, earlier int, reason Reason, field []byte) {
	if w := &k.writes[later]; w.Fix && w.Kind != chain.Add { // whatever else it did, it may have reverted the earlier one
		reason, field = Fixed, nil
	}
	if earlier >= 0 && k.writes[earlier].Verdict == Free {
		k.links = append(k.links, link{later, earlier, reason, field})
	}
}

func (k *Key) linkFields() {
	slices.SortStableFunc(k.fields, func(a, b change) int { return bytes.Compare(a.Name, b.Name) })
	for changes := range k.eachField() {
		// changes[since] is the latest that was outright, or else the first.
		since := 0
		for i, c := range changes {
			switch c.kind {
			case outright:
				for _, earlier := range changes[since:i] {
					if earlier.kind != respelled {
						k.link(c.write, earlier.write, SameField, c.Name)
					}
				}
				since = i
			case relative:
				if changes[since].kind == outright {
					k.link(c.write, changes[since].write, SameField, c.Name)
				}
			case respelled:
			}
		}
	}
}

// eachField gives the changes of one field at a time.
func (k *Key) eachField() iter.Seq[[]change] {
	return func(yield func([]change) bool) {
		for rest := k.fields; len(rest) > 0; {
			n := 1
			for n < len(rest) && bytes.Equal(rest[n].Name, rest[0].Name) {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Links gives pairs of indexes of Free writes, such that if the first stays, so does the second, which is earlier.
func (k *Key) Links() iter.Seq2[int, int] {
	return func(yield func(later, earlier int) bool) {
		for _, l := range k.links {
			if k.writes[l.later].Verdict == Free && k.writes[l.earlier].Verdict == Free && !yield(l.later, l.earlier) {
				return
			}
		}
	}
}

// Claims appends what a Graph needs to know of the key's writes.
func (k *Key) Claims(dst []Claim) []Claim {
	for i := range k.writes {
		if w := &k.writes[i]; w.Verdict == Free || w.Verdict == Held {
			dst = append(dst, Claim{Txn: w.Txn, Put: w.Kind != chain.Add, Held: w.Verdict == Held})
		}
	}
	return dst
}

// TxnLinks appends Links, as a Graph needs them.
func (k *Key) TxnLinks(dst []Link) []Link {
	for later, earlier := range k.Links() {
		dst = append(dst, Link{k.writes[later].Txn, k.writes[earlier].Txn})
	}
	return dst
}
