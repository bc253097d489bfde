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

// A key's first two writes may be an invoice and its damage, which a repair must be able to mend without a question. This file
// recognises those that are a counter's first draws all the same. It can only add questions to the rule in counters.go.

// beginsLikeCounter judges the trend of such a key.
func (t trend) beginsLikeCounter(key []byte) bool {
	if t.rises == 0 || namedAsCounter(key, t.added) {
		return t.rises > 0
	}
	return t.falls == 0 && !t.rewritten && (t.numbering > 1 || t.added && t.numbering == t.rises || !t.mixed && t.repeats() && (t.counts() || t.lone))
}

// drawsAgain reports whether a lone rise follows a first draw, which the present key holds as of a timestamp: an add of the same
// block, or of one number for each record. It spoils any chain that the cursor has returned.
func (t trend) drawsAgain(cursor *mvcc.Cursor, at int64) bool {
	if !t.lone {
		return false
	}
	s := cursor.Load(cursor.AsOf(at))
	return s.Added && (s.Amount == t.step || move{s.Amount, int64(s.Count) - 1}.numbering())
}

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

// latestWrites is a copy of the last few writes of a chain that are on, newest first, and of the one beneath them.
type latestWrites struct {
	writes [severalWrites]chain.Write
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

// documentTrend returns the trend of a counter that the present key may keep inside a JSON value. It spoils any chain that the cursor has returned.
func (l *latestWrites) documentTrend(cursor *mvcc.Cursor) (t trend) {
	var value []byte
	for _, w := range slices.Backward(l.writes[:l.n]) {
		s := cursor.Load(cursor.AsOf(w.At))
		if len(value) > 0 {
			if step, ok := stepBetween(value, s.Value); !ok {
				t.rewritten = true
			} else {
				t.take(&w, step, true)
			}
		}
		if value = value[:0]; len(s.Value) <= maxCounterDocument {
			value = append(value, s.Value...)
		}
	}
	return t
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
