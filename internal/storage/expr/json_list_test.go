package expr

import (
	"runtime"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/allocs"
)

func TestLongListsAreJudgedLikeShortOnes(t *testing.T) {
	const items = `1, "a" ,2.50,{"n":[7]},null,[true]`
	short, long := `{"l":[`+items+`]}`, `{"l":[`+strings.Repeat(" ", shortList)+items+`]}`
	for _, source := range []string{
		"value.l", "size(value.l)", "value.l[3].n[0]", "value.l[6]", "value.l[?6].hasValue()", `"a" in value.l`, "3 in value.l", "value.l + [8]", "[8] + value.l",
		"value.l == value.l", "value.l.filter(x, type(x) == string)", "value.l.exists(x, x == null)", "value.l.map(x, value.l[0])",
	} {
		if got, want := group(t, source, long), group(t, source, short); got != want {
			t.Errorf("%s is %s, and should be %s", source, got, want)
		}
	}
}

func TestLongListIsNotHeldConverted(t *testing.T) {
	e, err := Compile("size(value.l)", Values, Anything)
	if err != nil {
		t.Fatal(err)
	}
	var r Row
	value := []byte(`{"l":[0` + strings.Repeat(",0", 499_999) + "]}")
	r.SetValue([]byte("k"), value)
	var got []byte
	held := allocs.Of(func() { got, err = r.AppendGroup(nil, e) }).Held
	if string(got) != "500000" || held > 3*len(value) {
		t.Errorf("got %s, %v, and a row of %d bytes holds %d", got, err, len(value), held)
	}
	runtime.KeepAlive(&r)
}
