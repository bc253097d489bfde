package when

import (
	"strconv"
	"testing"
	"time"
)

// A time that is accepted is a timestamp, and means no other if that is typed.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{"1799157660000000", "2027-01-05T14:01:00Z", "2027-01-05 14:01", "14:01:30.5", "-1d12h", "5m ago", "now"} {
		f.Add(seed)
	}
	now := time.Date(2027, 1, 7, 10, 0, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, s string) {
		if d, err := ParseDuration(s); err == nil && d < 0 {
			t.Fatalf("%q is a length of %v", s, d)
		}
		_, _ = IsDated(s), IsLocal(s)
		if at, err := Parse(s, now); err == nil {
			if again, err := Parse(strconv.FormatInt(at, 10), now); at <= 0 || err == nil && again != at {
				t.Fatalf("%q is %d, and that is %d", s, at, again)
			}
		}
	})
}
