package meta

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestRebuildKeepsAnErasureDue(t *testing.T) {
	entries := []*pb.ErasedKeys_Entry{{Spans: []*pb.Span{keys.Prefix([]byte("tenant/"))}, HiddenAt: 5}}
	for _, survived := range []*pb.ErasedKeys{{}, {Entries: entries}} {
		var survivor Reading
		survivor.add(erasedKey, survived)
		b := Rebuild(survivor.Records, 6, nil)
		known := &pb.Known{Policy: new(pb.Policy), RulesAt: 9, Erased: &pb.ErasedKeys{Entries: entries, Due: 1}}
		if _, err := b.Finish(&pb.RebuildMeta{Known: known, Recovery: new(pb.Recovery)}, Inheritance{}); err != nil {
			t.Fatal(err)
		}
		if got, err := Decode[pb.ErasedKeys](b.Get(erasedKey)); err != nil || got.Due != 1 {
			t.Errorf("from a survivor with %v, the erasures are %v, %v", survived, got, err)
		}
	}
}
