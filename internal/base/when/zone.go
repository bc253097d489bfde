package when

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"time"
	_ "time/tzdata" // --tz must work in a container without zone files
)

// Zone returns the zone named Europe/Berlin, UTC or +02:00. The empty name is the local zone.
func Zone(name string) (*time.Location, error) {
	if name == "" || name == "Local" {
		return Local()
	}
	if t, err := time.Parse("Z07:00", strings.Replace(strings.ToUpper(name), "UTC", "Z", 1)); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(name, offset), nil
	}
	loc, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("%q is not a time zone such as Europe/Berlin, UTC or +02:00", name)
	}
	return loc, nil
}

// Local returns the zone that TZ names, as the C library reads it. time.Local will not do: it is
// UTC, without a word, if TZ holds a rule such as EST5 or a mistyped name.
func Local() (*time.Location, error) {
	tz := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if tz == "" {
		return time.Local, nil
	}
	if strings.HasPrefix(tz, "/") {
		if file, err := os.ReadFile(tz); err == nil {
			if loc, err := time.LoadLocationFromTZData(tz, file); err == nil {
				return loc, nil
			}
		}
	} else if loc, err := time.LoadLocation(tz); err == nil && tz != "Local" {
		return loc, nil
	} else if loc := ruleZone(tz); loc != nil {
		return loc, nil
	}
	return nil, fmt.Errorf("TZ=%q is not a time zone such as Europe/Berlin, or a whole rule such as EST5", tz)
}

// ruleZone returns the zone of a POSIX rule, or nil. Package time reads such a rule only as the last
// line of a zone file (RFC 8536), so this makes a file that has nothing else.
func ruleZone(rule string) *time.Location {
	const unread = "?" // the name of the file's one offset, which applies only if the rule cannot be read
	block := append([]byte("TZif2"), make([]byte, 15+4*4)...)
	block = binary.BigEndian.AppendUint32(block, 1)
	block = binary.BigEndian.AppendUint32(block, uint32(len(unread)+1))
	block = append(block, "\x00\x00\x00\x00\x00\x00"+unread+"\x00"...)
	loc, err := time.LoadLocationFromTZData(rule, fmt.Appendf(nil, "%s%s\n%s\n", block, block, rule))
	if err != nil {
		return nil
	}
	now := time.Now().In(loc)
	_, changes := now.ZoneBounds()
	// Summer time without its dates would get those of the United States.
	if name, _ := now.Zone(); name == unread || !changes.IsZero() && !strings.Contains(rule, ",") {
		return nil
	}
	return loc
}

// IsLocal reports whether s names a time whose meaning depends on the zone that it is read in.
func IsLocal(s string) bool {
	c, is := readCalendar(strings.Join(strings.Fields(s), " "))
	return is && c.zone == nil
}
