package chain

import (
	"encoding/binary"
	"reflect"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// The rule is checked against a model, in package query.

func TestPrefixNamesTheKindOfRecord(t *testing.T) {
	for key, want := range map[string]string{
		"acct/1": "acct/", "ledger/counter/t5": "ledger/counter/", "ledger/invoice/t5/123": "ledger/invoice/", "outbox:abc": "outbox:",
		"t5/counter": "t5/counter", "t5/invoice/9": "t5/invoice/", "next": "next", "": "",
	} {
		if got := string(Prefix([]byte(key))); got != want {
			t.Errorf("%q has the prefix %q, want %q", key, got, want)
		}
	}
}

// Markers store these numbers, so changing them is changing the disk format.
func TestTransactionsKeepTheirNames(t *testing.T) {
	txn := TxnOf(1, 2, 3)
	if got, want := [2]uint64{txn, Alone(txn, []byte("key"))}, [2]uint64{0x7b8d514817da6b08, 0xc004b39e45bbae3c}; got != want {
		t.Errorf("got %#x, want %#x", got, want)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Append(nil, Long, []byte("key"), Value{From: 5, Number: -3, Kind: Number}, []Write{
		{At: 9, Txn: 6, Number: -1, Kind: Add, Role: Returns, Counted: true}, {At: 12, Kind: Text, Role: StaysOn, Moved: true},
	}, 7))
	f.Add(AppendPiece(nil, &pb.Span{Start: []byte("a"), End: []byte("b")}, 3, Write{At: 9, Txn: 6, Kind: Pass, Counted: true, Count: 1, SpanSum: 4}, 7))
	f.Add([]byte{0, 0xff, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, packed []byte) {
		var page, again Page
		if page.Unpack(packed, 7) != nil {
			return
		}
		packed = nil
		for start, heads := 0, page.Chains; len(heads) > 0; start, heads = heads[0].End, heads[1:] {
			packed = Append(packed, heads[0].Form, heads[0].Key, heads[0].Base, page.Writes[start:heads[0].End], 7)
			if piece := heads[0].Piece; piece != nil {
				packed = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(rows.AppendField(packed, piece.End), piece.Sum), piece.Total)
			}
		}
		if err := again.Unpack(packed, 7); err != nil || !reflect.DeepEqual(page, again) {
			t.Fatalf("%+v came back as %+v, %v", page, again, err)
		}
	})
}
