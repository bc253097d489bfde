package transport

import (
	"testing"
	"time"
)

func TestAnAnswerThatIsAsLateAsTheLastPongCostsNoPing(t *testing.T) {
	var s silence
	at := time.Hour
	want := func(when string, ping, verdict time.Duration) {
		t.Helper()
		var pinged time.Duration
		s.quiet = 0
		for v := alive; v != dead; v = s.tick(at, 0) {
			if v == doubtful {
				pinged = s.quiet
			}
		}
		if pinged != ping || s.quiet != verdict {
			t.Errorf("%s, it pinged after %v and gave up after %v", when, pinged, s.quiet)
		}
	}
	const queue = 500 * time.Millisecond
	want("at first", pingAfter, deadAfter)
	s.noteQueue(at, queue)
	want("behind a queue", pingAfter+queue, deadAfter+2*queue)
	at += queueMemory
	want("long after", pingAfter, deadAfter)
	s.noteQueue(at, queue)
	s.answered(time.Millisecond)
	want("after a quick answer", pingAfter, deadAfter)
}
