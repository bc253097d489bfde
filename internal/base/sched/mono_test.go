package sched

import (
	"testing"
	"time"
)

func TestMonoCountsSleepAndIgnoresTheWallClock(t *testing.T) {
	mono, wall, kernel := time.Second, 1000*time.Hour, time.Hour
	asked, delay := 0, time.Duration(0)
	pass := func(d time.Duration) { mono, wall, kernel = mono+d, wall+d, kernel+d }
	c := newMonoClock(func() (time.Duration, time.Duration) { return mono, wall }, func() time.Duration {
		asked++
		defer pass(delay)
		delay = 0
		return kernel
	})
	for _, step := range []struct {
		name string
		do   func()
		asks bool
	}{
		{"time passes", func() { pass(time.Minute) }, false},
		{"the machine sleeps", func() { wall, kernel = wall+time.Second, kernel+time.Second }, true},
		{"the wall clock steps on", func() { wall += time.Hour }, true},
		{"it steps back during a sleep", func() { wall, kernel = wall-time.Hour, kernel+time.Second }, true},
		{"a thread is held up as it asks about a sleep", func() {
			wall, kernel, delay = wall+time.Minute, kernel+time.Minute, time.Second
			c.now()
		}, true},
		{"more time passes", func() { pass(time.Minute) }, false},
	} {
		asked = 0
		if step.do(); c.now() != kernel || (asked > 0) != step.asks {
			t.Fatalf("%s: it reads %v and the kernel %v, after asking %d times", step.name, c.now(), kernel, asked)
		}
	}
}

func TestRealMonoFollowsTheKernel(t *testing.T) {
	if before, got, after := askKernel(), Real.Mono(), askKernel(); got < before-leastSleep || got > after {
		t.Errorf("%v is not from %v to %v", got, before, after)
	}
}
