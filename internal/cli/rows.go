package cli

import (
	"encoding/json"
	"fmt"
	"iter"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/inorder"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Listings can have millions of lines, so this file appends them to the output buffer without fmt or reflection.
// As text, a line's columns are separated by tabs, which never appear inside a column.

const discardedPrefix = "\tdiscarded\t"

// list prints each item on a line, and returns how many there were. It calls appendItem from several goroutines.
func list[T any](a *app, items iter.Seq2[T, error], size func(T) int, appendItem func([]byte, T) []byte) (n int, err error) {
	const batchBytes = 256 << 10
	batches := inorder.Batches(items, batchBytes, func(item T) int { n++; return size(item) })
	for lines, err := range inorder.Map(batches, func(batch []T) []byte {
		lines := make([]byte, 0, batchBytes*3/2)
		for _, item := range batch {
			lines = append(appendItem(lines, item), '\n')
		}
		return lines
	}) {
		if err == nil {
			_, err = a.stdout.Write(lines)
		} else if n > 0 {
			err = fmt.Errorf("the output is incomplete, and stops after %s: %w", text.Count(n, "item"), err)
		}
		if err != nil {
			return n, err
		}
	}
	return n, nil
}

func versionSize(v client.Version) int { return len(v.Value) + 64 }

func changeSize(c client.Change) int {
	n := len(c.Key) + versionSize(c.Before) + versionSize(c.After)
	for _, v := range c.Discarded {
		n += versionSize(v)
	}
	return n
}

// appendKey appends a first column, which readKeys must not take for JSON or for a header.
func appendKey(dst, key []byte) []byte {
	if len(key) > 0 && key[0] == '{' || bulk.LooksLikeHeader(key) {
		return strconv.AppendQuote(dst, string(key))
	}
	return text.AppendValue(dst, key)
}

func (a *app) appendRow(dst []byte, row client.Row) []byte {
	if a.json {
		return append(appendTagJSON(bulk.AppendJSON(dst, row), row.Tag), '}')
	}
	return bulk.Unmistakable(text.AppendValue(append(appendKey(dst, row.Key), '\t'), row.Value), len(dst))
}

func (a *app) appendRowKey(dst []byte, row client.Row) []byte {
	if a.json {
		return append(appendAtJSON(text.AppendJSONField(append(dst, '{'), "key", row.Key), row.At), '}')
	}
	return bulk.Unmistakable(appendKey(dst, row.Key), len(dst))
}

func appendAtJSON(dst []byte, at client.Timestamp) []byte {
	return append(strconv.AppendInt(append(dst, `,"at":"`...), int64(at), 10), '"')
}

func appendTagJSON(dst []byte, tag string) []byte {
	if tag == "" {
		return dst
	}
	return text.AppendJSONField(append(dst, ','), "tag", []byte(tag))
}

// appendVersionJSON appends a version's members, and closes their object.
func appendVersionJSON(dst []byte, v client.Version) []byte {
	dst = strconv.AppendBool(append(dst, `"exists":`...), v.Exists)
	if v.Exists {
		dst = text.AppendJSONField(append(dst, ','), "value", v.Value)
	}
	return append(appendWriterJSON(appendAmountJSON(dst, v), v), '}')
}

// appendAmountJSON writes an amount as a string, like a timestamp, since JavaScript would round it.
func appendAmountJSON(dst []byte, v client.Version) []byte {
	if !v.Added {
		return dst
	}
	return append(strconv.AppendInt(append(dst, `,"amount":"`...), v.Amount, 10), '"')
}

// appendWriterJSON appends the members that say when a version was written, and by whom.
func appendWriterJSON(dst []byte, v client.Version) []byte {
	if dst = appendTagJSON(appendAtJSON(dst, v.At), v.Tag); v.User == "" {
		return dst
	}
	return text.AppendJSONField(append(dst, ','), "user", []byte(v.User))
}

func appendAmount(dst []byte, v client.Version) []byte {
	if !v.Added {
		return dst
	}
	return fmt.Appendf(dst, " (add %+d)", v.Amount)
}

func appendVersionValue(dst []byte, v client.Version) []byte {
	const absent = "(absent)"
	switch {
	case !v.Exists:
		return append(dst, absent...)
	case string(v.Value) == absent:
		return strconv.AppendQuote(dst, absent)
	default:
		return text.AppendValue(dst, v.Value)
	}
}

// changeStyle says how changes are shown: as a diff's, or as a rewind's.
type changeStyle struct{ view.Style }

func (s changeStyle) appendJSON(dst []byte, c client.Change) []byte {
	dst = text.AppendJSONField(append(dst, '{'), "key", c.Key)
	dst = append(append(dst, `,"change":"`...), s.Kind(c)...)
	dst = appendVersionJSON(append(dst, `","before":{`...), c.Before)
	dst = appendVersionJSON(append(dst, `,"after":{`...), c.After)
	if c.Negative {
		dst = append(dst, `,"negative":true`...)
	}
	if c.AddsOnly {
		dst = append(dst, `,"adds_only":true`...)
	}
	separator := `,"discarded":[{`
	for _, v := range c.Discarded {
		dst, separator = appendVersionJSON(append(dst, separator...), v), ",{"
	}
	if len(c.Discarded) > 0 {
		dst = append(dst, ']')
	}
	if c.Omitted > 0 {
		dst = fmt.Appendf(dst, `,"omitted":%d`, c.Omitted)
	}
	return append(dst, '}')
}

func (a *app) listChanges(changes iter.Seq2[client.Change, error], style changeStyle) (int, error) {
	if a.json {
		return list(a, changes, changeSize, style.appendJSON)
	}
	return list(a, changes, changeSize, func(dst []byte, c client.Change) []byte {
		start := len(dst)
		dst = append(append(appendKey(dst, c.Key), '\t'), style.Kind(c)...)
		dst = appendVersionValue(append(dst, '\t'), c.Before)
		dst = appendVersionValue(append(dst, "\t->\t"...), c.After)
		dst = bulk.Unmistakable(append(append(dst, '\t'), view.Tag(style.Tag(c))...), start)
		for _, v := range c.Discarded {
			start = len(dst) + 1
			dst = appendAmount(appendVersionValue(append(dst, "\n"+discardedPrefix...), v), v)
			dst = append(append(dst, '\t'), a.showTime(v.At)...)
			dst = bulk.Unmistakable(append(append(dst, '\t'), view.Tag(v.Tag)...), start)
		}
		if c.Omitted > 0 {
			dst = fmt.Appendf(dst, "\n%s(%d older, which ebb history lists)", discardedPrefix, c.Omitted)
		}
		return dst
	})
}

func spansJSON(spans []client.Span) []json.RawMessage {
	all := make([]json.RawMessage, len(spans))
	for i, s := range spans {
		if s.IsAll() {
			s = client.Span{}
		}
		object := text.AppendJSONField([]byte("{"), "start", s.Start)
		all[i] = append(text.AppendJSONField(append(object, ','), "end", s.End), '}')
	}
	return all
}
