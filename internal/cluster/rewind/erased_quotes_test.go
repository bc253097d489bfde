package rewind

import (
	"bytes"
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

// Only release 0.6.0 wrote such records.
func TestAnErasureTakesTheNumbersOutOfARestoresRefusal(t *testing.T) {
	refused := func(example string) []byte {
		why := "it leaves numbers that have fallen since the backup, such as " + example + ". The backups do not cover all the time since"
		restore := &pb.Fix{Source: &pb.Fix_Restore{Restore: &pb.FixRestore{Url: "/b"}}}
		return encode(&pb.Job{Spans: []*pb.Span{keys.Prefix([]byte("inv/"))}, Fix: restore, Detail: why, Setbacks: []*pb.Setback{{Why: why}}})
	}
	key, erasures := []byte(keyOf(jobPrefix, 1)), []*pb.ErasedKeys_Entry{{Spans: []*pb.Span{keys.Prefix([]byte("n/"))}}}
	old, want := refused(`"n/inv" from at least 918273645 to 3`), refused(`"n/inv"`)
	if got := Unquoted(key, old, erasures); !bytes.Equal(got, want) {
		t.Errorf("the record becomes %q, want %q", got, want)
	}
	if Unquoted(key, want, erasures) != nil || Unquoted(key, old, nil) != nil {
		t.Error("a record is rewritten that has no numbers, or that no erasure follows")
	}
}
