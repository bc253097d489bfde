package cli

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// listTransactions prints a rewind's transactions, one a line.
func (a *app) listTransactions(all iter.Seq2[client.Transaction, error]) error {
	size := func(t client.Transaction) (n int) {
		for _, w := range t.Writes {
			n += len(w.Key) + versionSize(w.Version)
		}
		return n
	}
	appendLine := appendTransaction
	if a.json {
		appendLine = result.AppendTransaction
	}
	n, err := list(a, all, size, appendLine)
	if err == nil {
		a.notef("%s", text.Count(n, "transaction"))
	}
	return err
}

// appendTransaction appends columns for the timestamp, the fate, the writer, the writes as steps of ebb txn, the reason and the id.
func appendTransaction(dst []byte, t client.Transaction) []byte {
	var steps, why []string
	for _, w := range t.Writes {
		steps = append(steps, stepOf(w))
		if w.Cause.At != 0 {
			written := stepWord(w.Key)
			if w.Span != nil {
				written = fmt.Sprintf("a key in %q..%q", w.Span.Start, w.Span.End)
			}
			why = append(why, fmt.Sprintf("%s was written at %s under %s", written, w.Cause.At, view.Writer(w.Cause.Tag, w.Cause.User)))
		}
		if t.Fate == client.Cut && w.InForce && w.Span == nil {
			why = append(why, stepWord(w.Key)+" stays")
		}
	}
	for _, failed := range t.Failed {
		why = append(why, failed.Why)
	}
	if t.Elsewhere > 0 {
		why = append(why, "it also wrote "+text.Count(t.Elsewhere, "key")+" outside the spans")
	}
	if t.Unlisted > 0 {
		why = append(why, "it also wrote "+text.Count(t.Unlisted, "key")+" that cannot be listed: erased keys, left keys whose history is gone, or keys outside the spans")
	}
	// All that is listed of it goes, and no key is missing. What stays can only be a span delete, which is not counted.
	if t.Fate == client.Cut && len(why) == 0 && !slices.ContainsFunc(t.Writes, func(w client.TransactionWrite) bool { return w.InForce }) {
		why = append(why, "it also reached outside the spans, as a span delete does even if it finds no key")
	}
	return fmt.Appendf(dst, "%s\t%s\t%s\t%s\t%s\t%s", t.At, t.Fate, view.Writer(t.Tag, t.User), strings.Join(steps, " "), strings.Join(why, "; "), t.ID)
}

func stepOf(w client.TransactionWrite) string {
	switch op, v := view.Op(w), w.Version; {
	case w.Span != nil:
		return fmt.Sprintf("%s %q..%q", op, w.Span.Start, w.Span.End)
	case v.Added:
		return fmt.Sprintf("%s %s %d", op, stepWord(w.Key), v.Amount)
	case v.Exists:
		return op + " " + stepWord(w.Key) + " " + stepWord(v.Value)
	default:
		return op + " " + stepWord(w.Key)
	}
}

// stepWord shows a key or a value as one word.
func stepWord(b []byte) string {
	if shown := text.Value(b); !strings.Contains(shown, " ") {
		return shown
	}
	return strconv.Quote(string(b))
}
