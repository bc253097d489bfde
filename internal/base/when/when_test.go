package when

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func berlin(t testing.TB, instant string) time.Time {
	t.Helper()
	loc, err := Zone("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now, err := time.Parse(time.RFC3339Nano, instant)
	if err != nil {
		t.Fatal(err)
	}
	return now.In(loc)
}

func TestParse(t *testing.T) {
	const winter = "2027-01-05T14:10:00+01:00"
	for _, c := range []struct{ now, typed, want string }{
		{winter, "now", winter},
		{winter, "1799154060000001", "2027-01-05T13:01:00.000001Z"},
		{winter, "2027-01-05T14:01:00Z", "2027-01-05T14:01:00Z"},
		{winter, "2027-01-05t14:01:00.1234569-05:00", "2027-01-05T19:01:00.123456Z"},
		{winter, "2027-01-05 14:01", "2027-01-05T13:01:00Z"},
		{winter, "2027-01-05 14:01 utc", "2027-01-05T14:01:00Z"},
		{winter, "2027-01-05", "2027-01-04T23:00:00Z"},
		{winter, " 14:01 ", "2027-01-05T13:01:00Z"},
		{winter, "14:01:30.5", "2027-01-05T13:01:30.5Z"},
		{winter, "14:16", "2027-01-04T13:16:00Z"},
		{winter, "14:01Z", "2027-01-04T14:01:00Z"},
		{winter, "9:05", "2027-01-05T08:05:00Z"},
		{winter, "-5m", "2027-01-05T13:05:00Z"},
		{winter, "1h30m ago", "2027-01-05T11:40:00Z"},
		{winter, "2 days ago", "2027-01-03T13:10:00Z"},
		// Before the clocks change, the most recent 02:30 is yesterday's, which is in no doubt.
		{"2027-03-28T01:00:00+01:00", "02:30", "2027-03-27T01:30:00Z"},
		{"2027-10-31T01:00:00+02:00", "02:30", "2027-10-30T00:30:00Z"},
		// Yesterday's was 23 hours before today's.
		{"2027-03-28T12:00:00+02:00", "13:00", "2027-03-27T12:00:00Z"},
		{"2027-03-28T03:05:00+02:00", "03:01", "2027-03-28T01:01:00Z"},
	} {
		got, err := Parse(c.typed, berlin(t, c.now))
		if want := berlin(t, c.want).UnixMicro(); err != nil || got != want {
			t.Errorf("%q at %s: got %s, %v; want %s", c.typed, c.now, Format(got, time.UTC), err, c.want)
		}
	}
}

func TestATimeOfDayThatIsAboutToComeIsNotYesterdays(t *testing.T) {
	for _, c := range []struct{ now, typed, yesterday string }{
		{"2027-01-05T14:10:00+01:00", "14:10:00.02", "2027-01-04T14:10:00.02+01:00"},
		{"2027-01-05T14:10:40+01:00", "14:11", "2027-01-04T14:11:00+01:00"},
		{"2027-01-05T14:10:00+01:00", "13:12Z", "2027-01-04T13:12:00Z"},
		{"2027-01-05T23:59:58+01:00", "00:00", "2027-01-05T00:00:00+01:00"},
	} {
		now := berlin(t, c.now)
		if _, err := Parse(c.typed, now); err == nil || !strings.Contains(err.Error(), c.yesterday) {
			t.Errorf("%q at %s: got %v; want a refusal that offers %s", c.typed, c.now, err, c.yesterday)
		}
	}
}

func TestRefusalsSayWhatToType(t *testing.T) {
	now := berlin(t, "2027-10-31T12:00:00+01:00")
	for typed, want := range map[string]string{
		"02:30":                "2027-10-31T02:30:00+02:00 or 2027-10-31T02:30:00+01:00",
		"2027-03-28 02:30":     "2027-03-28T01:30:00+01:00 or 2027-03-28T03:30:00+02:00",
		"1799154060":           "seconds, but timestamps are microseconds: type 1799154060000000",
		"1799154060123":        "milliseconds, but timestamps are microseconds: type 1799154060123000",
		"1799154060123456789":  "nanoseconds, but timestamps are microseconds: type 1799154060123456",
		"0":                    "16 digits",
		"0000000000000000":     "16 digits",
		"5m":                   "type -5m",
		"-5":                   "length of time",
		"--5m":                 "length of time",
		"-99999999999d":        "100 years",
		"1969-12-31T00:00:00Z": "1970",
		"2027-02-30 10:00":     "not a time",
		"14:01 CET":            "not a time",
		"":                     "not a time",
	} {
		if _, err := Parse(typed, now); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", typed, err, want)
		}
	}
}

func TestWhatIsShownReadsBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		at := rapid.Int64Range(1e15, 4e15).Draw(t, "at")
		loc, err := Zone(rapid.SampledFrom([]string{"UTC", "Europe/Berlin", "Australia/Lord_Howe", "-03:30"}).Draw(t, "zone"))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Parse(Format(at, loc), time.Unix(0, 0)); err != nil || got != at {
			t.Fatalf("%s read back as %d, %v", Format(at, loc), got, err)
		}
		d := time.Duration(rapid.Int64Range(1, 1e6).Draw(t, "seconds")) * time.Second
		if got, err := ParseDuration(Duration(d)); err != nil || got != d {
			t.Fatalf("%s read back as %s, %v", Duration(d), got, err)
		}
	})
}

func TestLocalReadsTZ(t *testing.T) {
	const refused = 1
	for tz, want := range map[string][2]int{
		"EST5": {-300, -300}, "UTC+2": {-120, -120}, "<+0545>-5:45": {345, 345}, ":Europe/Berlin": {60, 120}, "EST5EDT": {-300, -240},
		"CET-1CEST,M3.5.0,M10.5.0/3": {60, 120}, "NZST-12NZDT,M9.5.0,M4.1.0/3": {780, 720},
		"CET-1CEST": {refused}, "Europe/Berlinn": {refused}, "+02:00": {refused}, "EST5EDT,M3": {refused}, "/no/such/file": {refused}, "Local": {refused},
	} {
		t.Setenv("TZ", tz)
		got := [2]int{refused}
		if loc, err := Local(); err == nil {
			for i, month := range []time.Month{time.January, time.July} {
				_, offset := time.Date(2027, month, 1, 0, 0, 0, 0, loc).Zone()
				got[i] = offset / 60
			}
		}
		if got != want {
			t.Errorf("TZ=%s: offsets of %v minutes, want %v", tz, got, want)
		}
	}
}

// One of these is about to come in UTC, whenever the test runs.
func TestEveryTimeOfDayIsDated(t *testing.T) {
	for minute := range 24 * 60 {
		typed := time.Unix(int64(minute)*60, 0).UTC().Format("15:04")
		if !IsDated(typed) || !IsDated(typed+"Z") || !IsLocal(typed) || IsLocal(typed+"Z") {
			t.Errorf("%s: dated %v and local %v; with a zone %v and %v", typed, IsDated(typed), IsLocal(typed), IsDated(typed+"Z"), IsLocal(typed+"Z"))
		}
	}
	for _, typed := range []string{"", "now", "-5m", "5m ago", "1799157660000000", "25:00"} {
		if IsDated(typed) || IsLocal(typed) {
			t.Errorf("%q is taken for a date", typed)
		}
	}
}
