package client

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Timestamp is an instant on the cluster's clock, in Unix microseconds. In JSON it is a decimal string.
type Timestamp int64

const (
	// Current asks for a linearizable read. At most MaxCurrentRanges of the ranges that it needs may be taking writes.
	Current Timestamp = 0
	// AsOfNow asks for a read that includes every write acknowledged before it began. It may cover
	// any number of ranges, and makes no writer wait.
	AsOfNow Timestamp = math.MinInt64
)

// TimestampOf returns the timestamp of t, rounded down to a microsecond.
func TimestampOf(t time.Time) Timestamp { return Timestamp(t.UnixMicro()) }

// Time returns the timestamp as a local time.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)) }

// Add returns the timestamp d later.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d.Microseconds()) }

// String returns the timestamp in decimal, as the ebb command takes it.
func (t Timestamp) String() string { return strconv.FormatInt(int64(t), 10) }

// MarshalText returns the timestamp in decimal.
func (t Timestamp) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads a timestamp in decimal.
func (t *Timestamp) UnmarshalText(text []byte) error {
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return errorf(ErrInvalid, "%q is not a timestamp", text)
	}
	*t = Timestamp(n)
	return nil
}

// wire returns the timestamp as requests carry it, where 0 asks for one to be picked.
func (t Timestamp) wire() int64 {
	if t == AsOfNow {
		return 0
	}
	return int64(t)
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }

// Span is the keys from Start up to but excluding End. An empty End means "to the last key".
//
// The zero Span is refused, so that a prefix that is empty by mistake never means every key: say
// that with All. A list of spans may overlap, and be in any order.
type Span struct{ Start, End []byte }

// Prefix returns the span of the keys that start with prefix, which must not be empty.
func Prefix(prefix []byte) Span {
	s := keys.Prefix(prefix)
	return Span{s.Start, s.End}
}

// Key returns the span that holds one key.
func Key(key []byte) Span { return Span{key, keys.Next(key)} }

// All returns the span of every key. It starts at the lowest key there can be.
func All() Span { return Span{Start: []byte{0}} }

// IsAll reports whether s is All.
func (s Span) IsAll() bool { return len(s.End) == 0 && bytes.Equal(s.Start, []byte{0}) }

// Contains reports whether key is in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && keys.Below(key, s.End)
}

// String shows the span with its keys quoted.
func (s Span) String() string {
	if s.IsAll() {
		return "all keys"
	}
	return keys.Format(&pb.Span{Start: s.Start, End: s.End})
}

func (s Span) wire() (*pb.Span, error) {
	switch {
	case s.IsAll():
		return keys.All(), nil
	case len(s.Start) == 0 && len(s.End) == 0:
		return nil, errorf(ErrInvalid, "the span or prefix is empty; every key has to be asked for as such")
	case s.belowEveryKey():
		return nil, errorf(ErrInvalid, "the key is empty")
	case !keys.Below(s.Start, s.End):
		return nil, errorf(ErrInvalid, "the span %v is empty: its end must come after its start", s)
	}
	return &pb.Span{Start: s.Start, End: s.End}, nil
}

// wireSpans returns the set of the keys in spans.
func wireSpans(spans []Span) ([]*pb.Span, error) {
	set := make([]*pb.Span, len(spans))
	for i, s := range spans {
		var err error
		if set[i], err = s.wire(); err != nil {
			return nil, err
		}
	}
	return keys.Normalize(set), nil
}

func spanOf(s *pb.Span) Span {
	if len(s.GetStart()) == 0 && len(s.GetEnd()) == 0 {
		return All()
	}
	return Span{s.Start, s.End}
}

// spansOf leaves out the span below the lowest key. It holds nothing, but is what remains when the lowest keys are taken from keys.All.
func spansOf(set []*pb.Span) []Span { return slices.DeleteFunc(each(set, spanOf), Span.belowEveryKey) }

func (s Span) belowEveryKey() bool { return len(s.Start) == 0 && bytes.Equal(s.End, []byte{0}) }

// Version is what a key held from one timestamp on.
type Version struct {
	Value []byte
	// At is when the version was written. It is 0 if the key never was, or was deleted long ago.
	At Timestamp
	// Tag is the writer's tag, or "rewind:N" for a version that rewind N made.
	Tag string
	// User is who was logged in. It is empty in a cluster without logins, and for a rewind.
	User string
	// Added says that the write was an add of Amount. Value is then its result.
	Added  bool
	Amount int64
	// Exists is false for a deletion and for a key never written. An empty value exists.
	Exists bool
	// Pending is set only for Update's function. It marks a write that has not committed yet, and may not.
	Pending bool
	// Transaction is set only with HistoryOptions.Transactions, and not for a version that a rewind made.
	Transaction TransactionID
}

func versionOf(v *pb.Version) Version {
	value := slices.Clip(v.GetValue())
	if !v.GetExists() { // see keys.Remembers
		value = nil
	}
	return Version{
		Value: value, At: Timestamp(v.GetAt()), Tag: v.GetTag(), User: v.GetUser(),
		Added: v.GetAdded(), Amount: v.GetAmount(), Exists: v.GetExists(), Pending: v.GetPending(),
		Transaction: transactionID(v.GetAt(), v.GetTransaction()),
	}
}

// each converts a list, and keeps an empty one nil.
func each[From, To any](list []From, convert func(From) To) []To {
	if len(list) == 0 {
		return nil
	}
	converted := make([]To, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}
