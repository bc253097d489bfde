package text

import (
	"bytes"
	"testing"
)

func TestASpilledFieldIsTheSameAndIsNeverHeldWhole(t *testing.T) {
	for _, unit := range []string{"a", "\x00", "é\"€\u0085😀.", "\xff\x01"} {
		value := bytes.Repeat([]byte(unit), 10*spillBytes+1)
		var sent []byte
		spill := Spill(func(piece []byte) []byte {
			if sent = append(sent, piece...); len(piece) > 7*spillBytes {
				t.Errorf("%q: a piece has %d bytes", unit, len(piece))
			}
			return piece[:0]
		})
		rest := spill.AppendJSONField(nil, "value", value)
		if len(rest) > 1 || !bytes.Equal(append(sent, rest...), AppendJSONField(nil, "value", value)) {
			t.Errorf("%q: the field differs, or %d bytes of it were kept", unit, len(rest))
		}
	}
}
