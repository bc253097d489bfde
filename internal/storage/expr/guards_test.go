package expr

import (
	"strings"
	"testing"
	"time"
)

func wantResults(t *testing.T, value string, cases map[string]string) {
	t.Helper()
	for source, want := range cases {
		if got := group(t, source, value); !strings.HasPrefix(got, want) {
			t.Errorf("%s is %s, want %s", source, got, want)
		}
	}
}

func TestSpelledValuesAreNotJudgedAtAnyDepth(t *testing.T) {
	const spelled = "! a string cannot be compared with a number"
	wantResults(t, `{"x":"49.00","o":{"a":["49"]},"n":5,"by":{"5":1},"at":"2026-03-01T00:00:00Z","paid":"true","empty":{}}`, map[string]string{
		`["EUR", value.x] in [["EUR", 49], ["USD", 55]]`:     spelled,
		`[[49]] != [[value.x]]`:                              spelled,
		`{"a": value.x} == {"a": 49}`:                        spelled,
		`value.o == {"a": [49]}`:                             spelled,
		`{"a": [49]} == value.o`:                             spelled,
		`value.?x == optional.of(49)`:                        spelled,
		`value.x in {49: 1}`:                                 spelled,
		`value.n in value.by`:                                spelled,
		`value.by == {5: 1}`:                                 spelled,
		`{49: 1}[?value.x].orValue(0)`:                       spelled,
		`value.by[?value.n].orValue(0)`:                      spelled,
		`value.at == timestamp("2026-03-01T01:00:00+01:00")`: "! a string cannot be compared with a timestamp; timestamp(x)",
		`value.?n in [5]`:                                    "! an optional cannot be compared",
		`value.n != value.?n`:                                "! an optional cannot be compared",
		`value.paid == true`:                                 "! a string cannot be compared with a bool; bool(x)",

		`[[value.x, "EUR"] == [49, "USD"], [value.x] == [50], [value.x] in [[49], ["49.00"]], value.?y == optional.none(), [1] == [1, 2]]`:           `[false,false,true,true,false]`,
		`[value.n in {5: 1}, "5" in value.by, 6 in value.by, value.o == {"b": 1}, value.o == null, optional.ofNonZeroValue(value.empty).hasValue()]`: `[true,true,false,false,false,false]`,
	})
}

func TestAStringIsNotTakenForAnObjectWithoutTheField(t *testing.T) {
	const unjudged = "! a field is asked of a string"
	wantResults(t, `"{\"paid\":1}"`, map[string]string{`has(value.paid)`: unjudged, `value.?paid.orValue(0)`: unjudged, `value[?"paid"].orValue(0)`: unjudged})
	wantResults(t, `{"s":"{}","l":["x"],"n":5,"none":null,"o":{"a":1}}`, map[string]string{
		`value.?s.paid.orValue(0)`:       unjudged,
		`value.?s["paid"].orValue(0)`:    unjudged,
		`has(value.?s.paid)`:             unjudged,
		`value.l.exists(l, has(l.paid))`: unjudged,
		`[has(value.n.a), has(value.none.a), has(value.o.a), has(value.?gone.a), value.?o.a.orValue(0), value.?gone.a.orValue(0), value.?none.?a.orValue(0)]`: `[false,false,true,false,1,0,0]`,
	})
}

func TestBytesAreNotReadAsCharacters(t *testing.T) {
	const unjudged = "! a string is not UTF-8"
	wantResults(t, "\"t/\x81\"", map[string]string{
		`value.substring(2, 3)`: unjudged, `value.charAt(2)`: unjudged, `value.lowerAscii()`: unjudged, `value.upperAscii()`: unjudged, `size(value)`: unjudged,
		`value.indexOf("\ufffd")`: unjudged, `value.matches("\ufffd")`: unjudged,
		`"😀😀😀😀😀😀😀😀" != "" && b"t/\x81" == bytes(value)`:                                                "true",
		`[value.startsWith("t/"), value.split("/")[0], bytes(value) == b"t/\x81", "\\x81" == r"\x81"]`: `[true,"t",true,true]`,
	})
	wantResults(t, `{"half":"\ud800","n":10.5}`, map[string]string{`value.half`: "! a string in the value is not Unicode", `value.n`: "10.5", `value.n.matches("10")`: "! a value has the wrong type"})
	for _, source := range []string{`key.startsWith("t/\x81")`, `"é😀" == "" || key == 'é\201'`} {
		if _, err := Compile(source, Values, Condition); err == nil || !strings.Contains(err.Error(), "bytes(key)") {
			t.Errorf("%s: got %v", source, err)
		}
	}
}

func TestNoResultDependsOnTheNodesZone(t *testing.T) {
	paris, err := time.LoadLocation("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	defer func(was *time.Location) { time.Local = was }(time.Local)
	time.Local = paris
	wantResults(t, `{"at":"2026-03-01T12:00:00+01:00","zone":"Local"}`, map[string]string{
		`timestamp(value.at).getHours(value.zone)`:                                     "! each node has its own local time",
		`string(timestamp(value.at) + duration("2400h"))`:                              `"2026-06-09T12:00:00+01:00"`,
		`[timestamp(value.at).getHours(), timestamp(value.at).getHours("Asia/Tokyo")]`: `[11,20]`,
	})
	if _, err := Compile(`timestamp(value).getHours("Local") > 1`, Values, Condition); err == nil {
		t.Error("the zone Local was accepted")
	}
}

func TestIntegersPast64BitsCanBeWritten(t *testing.T) {
	wantResults(t, `18446744073709551616`, map[string]string{
		"[\"é99999999999999999999\", value == 18446744073709551616,\n -99999999999999999999 + 1]": `["é99999999999999999999",true,-99999999999999999998]`,
	})
}
