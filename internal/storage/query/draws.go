package query

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// move is what one write did to a number: a key's whole value, or an integer inside a JSON value.
type move struct {
	step int64
	// others is how many more keys its transaction wrote, or negative if that is not known.
	others int64
}

// lone reports whether the write was all of its transaction. That is how a number is drawn, since what uses it must wait for it.
func (m move) lone() bool { return m.others == 0 }

// numbering reports whether the write took one number, or one for each record that its transaction wrote. A record may be up to
// three keys, or the transaction may write a key or two besides. An amount of money has no such tie to the size of its transaction.
func (m move) numbering() bool {
	spare := m.others - m.step
	return m.step == 1 || m.step > 0 && spare >= 0 && (spare <= 2 || spare == m.step || spare == 2*m.step)
}

// lookBack is how many of a key's versions are read to judge it, beyond its chain.
const lookBack = 8

// draws is the unbroken run of draws that ends at some time. The zero value is a key with none.
type draws struct {
	// count is how many there are, and numbering how many of those are move.numbering.
	count, numbering int
	// step is that of the latest, and steady says that the one before it took the same.
	step   int64
	steady bool
	// broken says that the run follows a write which was no draw, and neither created the key nor has been collected.
	broken bool
}

// drawsUpTo reads the present key's versions backwards from a timestamp. For a balance or a document it usually stops at the first.
// It moves the cursor in time, which spoils any chain that the cursor has returned.
func (p *page) drawsUpTo(cursor *mvcc.Cursor, at int64) (d draws) {
	for version := cursor.AsOf(at); d.count < lookBack; version = cursor.Before(version) {
		m, known, first := p.moveOf(cursor, version)
		if first {
			break
		}
		if d.broken = !known || m.step <= 0 || !m.lone() && !m.numbering(); d.broken {
			return d
		}
		if d.count++; d.count == 1 {
			d.step = m.step
		} else if d.count == 2 {
			d.steady = d.step == m.step
		}
		if m.numbering() {
			d.numbering++
		}
		if version.At <= p.reader.Threshold() {
			break
		}
	}
	return d
}

// moveOf returns what a version's write did, if that was to move a number. first says that nothing before it can be compared with it.
func (p *page) moveOf(cursor *mvcc.Cursor, version mvcc.Version) (m move, known, first bool) {
	s := cursor.Load(version)
	switch m = (move{s.Amount, int64(s.Count) - 1}); {
	case !s.Exists || s.RewoundTo != 0:
		return m, false, true
	case s.Added:
		return m, true, false
	case version.At <= p.reader.Threshold() || len(s.Value) > maxCounterDocument: // the one before it may have been collected
		return m, false, true
	}
	value := bytes.Clone(s.Value)
	if s = cursor.Load(cursor.Before(version)); !s.Exists {
		return m, false, true
	}
	m.step, known = stepBetween(s.Value, value)
	return m, known, false
}

// latestWrites is a copy of the last few writes of a chain that are on, newest first, and of the one beneath them.
type latestWrites struct {
	writes [lookBack + 1]chain.Write
	n      int
}

func latestOf(writes []chain.Write, base chain.Value) (l latestWrites) {
	for i := len(writes) - 1; i >= 0 && l.n < len(l.writes); i-- {
		if w := &writes[i]; w.On && w.Kind != chain.Pass {
			l.writes[l.n], l.n = *w, l.n+1
		}
	}
	if l.n < len(l.writes) && base.Kind == chain.Text {
		l.writes[l.n], l.n = chain.Write{At: base.From}, l.n+1
	}
	return l
}

// documentTrend returns the trend of a counter that the present key may keep inside a JSON value, and how far the
// writes that have Flips set have raised it. It spoils any chain that the cursor has returned.
func (l *latestWrites) documentTrend(cursor *mvcc.Cursor) (t trend, takenBack int64) {
	var value []byte
	for _, w := range slices.Backward(l.writes[:l.n]) {
		s := cursor.Load(cursor.AsOf(w.At))
		if len(value) > 0 {
			if step, ok := stepBetween(value, s.Value); !ok {
				t.rewritten = true
			} else if t.take(&w, step, true); w.Flips {
				takenBack += step
			}
		}
		if value = value[:0]; len(s.Value) <= maxCounterDocument {
			value = append(value, s.Value...)
		}
	}
	return t, takenBack
}

// maxCounterDocument is the size of the largest value in which a counter is looked for. Every draw writes the whole value.
const maxCounterDocument = 4 << 10

// stepBetween returns how far a put moved a number. Inside JSON, that is an integer which is all that changed, or one
// in a field that is named as counters are. A revision number is neither, since it changes along with its document.
func stepBetween(before, after []byte) (step int64, ok bool) {
	kind, from := chain.KindOf(true, before)
	if next, to := chain.KindOf(true, after); kind == chain.Number || next == chain.Number {
		return to - from, kind == next
	}
	if !isDocument(before) || !isDocument(after) {
		return 0, false
	}
	if step, ok = soleStep(before, after); ok {
		return step, true
	}
	if from, ok = namedInteger(after); ok {
		was, ok := namedInteger(before)
		return from - was, ok && from != was
	}
	return 0, false
}

func isDocument(value []byte) bool {
	kind := jsontext.Value(value).Kind()
	return len(value) <= maxCounterDocument && (kind == '{' || kind == '[')
}

// soleStep compares two documents that differ only in one integer, which may be in quotes. It needs no parser, so
// an ordinary document, which differs elsewhere too, costs one comparison.
func soleStep(before, after []byte) (step int64, ok bool) {
	const digits = "0123456789"
	same := 0
	for same < min(len(before), len(after)) && before[same] == after[same] {
		same++
	}
	head := bytes.TrimRight(before[:same], digits)
	before, after = before[len(head):], after[len(head):]
	tail := bytes.TrimLeft(before, digits)
	if !bytes.Equal(tail, bytes.TrimLeft(after, digits)) {
		return 0, false
	}
	from, err := strconv.ParseInt(string(before[:len(before)-len(tail)]), 10, 64)
	to, err2 := strconv.ParseInt(string(after[:len(after)-len(tail)]), 10, 64)
	head, tail = bytes.TrimRight(head, "\" \t\r\n"), bytes.TrimLeft(tail, "\" \t\r\n")
	whole := len(head) > 0 && len(tail) > 0 && bytes.ContainsAny(head[len(head)-1:], ":,[") && bytes.ContainsAny(tail[:1], ",]}")
	return to - from, whole && err == nil && err2 == nil
}

var (
	counterField = regexp.MustCompile(`^"(?:counter|(?:next|last)_?(?i:id|no|num|number|value)?)"\s*:\s*"?([0-9]+)"?\s*[,}]`)
	counterWords = []string{"counter", "counters", "seq", "sequence", "sequences"}
)

// namedInteger returns a document's first integer in a field such as "next" or "last_id".
func namedInteger(document []byte) (int64, bool) {
	for i, b := range document[:len(document)-1] {
		if first := document[i+1]; b != '"' || first != 'c' && first != 'n' && first != 'l' {
			continue
		}
		if rest := document[i+1:]; bytes.HasPrefix(rest, []byte("next")) || bytes.HasPrefix(rest, []byte("last")) || bytes.HasPrefix(rest, []byte("counter")) {
			if found := counterField.FindSubmatch(document[i:]); found != nil {
				n, err := strconv.ParseInt(string(found[1]), 10, 64)
				return n, err == nil
			}
		}
	}
	return 0, false
}

// namedAsCounter reports whether a key has a word such as "counter" or "seq". The word "next" also names dates, which are put and not added to.
func namedAsCounter(key []byte, added bool) bool {
	for start, end := 0, 0; end <= len(key); end++ {
		if end < len(key) && 'a' <= key[end]|0x20 && key[end]|0x20 <= 'z' {
			continue
		}
		word := key[start:end]
		if start = end + 1; len(word) == 0 {
			continue
		}
		is := func(name string) bool { return len(name) == len(word) && bytes.EqualFold(word, []byte(name)) }
		if slices.ContainsFunc(counterWords, is) || added && is("next") {
			return true
		}
	}
	return false
}
