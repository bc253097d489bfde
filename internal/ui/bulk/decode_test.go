package bulk

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestUndecodableBytesAreRefused(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		// The real U+FFFD must pass, and must not cover for the damage beside it.
		whole, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("value,key\n" + strings.Repeat("v,\ufffd\n", 3000) + "v,k😀")
		if pairs, err := read(whole, ReadOptions{NoVerify: true}); err != nil || !slices.Equal(pairs[len(pairs)-4:], []string{"\ufffd", "v", "k😀", "v"}) {
			t.Errorf("the whole file gave %d words, %v", len(pairs), err)
		}
		for lost := 1; lost < 4; lost++ {
			_, err := read(whole[:len(whole)-lost], ReadOptions{})
			if bad, ok := errors.AsType[*InputError](err); !ok || !errors.Is(bad.Err, errUndecodable) {
				t.Errorf("without its last %d bytes: %v", lost, err)
			}
		}
	}
	if _, err := read("key,value\na,1\nb,\x82", ReadOptions{Encoding: "shift_jis"}); err == nil || !strings.HasPrefix(err.Error(), "line 3: ") {
		t.Errorf("half a character of Shift JIS: %v", err)
	}
}
