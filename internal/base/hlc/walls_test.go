package hlc

import (
	"testing"
	"time"
)

const (
	second = time.Second
	day    = 24 * time.Hour
	// waits stands for no verdict.
	waits = time.Duration(-1)
)

func walls(asked int, ahead ...time.Duration) Walls { return Walls{Ahead: ahead, Asked: asked} }

func TestARunningClusterFollowsOnlyAMajority(t *testing.T) {
	for name, c := range map[string]struct {
		Walls
		want time.Duration
	}{
		"one of three a day ahead":             {walls(3, day, 0, 0), 0},
		"one of three a day behind":            {walls(3, -day, 0, 0), 0},
		"one ahead, and the others silent":     {walls(3, 2*second), 0},
		"two of five ahead, and two silent":    {walls(5, 2*second, 2*second, 0), 0},
		"one of two ahead":                     {walls(2, 2*second, 0), 0},
		"most a little ahead":                  {walls(3, day, 2*second, 0), 2 * second},
		"most a little behind":                 {walls(3, -second, -2*second, day), -second},
		"three of five a day ahead":            {walls(5, day, day, day, 0, 0), 0},
		"three of five a day behind":           {walls(5, -day, -day, -day, 0, 0), 0},
		"all a day ahead, as after a pause":    {walls(3, day, day, day), day},
		"all behind, as after a mistaken step": {walls(3, -day, -day, -day), -day},
	} {
		if got := c.Correction(); got != c.want {
			t.Errorf("%s: corrected by %v, want %v", name, got, c.want)
		}
	}
}

func TestTimeAfterAFullStop(t *testing.T) {
	const down = 40 * second
	for name, c := range map[string]struct {
		Walls
		atOnce, anyway time.Duration
	}{
		"a cluster of one":                   {walls(1, down), down, waits},
		"one node of three":                  {walls(3, down), waits, waits},
		"two of three":                       {walls(3, down, down), down, down},
		"two of three that differ":           {walls(3, down, day), waits, waits},
		"all three, and one is wrong":        {walls(3, down, down, day), down, waits},
		"all three, and all differ":          {walls(3, down, 2*down, day), 2 * down, waits},
		"three of seven":                     {walls(7, down, down, down), waits, down},
		"three of five, and two are ahead":   {walls(5, down, day, day), waits, waits},
		"three of five, and one stood still": {walls(5, second, down, down), waits, waits},
		"two of three, a little apart":       {walls(3, down, down+second), waits, down},
		"all behind the disks":               {walls(7, -down, -down, -day), waits, 0},
		"three of seven, and one is reset":   {walls(7, down, down, -day), waits, down},
		"two behind the disks, one ahead":    {walls(7, -down, -down, day), waits, waits},
	} {
		verdict := func(by time.Duration, ok bool) time.Duration {
			if ok {
				return by
			}
			return waits
		}
		if atOnce, anyway := verdict(c.Start()), verdict(c.StartAnyway(false)); atOnce != c.atOnce || anyway != c.anyway {
			t.Errorf("%s: steps by %v at once and %v anyway, want %v and %v", name, atOnce, anyway, c.atOnce, c.anyway)
		}
	}
}

func TestOnlyMostClocksDisagree(t *testing.T) {
	if walls(5, day, -day, 0, 0, Tolerance).Disagree() || walls(2, day, 0).Disagree() || !walls(5, day, day, -day, 0, 0).Disagree() {
		t.Fail()
	}
}
