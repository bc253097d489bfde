package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxListedTransactions bounds a TransactionList.
const MaxListedTransactions = keys.MaxListedTransactions

// TransactionList is a set of transactions for a rewind to choose. See Filter.List.
type TransactionList struct {
	wire *pb.TransactionList
	// ids is nil for a list that only the cluster has, such as one in a rewind's record.
	ids keys.TransactionSet
	// narrowing is set if Narrow made it.
	narrowing *pb.Narrowing
}

// NewTransactionList makes a list from ids in any order, which may repeat.
func NewTransactionList(ids []TransactionID) (*TransactionList, error) {
	switch {
	case len(ids) == 0 || slices.Contains(ids, TransactionID{}):
		return nil, errorf(ErrInvalid, "the list of transactions is empty, or has an empty id")
	case len(ids) > MaxListedTransactions:
		return nil, errorf(ErrLimit, "the list has over %d transactions, which is the limit", MaxListedTransactions)
	}
	ids = slices.Clone(ids)
	slices.SortFunc(ids, compareAsPacked)
	l := &TransactionList{wire: &pb.TransactionList{First: int64(ids[0].at)}, ids: make(keys.TransactionSet, 0, len(ids)*keys.TransactionBytes)}
	for i, id := range ids {
		if l.wire.First, l.wire.Last = min(l.wire.First, int64(id.at)), max(l.wire.Last, int64(id.at)); i == 0 || compareAsPacked(ids[i-1], id) != 0 {
			l.ids = l.ids.Append(id.name, int64(id.at))
		}
	}
	digest := sha256.Sum256(l.ids)
	l.wire.Digest, l.wire.Count = digest[:], uint64(l.ids.Len())
	return l, nil
}

// compareAsPacked is the order of a keys.TransactionSet.
func compareAsPacked(a, b TransactionID) int {
	if a.name != b.name {
		return cmp.Compare(a.name, b.name)
	}
	return cmp.Compare(uint32(a.at), uint32(b.at))
}

// Len returns the number of distinct transactions, or 0 if l is nil.
func (l *TransactionList) Len() int { return int(l.message().GetCount()) }

// Where returns the expression by which Narrow made the list, or "" if that and the plan's filter do not describe it.
func (l *TransactionList) Where() string {
	if l == nil {
		return ""
	}
	return l.narrowing.GetWhere()
}

func (l *TransactionList) message() *pb.TransactionList {
	if l == nil {
		return nil
	}
	return cmp.Or(l.wire, new(pb.TransactionList)) // which is refused, where nil would choose every transaction
}

const listReference = "%d-%d-%d-%x"

// String returns a reference to the list, without its ids.
func (l *TransactionList) String() string {
	w := l.message()
	reference := fmt.Sprintf(listReference, w.GetCount(), w.GetFirst(), w.GetLast(), w.GetDigest())
	if l != nil && l.narrowing != nil {
		encoded, _ := l.narrowing.MarshalVT() // it cannot fail
		reference += "." + base64.RawURLEncoding.EncodeToString(encoded)
	}
	return reference
}

// MarshalText returns what String does.
func (l *TransactionList) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText reads such a reference. It stands for the list while the cluster has that, which is for an hour after its
// last use. Afterwards a preview or a rewind with it fails with ErrTooOld.
func (l *TransactionList) UnmarshalText(text []byte) error {
	w := new(pb.TransactionList)
	reference, suffix, narrowed := strings.Cut(string(text), ".")
	_, err := fmt.Sscanf(reference, listReference, &w.Count, &w.First, &w.Last, &w.Digest)
	var narrowing *pb.Narrowing
	if narrowed {
		encoded, malformed := base64.RawURLEncoding.DecodeString(suffix)
		narrowing = new(pb.Narrowing)
		err = cmp.Or(err, malformed, narrowing.UnmarshalVT(encoded))
	}
	if err != nil {
		return errorf(ErrInvalid, "%.60q does not refer to a list of transactions", text)
	}
	*l = TransactionList{wire: w, narrowing: narrowing}
	return nil
}

// StoreTransactionList has the cluster keep a list, for a rewind of some spans. Previews and rewinds do so by themselves,
// so this is only for passing a reference to another program.
func (c *Client) StoreTransactionList(ctx context.Context, l *TransactionList, spans []Span) error {
	set, err := wireSpans(spans)
	if err != nil {
		return err
	}
	return c.plans().sendList(ctx, l, set)
}

// sendList makes sure that the cluster has a list, which may be nil, for a rewind of some spans.
func (c planner) sendList(ctx context.Context, l *TransactionList, spans []*pb.Span) error {
	for offset, piece := 0, keys.TransactionSet(nil); l != nil; {
		put := &pb.PutTransactionList{List: l.wire, Offset: uint64(offset), Ids: piece, Spans: spans[:min(1, len(spans))]}
		resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_PutTransactionList{PutTransactionList: put}})
		if offset = int(resp.GetTransactionList().GetIds()); err != nil || offset >= l.Len() {
			return err
		} else if l.ids == nil {
			return errorf(ErrTooOld, "the cluster no longer has the list of transactions; give it again")
		}
		piece = l.ids.Slice(offset, min(offset+min(c.lists.chunk*2, keys.MaxTransactionPiece), l.Len()))
	}
	return nil
}
