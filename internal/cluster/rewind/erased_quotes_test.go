package rewind

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Only release 0.4.0 wrote such records.
func TestAScrubWaitsForLastPiecesThatHaveAnErasedNumber(t *testing.T) {
	all := keys.IndexErasures(&pb.ErasedKeys{Due: 1, Entries: []*pb.ErasedKeys_Entry{{Spans: []*pb.Span{keys.Prefix([]byte("gone"))}}}})
	for key, want := range map[string]bool{"gone/sum": true, "kept/sum": false} {
		last := &pb.Resolve{Pieces: []*pb.Stage{{Exceptions: &pb.Exceptions{Values: []*pb.Replayed{{Key: []byte(key), Number: 7}}}}}}
		if got := MayQuote([]byte(keyOf(lastPiecesPrefix, 1)), encode(last), all); got != want {
			t.Errorf("for the number of %s it waits: %v", key, got)
		}
	}
}
