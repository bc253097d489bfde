package result

import (
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// Row is a key that exists.
type Row struct {
	Key
	Value
	At  client.Timestamp `json:"at" doc:"When the value was written."`
	Tag string           `json:"tag,omitzero"`
}

// AppendRow appends a Row.
func AppendRow(dst []byte, row client.Row) []byte {
	return append(appendTag(bulk.AppendJSON(dst, row), row.Tag), '}')
}

// AppendRowKey appends a Row that has only its key and its time.
func AppendRowKey(dst []byte, row client.Row) []byte {
	return append(appendAt(text.AppendJSONField(append(dst, '{'), "key", row.Key), row.At), '}')
}

// Writer says when a write was made, and by whom.
type Writer struct {
	At   client.Timestamp `json:"at" doc:"The commit timestamp. It is 0 for a key that was never written, or was deleted before the retention window."`
	Tag  string           `json:"tag,omitzero" doc:"The writer's tag, or rewind:ID for a version that a rewind made."`
	User string           `json:"user,omitzero"`
}

// Version is what a key held from one timestamp on.
type Version struct {
	Exists bool `json:"exists" doc:"False for a deletion, and for a key that was never written."`
	Value
	Amount *Amount `json:"amount,omitzero" doc:"What the write added, if it was an add. The value is the result."`
	Writer
	Transaction client.TransactionID `json:"transaction,omitzero" doc:"The id of its transaction. Only a history has it, and not for a version that a rewind made."`
}

// KeyVersion is a version with its key.
type KeyVersion struct {
	Key
	Version
}

// AppendVersion appends a Version.
func AppendVersion(dst []byte, v client.Version) []byte {
	return closeWithVersion(append(dst, '{'), v, nil)
}

// AppendKeyVersion appends a KeyVersion.
func AppendKeyVersion(dst, key []byte, v client.Version) []byte {
	return closeWithVersion(append(text.AppendJSONField(append(dst, '{'), "key", key), ','), v, nil)
}

// closeWithVersion appends a version's members, and closes their object.
func closeWithVersion(dst []byte, v client.Version, spill text.Spill) []byte {
	dst = strconv.AppendBool(append(dst, `"exists":`...), v.Exists)
	if dst = appendWriter(appendContent(dst, v, spill), v); v.Transaction.Given() {
		dst = append(append(append(dst, `,"transaction":"`...), v.Transaction.String()...), '"')
	}
	return append(dst, '}')
}

// appendContent appends a version's value and amount, if it has them. Like those below, it begins with a comma.
func appendContent(dst []byte, v client.Version, spill text.Spill) []byte {
	if v.Exists {
		dst = spill.AppendJSONField(append(dst, ','), "value", v.Value)
	}
	if v.Added {
		dst = append(strconv.AppendInt(append(dst, `,"amount":"`...), v.Amount, 10), '"')
	}
	return dst
}

func appendWriter(dst []byte, v client.Version) []byte {
	if dst = appendTag(appendAt(dst, v.At), v.Tag); v.User == "" {
		return dst
	}
	return text.AppendJSONField(append(dst, ','), "user", []byte(v.User))
}

func appendAt(dst []byte, at client.Timestamp) []byte {
	return append(strconv.AppendInt(append(dst, `,"at":"`...), int64(at), 10), '"')
}

func appendTag(dst []byte, tag string) []byte {
	if tag == "" {
		return dst
	}
	return text.AppendJSONField(append(dst, ','), "tag", []byte(tag))
}

// Sum is the result of one add.
type Sum struct {
	Key
	Value Amount `json:"value" doc:"The key's number after the add."`
}

// Txn is what a transaction did.
type Txn struct {
	Succeeded bool             `json:"succeeded" doc:"Whether the conditions held."`
	At        client.Timestamp `json:"at" doc:"The commit timestamp or, if nothing was written, the time at which the conditions were checked."`
	Sums      []Sum            `json:"sums" doc:"The result of each add of the branch that was taken, in order."`
	Reads     []Encoded[Row]   `json:"reads,omitzero" doc:"The rows that the transaction asked to read, as they were before its writes."`
}

// TxnOf converts a transaction's result, without its reads. added are the keys that the branch taken adds to.
func TxnOf(r client.TxnResult, added [][]byte) Txn {
	t := Txn{Succeeded: r.Succeeded, At: r.At, Sums: make([]Sum, len(r.Sums))}
	for i, sum := range r.Sums {
		t.Sums[i] = Sum{KeyOf(added[i]), Amount(sum)}
	}
	return t
}
