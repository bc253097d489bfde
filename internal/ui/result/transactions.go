package result

import (
	"fmt"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Transaction is one in a listing of transactions.
type Transaction struct {
	ID   client.TransactionID `json:"id"`
	Fate string               `json:"fate" enum:"committed,undone,kept,discarded,cut"`
	Writer
	Elsewhere uint64             `json:"elsewhere" doc:"How many keys it wrote outside the spans."`
	Unlisted  uint64             `json:"unlisted" doc:"How many of its writes cannot be listed, because keys are erased or left keys have lost their history."`
	Writes    []TransactionWrite `json:"writes"`
	Failed    []FailedCondition  `json:"failed,omitzero" doc:"In a list of doubtful transactions, the first few of its conditions that would not have held."`
}

// FailedCondition is a condition that would not have held without what a rewind takes back.
type FailedCondition struct {
	Key
	Why string `json:"why"`
}

// TransactionWrite is one write of a Transaction. It has a key or a span.
type TransactionWrite struct {
	Op string `json:"op" enum:"put,add,del,del-range"`
	Key
	Span *Span `json:"span,omitzero"`
	Value
	Amount  *Amount `json:"amount,omitzero"`
	InForce bool    `json:"in_force" doc:"Whether the write counts after the rewind, or as of the listing."`
	Cause   *Writer `json:"cause,omitzero" doc:"The other write to the key that is why the transaction is kept or discarded."`
}

// AppendTransaction appends a Transaction.
func AppendTransaction(dst []byte, t client.Transaction) []byte {
	dst = appendWriter(fmt.Appendf(dst, `{"id":"%s","fate":"%s"`, t.ID, t.Fate), client.Version{At: t.At, Tag: t.Tag, User: t.User})
	for i, failed := range t.Failed {
		if i == 0 {
			dst = append(dst, `,"failed":[`...)
		}
		dst = text.AppendJSONField(append(text.AppendJSONField(append(dst, '{'), "key", failed.Key), ','), "why", []byte(failed.Why))
		if dst = append(dst, "},"...); i == len(t.Failed)-1 {
			dst[len(dst)-1] = ']'
		}
	}
	dst = fmt.Appendf(dst, `,"elsewhere":%d,"unlisted":%d,"writes":[`, t.Elsewhere, t.Unlisted)
	for i, w := range t.Writes {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = fmt.Appendf(dst, `{"op":"%s",`, view.Op(w))
		if w.Span != nil {
			dst = appendSpan(append(dst, `"span":`...), *w.Span)
		} else {
			dst = text.AppendJSONField(dst, "key", w.Key)
		}
		dst = strconv.AppendBool(append(appendContent(dst, w.Version, nil), `,"in_force":`...), w.InForce)
		if w.Cause.At != 0 {
			members := appendWriter(nil, w.Cause)
			dst = append(append(append(dst, `,"cause":{`...), members[len(","):]...), '}')
		}
		dst = append(dst, '}')
	}
	return append(dst, "]}"...)
}

func appendSpan(dst []byte, span client.Span) []byte {
	start, end := boundsOf(span)
	return append(text.AppendJSONField(append(text.AppendJSONField(append(dst, '{'), "start", start), ','), "end", end), '}')
}
