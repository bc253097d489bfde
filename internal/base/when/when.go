// Package when reads times as people type them, and shows timestamps as people read them.
// Whatever it shows, it reads back as the same instant.
package when

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Forms lists what Parse accepts, for help and errors.
const Forms = `a timestamp (microseconds), now, 2027-01-05T14:01:00Z, "2027-01-05 14:01", 14:01, -5m or "5m ago"`

// IsNow reports whether s names the present, which only the cluster can tell.
func IsNow(s string) bool { return strings.EqualFold(strings.TrimSpace(s), "now") }

// IsDated reports whether s names a time by a clock on the wall, and not by the cluster's own.
// It goes by the form alone, since what one zone refuses another accepts.
func IsDated(s string) bool {
	_, is := readCalendar(strings.Join(strings.Fields(s), " "))
	return is
}

// IsAge reports whether s counts back from the present.
func IsAge(s string) bool {
	_, is := cutAge(strings.Join(strings.Fields(s), " "))
	return is
}

func cutAge(s string) (age string, isAge bool) {
	if age, isAge = strings.CutPrefix(s, "-"); isAge {
		return age, true
	}
	return strings.CutSuffix(strings.ToLower(s), " ago")
}

// Parse returns the timestamp that s names. Ages count back from now, and times without a zone are in now's.
func Parse(s string, now time.Time) (int64, error) {
	s = strings.Join(strings.Fields(s), " ")
	if s != "" && strings.Trim(s, "0123456789") == "" {
		return parseNumber(s)
	}
	t, err := parseTime(s, now)
	if err != nil {
		return 0, err
	}
	if t.UnixMicro() <= 0 {
		return 0, fmt.Errorf("%q is not after 1970, when timestamps start", s)
	}
	return t.UnixMicro(), nil
}

// parseNumber tells units apart by length: from 2001 to 2286, microseconds have 16 digits.
func parseNumber(s string) (int64, error) {
	var unit, micros string
	switch len(s) {
	case 16:
		if s[0] != '0' {
			return strconv.ParseInt(s, 10, 64)
		}
	case 10:
		unit, micros = "seconds", s+"000000"
	case 13:
		unit, micros = "milliseconds", s+"000"
	case 19:
		unit, micros = "nanoseconds", s[:16]
	}
	if unit == "" {
		return 0, fmt.Errorf("%s is not a timestamp, which has 16 digits; type %s", s, Forms)
	}
	return 0, fmt.Errorf("%s looks like %s, but timestamps are microseconds: type %s", s, unit, micros)
}

func parseTime(s string, now time.Time) (time.Time, error) {
	if IsNow(s) {
		return now, nil
	}
	if age, isAge := cutAge(s); isAge {
		d, err := ParseDuration(age)
		return now.Add(-d), err
	}
	if length, ahead := strings.CutPrefix(s, "+"); ahead {
		if _, err := ParseDuration(length); err == nil {
			return now, fmt.Errorf("%q is in the future; for an age type -%s", s, strings.ReplaceAll(length, " ", ""))
		}
	}
	if _, err := ParseDuration(s); err == nil {
		return now, fmt.Errorf("%q is a length of time; for an age type -%s", s, strings.ReplaceAll(s, " ", ""))
	}
	return parseCalendar(s, now)
}

// calendarTime is a date or a time of day as it was typed.
type calendarTime struct {
	wall    time.Time      // as if in UTC
	zone    *time.Location // nil if it has none
	hasDate bool
}

func readCalendar(s string) (calendarTime, bool) {
	upper := strings.Replace(strings.Replace(strings.ToUpper(s), "UTC", "Z", 1), "T", " ", 1)
	for _, date := range []string{"2006-01-02 ", ""} {
		for _, clock := range []string{"15:04:05", "15:04"} {
			for _, zone := range []string{"", "Z07:00", " Z07:00", "Z0700", " Z0700"} {
				t, err := time.Parse(date+clock+zone, upper)
				if err != nil {
					continue
				}
				_, offset := t.Zone()
				c := calendarTime{wall: t.UTC().Add(time.Duration(offset) * time.Second), hasDate: date != ""}
				if zone != "" {
					c.zone = time.FixedZone("", offset)
				}
				return c, true
			}
		}
	}
	day, err := time.Parse(time.DateOnly, s)
	return calendarTime{wall: day, hasDate: true}, err == nil
}

// NeedsZone reports whether s is a date or a time of day that names no zone.
func NeedsZone(s string) bool {
	c, ok := readCalendar(strings.Join(strings.Fields(s), " "))
	return ok && c.zone == nil
}

// IsTimeOfDay reports whether s is one without a date, which may mean yesterday's.
func IsTimeOfDay(s string) bool {
	c, ok := readCalendar(strings.Join(strings.Fields(s), " "))
	return ok && !c.hasDate
}

func parseCalendar(s string, now time.Time) (time.Time, error) {
	c, ok := readCalendar(s)
	if !ok {
		return now, fmt.Errorf("%q is not a time; type %s", s, Forms)
	}
	if c.zone != nil {
		now = now.In(c.zone)
	}
	if !c.hasDate {
		return mostRecent(c.wall, now)
	}
	return only(c.wall, now.Location())
}

// nearFuture is how far ahead a time of day may well mean today, from a fast watch or from rounding up.
const nearFuture = 5 * time.Minute

// mostRecent puts a time of day on today's date, or on yesterday's if today's is still to come.
// One that is about to come is refused, since going back a whole day is seldom what was meant.
func mostRecent(clock, now time.Time) (time.Time, error) {
	year, month, day := now.Date()
	wall := time.Date(year, month, day, clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), time.UTC)
	valid, candidates := instants(wall, now.Location())
	if len(valid) > 0 {
		candidates = valid
	}
	if candidates[0].After(now) {
		wall = wall.AddDate(0, 0, -1)
	}
	_, next := instants(wall.AddDate(0, 0, 1), now.Location())
	for _, soon := range next {
		if ahead := soon.Sub(now); ahead > 0 && ahead <= nearFuture {
			return wall, fmt.Errorf("%s is still %v ahead by the cluster's clock: type now, or %s for the day before",
				clock.Format("15:04:05.999999"), max(ahead.Round(time.Millisecond), time.Millisecond), soon.In(now.Location()).AddDate(0, 0, -1).Format(time.RFC3339Nano))
		}
	}
	return only(wall, now.Location())
}

// only returns the one instant at which the clocks of loc show wall, which is given as if in UTC.
// time.Date would silently pick one of two, or shift a skipped time.
func only(wall time.Time, loc *time.Location) (time.Time, error) {
	valid, candidates := instants(wall, loc)
	if len(valid) == 1 {
		return valid[0], nil
	}
	problem := "happened twice"
	if len(valid) == 0 {
		problem = "never happened"
	}
	choices := make([]string, len(candidates))
	for i, t := range candidates {
		choices[i] = t.In(loc).Format(time.RFC3339Nano)
	}
	return wall, fmt.Errorf("%s %s in time zone %s, because the clocks changed: type %s",
		wall.Format("2006-01-02 15:04:05"), problem, loc, strings.Join(choices, " or "))
}

// instants reads wall under the offsets in force a day before and a day after, earliest first.
// The valid ones are those at which loc really has that offset.
func instants(wall time.Time, loc *time.Location) (valid, candidates []time.Time) {
	offsetAt := func(t time.Time) int { _, offset := t.In(loc).Zone(); return offset }
	before, after := offsetAt(wall.Add(-24*time.Hour)), offsetAt(wall.Add(24*time.Hour))
	offsets := []int{max(before, after), min(before, after)}
	if before == after {
		offsets = offsets[:1]
	}
	for _, offset := range offsets {
		t := wall.Add(-time.Duration(offset) * time.Second)
		candidates = append(candidates, t)
		if offsetAt(t) == offset {
			valid = append(valid, t)
		}
	}
	return valid, candidates
}

// Format shows a timestamp to the microsecond, always at the same width within a zone.
func Format(at int64, loc *time.Location) string {
	return format(at, loc, "2006-01-02 15:04:05.000000")
}

// FormatSecond is Format without the fraction.
func FormatSecond(at int64, loc *time.Location) string { return format(at, loc, time.DateTime) }

func format(at int64, loc *time.Location, layout string) string {
	t := time.UnixMicro(at).In(loc)
	if _, offset := t.Zone(); offset == 0 {
		return t.Format(layout) + " UTC"
	}
	return t.Format(layout + " -07:00")
}

// Describe shows a timestamp as a time in now's zone, followed by its age and its exact value.
func Describe(at int64, now time.Time) string {
	shown := format(at, now.Location(), "2006-01-02 15:04:05.999999")
	switch age := now.Sub(time.UnixMicro(at)); {
	case age >= time.Second:
		return fmt.Sprintf("%s (%d, %s ago)", shown, at, Rough(age))
	case age <= -time.Second:
		return fmt.Sprintf("%s (%d, in %s)", shown, at, Rough(-age))
	default:
		return fmt.Sprintf("%s (%d)", shown, at)
	}
}
