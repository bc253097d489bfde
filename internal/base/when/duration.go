package when

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	day         = 24 * time.Hour
	maxDuration = 100 * 365 * day
)

var durationPart = regexp.MustCompile(`^(\d+(?:\.\d+)?) ?([a-zµ]+) ?`)

var units = map[string]time.Duration{
	"us": time.Microsecond, "µs": time.Microsecond, "ms": time.Millisecond,
	"s": time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hour": time.Hour, "hours": time.Hour,
	"d": day, "day": day, "days": day,
}

// ParseDuration reads a length of time such as 90s, 1h30m, 3d or "5 minutes". A day is 24 hours.
func ParseDuration(s string) (time.Duration, error) {
	var total time.Duration
	for rest := strings.TrimSpace(s); ; {
		part := durationPart.FindStringSubmatch(rest)
		if part == nil || units[part[2]] == 0 {
			return 0, fmt.Errorf("%q is not a length of time such as 90s, 1h30m or 3d", s)
		}
		n, err := strconv.ParseFloat(part[1], 64)
		n *= float64(units[part[2]])
		if err != nil || n > float64(maxDuration-total) {
			return 0, fmt.Errorf("%q is more than 100 years", s)
		}
		total += time.Duration(n + 0.5)
		if rest = rest[len(part[0]):]; rest == "" {
			return total, nil
		}
	}
}

// Duration shows d exactly, without the zero units of time.Duration.String: 24h, 1h30m.
func Duration(d time.Duration) string {
	s := d.String()
	if strings.HasSuffix(s, "m0s") {
		s = strings.TrimSuffix(s, "0s")
	}
	if strings.HasSuffix(s, "h0m") {
		s = strings.TrimSuffix(s, "0m")
	}
	return s
}

// Rough shows d with no more precision than a person wants.
func Rough(d time.Duration) string {
	const day = 24 * time.Hour
	switch size := d.Abs(); {
	case size >= 10*day:
		return fmt.Sprintf("%dd", d.Round(day)/day)
	case size >= time.Hour:
		d = d.Round(time.Minute)
	case size >= 10*time.Second:
		d = d.Round(time.Second)
	case size >= time.Second:
		d = d.Round(100 * time.Millisecond)
	case size >= time.Millisecond:
		d = d.Round(time.Millisecond)
	}
	return Duration(d)
}
