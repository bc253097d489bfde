package expr

import (
	"fmt"
	"strings"
	"testing"
)

func TestTextWithoutQuotesIsRefusedUnlessItWasAccepted(t *testing.T) {
	for source, want := range map[string]string{
		`2027-03-31`: `"2027-03-31"`, `"é" + key != "" && value.due != 2027-11-30`: `"2027-11-30"`, `value.n + 2027-11-30`: `"2027-11-30"`,
		`31/12/2027`: `"31/12/2027"`, `2027/3/1`: `"2027/3/1"`, `31-12-27`: `"31-12-27"`, `2027-11`: `"2027-11"`, `555-867-5309`: `"555-867-5309"`,
		`2028/12`: `"2028/12"`, `2027-1`: `"2027-1"`, `3/2027`: `"3/2027"`, `key == "" ? 1-2/3 : 0`: `"1-2/3"`, `value.due == 12/28`: `"12/28"`,
		`01067`: `"01067"`, `value.zip in [10115, 01067]`: `"01067"`, `timestamp(0).getHours("Europe/Pariss")`: "no time zone",
	} {
		if _, err := Compile(source, Values, Anything); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", source, err, want)
		}
		if _, err := Compile("[key, dyn("+source+")]", Values, Columns); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s as a column: got %v, want %s", source, err, want)
		}
		if sets, err := CompileAssignments([]string{"a=1", "b=" + source}); err != nil || !strings.Contains(fmt.Sprint(sets.Doubt()), want) {
			t.Errorf("%s in a fix: got %v, want %s", source, err, want)
		}
		if _, err := CompileAccepted(source, Values, Anything); err != nil {
			t.Error(err)
		}
	}
	wantResults(t, `100`, map[string]string{
		`[2027 - 3 - 31, value*100-10, value-100-10, 10 - 3, value/4/5, value*(1/4), 1/4*value, 0, 0.05, 0x10, "2027-03-31", 2027 - 11]`: `[1993,9990,-10,7,5,25,25,0,0.05,16,"2027-03-31",2016]`,
	})
}

// wantAssigned is given a row's value, its old one or "", and what each list of assignments is to give.
func wantAssigned(t *testing.T, value, old string, results map[string]string) {
	t.Helper()
	for sources, want := range results {
		sets, err := CompileAssignments(strings.Split(sources, ";"))
		if err != nil {
			t.Fatal(err)
		}
		var r Row
		r.SetChange([]byte("k"), []byte(old), old != "", []byte(value), true)
		got, _, err := r.Assign(nil, sets)
		if err != nil {
			got = []byte("! " + r.Explain(err))
		}
		if string(got) != want && (err == nil || !strings.HasPrefix(string(got), want)) {
			t.Errorf("%s on %s gives %s, want %s", sources, value, got, want)
		}
	}
}

func TestAmountInAStringKeepsItsPlaces(t *testing.T) {
	wantAssigned(t, `{"net":"12.50"}`, "", map[string]string{
		`net=string(decimal(value.net) / 1.19)`:                      "! net would be 10.504",
		`net=true ? "EUR " + string(decimal(value.net) / 1.19) : ""`: "! net would be 10.504",
		`net=[string(decimal(value.net) / 3).replace(".", ",")]`:     "! net would be 4.166",
		`net=string(round(decimal(value.net) * 1.2, 2))`:             `{"net":"15.00"}`,
		`net=string(decimal(value.net) * 2)`:                         `{"net":"25.00"}`,
		`net=true ? string(decimal(value.net) + 1) : ""`:             `{"net":"13.50"}`,
		`net=string(int(decimal(value.net)))`:                        `{"net":"12"}`,
		`net=string(3) + " at " + string(round(0.5, 2))`:             `{"net":"3 at 0.50"}`,
		`net=string(5) == "5" ? string(true) : string(value.net)`:    `{"net":"true"}`,
		`net=string(value.?none.orValue(null))`:                      "! a value has the wrong type",
	})
}

func TestTimeKeepsTheFormOfItsField(t *testing.T) {
	for present, later := range map[string][2]string{
		"2027-03-31":                     {"2027-04-01", "2027-03-31T00:00:00.5Z"},
		"2027-03-31T09:30:00.000000000Z": {"2027-04-01T09:30:00.000000000Z", "2027-03-31T09:30:00.500000000Z"},
		"2027-03-31T09:30:00.500":        {"2027-04-01T09:30:00.500", "2027-03-31T09:30:01.000"},
		"2027-03-31 09:30:00+00":         {"2027-04-01 09:30:00+00", "2027-03-31 09:30:00.5+00"},
		"2027-03-31T09:30:00+02:00":      {"2027-04-01T07:30:00Z", "2027-03-31T07:30:00.5Z"},
	} {
		wantAssigned(t, `{"at":"`+present+`"}`, "", map[string]string{
			`at=timestamp(value.at) + duration("24h")`:   `{"at":"` + later[0] + `"}`,
			`at=timestamp(value.at) + duration("500ms")`: `{"at":"` + later[1] + `"}`,
		})
	}
}

func TestWholeValueIsPutBackAndNeverNested(t *testing.T) {
	const old, refused = `{"total": 40.0}`, "! an object can be replaced only by value=old"
	for _, damaged := range []string{`{"total":4000}`, `{"value":1}`, `4000`} {
		wantAssigned(t, damaged, old, map[string]string{`value=old`: old, `value=key == "k" ? old : value`: old, `value=value`: damaged})
		wantAssigned(t, damaged, `40.0`, map[string]string{`value=old`: `40.0`})
		wantAssigned(t, damaged, "", map[string]string{`value=old`: "! there is no value to put back"})
	}
	wantAssigned(t, `{"total":4000}`, old, map[string]string{`value=1`: refused, `value={"total": 1}`: refused, `value.value=1`: `{"total":4000,"value":1}`})
	wantAssigned(t, `{"value":1}`, old, map[string]string{`value=old;tax=1`: refused, `value=old.total;tax=1`: `{"value":40.0,"tax":1}`})
}
