package stopwatch

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

type handClock struct {
	sched.Runtime
	now time.Duration
}

func (c *handClock) Mono() time.Duration { return c.now }

func TestRoundsNameTheLastNode(t *testing.T) {
	clock := &handClock{now: time.Hour}
	s, probe := New(clock), &pb.Request{Op: &pb.Request_Probe{}}
	clock.now += 5 * time.Millisecond
	var answers []func(*pb.Response)
	for node := range uint32(10) {
		answers = append(answers, s.Send(node+1, probe))
	}
	late := s.Send(3, &pb.Request{Meta: true})
	for _, answer := range answers {
		clock.now += 10 * time.Millisecond
		answer(&pb.Response{TookUs: 3000, Result: &pb.Response_Wide{Wide: &pb.WideResult{Quiet: 4}}})
	}
	again := s.Send(1, probe)
	clock.now += 100 * time.Millisecond
	again(pb.Failure(pb.Errorf(pb.Code_NOT_LEADER, "moved")))
	s.Lap("arm")
	s.Lap("too short")
	clock.now += 7 * time.Millisecond
	late(nil)
	s.Lap("checks")

	if got, want := s.String(), "arm 205, checks 7"; got != want {
		t.Errorf("the steps are %q, want %q", got, want)
	}
	want := "arm/Probe at 5: 10 nodes 60/100/200, served 3, last node 1 (2 calls, 4 ranges, served 3, NOT_LEADER); " +
		"arm/Meta at 5: 1 nodes 207/207/207, served 0, last node 3 (1 calls, 0 ranges, served 0, INTERRUPTED)"
	if got := s.Rounds(); got != want {
		t.Errorf("the rounds are\n%s, want\n%s", got, want)
	}
}
