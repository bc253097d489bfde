package expr

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTimesOfTablesAreRead(t *testing.T) {
	for text, want := range map[string]string{
		"2027-03-31":                     `"2027-03-31T00:00:00Z"`,
		"2027-03-31T09:30:00.250000000":  `"2027-03-31T09:30:00.25Z"`,
		"2027-03-31T09:30:00.000000000Z": `"2027-03-31T09:30:00Z"`,
		"2027-03-31 09:30:00":            `"2027-03-31T09:30:00Z"`,
		"2027-03-31 09:30:00Z":           `"2027-03-31T09:30:00Z"`,
		"2027-03-31 09:30:00.5+02":       `"2027-03-31T07:30:00.5Z"`,
		"2027-03-31 09:30:00-0330":       `"2027-03-31T13:00:00Z"`,
		"2027-03-31T09:30:00+05:30":      `"2027-03-31T04:00:00Z"`,
		"2027-02-30":                     "! type conversion error",
		"31/03/2027":                     "! invalid RFC 3339",
		"":                               "! invalid RFC 3339",
	} {
		wantResults(t, `"`+text+`"`, map[string]string{`timestamp(value)`: want})
	}
	wantResults(t, `{"due":"2027-03-31","n":86400,"half":0.5}`, map[string]string{
		`value.due == timestamp("2027-03-31")`: "! a string cannot be compared with a timestamp",
		`timestamp(timestamp(value.n))`:        `"1970-01-02T00:00:00Z"`,
		`timestamp(value.half)`:                "! a value has the wrong type",
	})
}

// Go reads ZONEINFO once, so the test runs itself on a machine whose Almaty is eleven hours ahead.
func TestZonesDoNotComeFromTheMachine(t *testing.T) {
	if os.Getenv("EBB_TEST_OTHER_ZONES") == "" {
		folder := t.TempDir()
		rules := "TZif" + strings.Repeat("\x00", 16+16) + "\x00\x00\x00\x01\x00\x00\x00\x04" + "\x00\x00\x9a\xb0\x00\x00" + "+11\x00"
		if err := os.Mkdir(filepath.Join(folder, "Asia"), 0o700); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(filepath.Join(folder, "Asia", "Almaty"), []byte(rules), 0o600); err != nil {
			t.Fatal(err)
		}
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "EBB_TEST_OTHER_ZONES=1", "ZONEINFO="+folder)
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	wantResults(t, `{"before":"2023-06-01T18:30:00Z","at":"2025-06-01T18:30:00Z","zone":"Asia/Almaty","path":"../zones","folder":"Asia"}`, map[string]string{
		`[timestamp(value.before).getDate("Asia/Almaty"), timestamp(value.at).getDate(value.zone)]`:             "[2,1]",
		`["Europe/Paris", "UTC", "", "US/Pacific", "+05:45", "-00:45"].map(z, timestamp(value.at).getHours(z))`: "[20,18,18,11,0,17]",
		`timestamp("2100-07-01").getHours("Europe/Paris")`:                                                      "2",
		`timestamp(value.at).getHours(value.path)`:                                                              "! there is no time zone",
		`timestamp(value.at).getHours(value.folder)`:                                                            "! there is no time zone",
	})
}

func TestOnlyIndexesThatComputeFollowTheRules(t *testing.T) {
	const ofRelease060 = 1
	for on, kept := range map[string]bool{
		`[key, value.status, value.?email.orValue(null), has(value.paid)]`: true,
		`[value.status, int(timestamp(value.due))]`:                        false,
		`value.lines.exists(l, l.open)`:                                    false,
	} {
		if e, err := Compile(on, Values, Columns); err != nil || (e.Edition() == ofRelease060) != kept {
			t.Errorf("%s: %v", on, err)
		}
	}
}

func TestOneLoopFitsWithAPatternOrAZone(t *testing.T) {
	list := func(item string) string { return "[" + strings.Repeat(item+",", 2000) + item + "]" }
	address := `m.matches("^[^@]{1,64}@[^@]{1,255}$")`
	for value, source := range map[string]string{
		list(`"m1@example.com"`):                              `value.all(m, ` + address + `)`,
		list(`"` + strings.Repeat("m", 64) + `@example.com"`): `value.all(m, ` + address + `)`,
		list(`"2027-03-01T09:30:00Z"`):                        `value.all(v, timestamp(v).getHours("America/Los_Angeles") < 12 && timestamp(v).getDayOfWeek("America/Los_Angeles") == 1)`,
		list(`1`):                                             `value.all(n, ` + strings.Repeat("n > 0 && ", 20) + `true)`,
	} {
		wantResults(t, value, map[string]string{source: "true"})
	}
}

func BenchmarkTimes(b *testing.B) {
	for i, source := range []string{`int(timestamp(value.issued)) > 0`, `timestamp(value.issued).getHours("Europe/Paris") > 0`} {
		b.Run(fmt.Sprint(i), func(b *testing.B) {
			e, _ := Compile(source, Values, Condition)
			var r Row
			for value := []byte(invoice); b.Loop(); {
				r.SetValue(nil, value)
				_, _ = r.Test(e)
			}
		})
	}
}
