package search

import (
	"runtime"
	"strings"
	"testing"
)

// Most searches fit a small table. The largest takes 8 GiB, of which a search touches only what it needs.
var tableBits = []int{22, 25, 30}

// Holds fails a test unless every reachable state of a model is right.
func Holds[S any, T comparable](t *testing.T, m Model[S, T]) {
	t.Helper()
	if r := exhaust(t, m); r.Wrong != "" {
		t.Errorf("%s:\n%s", r.Wrong, strings.Join(r.Trace, "\n"))
	}
}

// Fails fails a test unless some reachable state of a model is wrong. It logs the way there.
func Fails[S any, T comparable](t *testing.T, m Model[S, T]) {
	t.Helper()
	if r := exhaust(t, m); r.Wrong == "" {
		t.Error("nothing goes wrong")
	} else {
		t.Logf("%s:\n%s", r.Wrong, strings.Join(r.Trace, "\n"))
	}
}

func exhaust[S any, T comparable](t *testing.T, m Model[S, T]) (r Result) {
	t.Helper()
	for _, bits := range tableBits {
		if r = Explore(m, bits, runtime.GOMAXPROCS(0)); r.Complete || r.Wrong != "" {
			t.Logf("%d states", r.States)
			return r
		}
	}
	t.Fatalf("the table is full after %d states", r.States)
	return r
}
