package transport

import (
	"testing"
	"time"
)

func TestPingsGrowRarerWhileAnswersAreSlow(t *testing.T) {
	var s silence
	at := time.Hour
	want := func(when string, ping time.Duration) {
		t.Helper()
		var pinged time.Duration
		s.quiet = 0
		for v := alive; v != dead; v = s.tick(at, 0) {
			if v == suspect {
				pinged = s.quiet
			}
		}
		if pinged != ping || s.quiet != ping+deadAfter-pingAfter {
			t.Errorf("%s, it pinged after %v and gave up after %v", when, pinged, s.quiet)
		}
	}
	want("at first", pingAfter)
	want("after one ping", 2*pingAfter)
	want("after two", 4*pingAfter)
	want("after three", pingAfter+longestPutOff)
	s.answered(5 * pingAfter / 2)
	want("after a slow answer", 3*pingAfter)
	s.answered(time.Millisecond)
	want("after a quick answer", pingAfter)
	at += 2 * putOffFor
	want("long after", pingAfter)
}
