package inflight

import (
	"testing"
	"time"
)

func TestTheLimitFollowsTheLink(t *testing.T) {
	var l Limit
	for _, link := range []struct {
		each time.Duration
		want int
	}{{time.Second, 2}, {10 * time.Second, 1}, {time.Microsecond, most}, {100 * time.Millisecond, 20}} {
		for range 20 {
			l.Arrived(l.Get(), time.Duration(l.Get())*link.each)
		}
		if l.Get() != link.want {
			t.Errorf("at %v a message, the limit is %d", link.each, l.Get())
		}
	}
}
