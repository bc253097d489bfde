// Package result defines the JSON that the commands print with --json and that the HTTP API returns.
// The API's OpenAPI document is generated from these types, so their doc tags are what its users read.
//
// Programs depend on this JSON. Members may be added, but not removed or renamed. Three rules hold throughout:
//
//   - Timestamps and amounts are decimal strings, because JavaScript would round them as numbers.
//   - Bytes that are not UTF-8 go in a twin member whose name ends in _base64. See [Key].
//   - A list is never null.
//
// Listings can have millions of items, so their items are written by Append functions, without reflection.
// The struct of such an item describes it, and a test checks that the two agree.
package result

import (
	"reflect"
	"strconv"
	"unicode/utf8"

	"github.com/ebbkv/ebb/client"
)

// Encoded is the JSON of a T, as an Append function has written it.
type Encoded[T any] []byte

// MarshalJSON returns e itself.
func (e Encoded[T]) MarshalJSON() ([]byte, error) { return e, nil }

// Of returns the type that describes e.
func (Encoded[T]) Of() reflect.Type { return reflect.TypeFor[T]() }

// Amount is a signed 64-bit integer, which is a decimal string in JSON.
type Amount int64

// MarshalText returns the amount in decimal.
func (a Amount) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(a), 10), nil }

// UnmarshalText reads an amount in decimal.
func (a *Amount) UnmarshalText(text []byte) error {
	n, err := strconv.ParseInt(string(text), 10, 64)
	*a = Amount(n)
	return err
}

// Twins returns b as text if it is UTF-8, and otherwise as bytes to be written in base64. The other result is nil.
func Twins(b []byte) (text *string, binary []byte) {
	if utf8.Valid(b) {
		return new(string(b)), nil
	}
	return nil, b
}

// Key is a key. Exactly one of its members is set.
type Key struct {
	Key       *string `json:"key,omitzero" doc:"The key, if it is UTF-8."`
	KeyBase64 []byte  `json:"key_base64,omitzero" doc:"The key, if it is not UTF-8."`
}

// KeyOf converts a key.
func KeyOf(key []byte) (k Key) {
	k.Key, k.KeyBase64 = Twins(key)
	return k
}

// Value is a value. At most one of its members is set.
type Value struct {
	Value       *string `json:"value,omitzero" doc:"The value, if it is UTF-8."`
	ValueBase64 []byte  `json:"value_base64,omitzero" doc:"The value, if it is not UTF-8."`
}

// Span is the keys from a start up to but excluding an end.
type Span struct {
	Start       *string `json:"start,omitzero"`
	StartBase64 []byte  `json:"start_base64,omitzero"`
	End         *string `json:"end,omitzero" doc:"The first key past the span. It is empty if the span runs to the last key."`
	EndBase64   []byte  `json:"end_base64,omitzero"`
}

// SpanOf converts a span.
func SpanOf(span client.Span) (s Span) {
	start, end := boundsOf(span)
	s.Start, s.StartBase64 = Twins(start)
	s.End, s.EndBase64 = Twins(end)
	return s
}

// boundsOf shows the span of all keys with an empty start.
func boundsOf(span client.Span) (start, end []byte) {
	if span.IsAll() {
		return nil, nil
	}
	return span.Start, span.End
}

// Each converts a list. The result is never nil.
func Each[From, To any](list []From, convert func(From) To) []To {
	converted := make([]To, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}

// Instant is the result of a call that gives only a timestamp.
type Instant struct {
	At client.Timestamp `json:"at"`
}

// Count is a number of rows.
type Count struct {
	Count uint64           `json:"count"`
	At    client.Timestamp `json:"at" doc:"The time as of which they were counted."`
}
