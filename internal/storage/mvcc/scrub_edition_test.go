package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestScrubOfAnEarlierReleaseDoesNotCount(t *testing.T) {
	e := newFixture(t).engine
	for note, want := range map[string]uint64{"\x07": 0, "\x07\x01": 0, "\x07\x02": 7} {
		if err := e.db.Set(scrubbedKey, []byte(note), pebble.NoSync); err != nil {
			t.Fatal(err)
		} else if got, err := e.Scrubbed(); got != want || err != nil {
			t.Errorf("the note %q gives %d, %v", note, got, err)
		}
	}
}
