package keys

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestListAgreesWithItsKeys(t *testing.T) {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 1, 4)
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfN(key, 1, 8).Draw(t, "keys")
		slices.SortFunc(all, bytes.Compare)
		all = slices.CompactFunc(all, bytes.Equal)
		l, sought := PackList(len(all), func(i int) []byte { return all[i] }), key.Draw(t, "sought")
		wantAt, want := slices.BinarySearchFunc(all, sought, bytes.Compare)
		if at, found := l.Search(sought); !l.Valid() || at != wantAt || found != want || found && !bytes.Equal(l.Key(at), sought) {
			t.Fatalf("found %q at %d: %v", sought, at, found)
		}
		// Whatever passes for valid must be safe to read.
		l[rapid.IntRange(0, len(l)-1).Draw(t, "place")] = rapid.Byte().Draw(t, "damage")
		if l = l[:rapid.IntRange(len(l)-1, len(l)).Draw(t, "length")]; l.Valid() {
			l.Within(l.Hull())
		}
	})
}
