package cli

import (
	"fmt"
	"iter"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/inorder"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Listings can have millions of lines, so this file appends them to the output buffer without fmt or reflection.
// As text, a line's columns are separated by tabs, which never appear inside a column.

const discardedPrefix = bulk.DiscardedPrefix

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
	if bulk.NeedsQuotes(key) {
		return strconv.AppendQuote(dst, string(key))
	}
	return text.AppendValue(dst, key)
}

func (a *app) appendRow(dst []byte, row client.Row) []byte {
	if a.json {
		return result.AppendRow(dst, row)
	}
	return bulk.Unmistakable(text.AppendValue(append(appendKey(dst, row.Key), '\t'), row.Value), len(dst))
}

func (a *app) appendRowKey(dst []byte, row client.Row) []byte {
	if a.json {
		return result.AppendRowKey(dst, row)
	}
	return bulk.Unmistakable(appendKey(dst, row.Key), len(dst))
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

func (a *app) listChanges(changes iter.Seq2[client.Change, error], style changeStyle) (int, error) {
	if a.json && style.Rewind {
		return list(a, changes, changeSize, result.AppendRewindChange)
	} else if a.json {
		return list(a, changes, changeSize, result.AppendDiffChange)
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
