package pb

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzPacketsAgreeWithTheGeneratedCode(f *testing.F) {
	entry := &LogEntry{Index: 1, Data: []byte("data")}
	usual, err := (&Packet{From: 1, Turn: 2, Messages: []*RangeMessage{{Range: 3, Entries: []*LogEntry{entry, entry}}, {}, {Entries: []*LogEntry{entry}}}}).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	addNear(f, usual)
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, want := slices.Clone(data), new(Packet)
		got, err := DecodePacket(frame)
		clear(frame)
		if wantErr := want.UnmarshalVT(data); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
			t.Errorf("got %v with %v, and not %v with %v", got, err, want, wantErr)
		}
	})
}
