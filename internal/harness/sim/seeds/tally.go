package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

var started = time.Now()

// tally adds up reports, and prints failures as they come.
type tally struct {
	mu          sync.Mutex
	ran, failed int
	counts      map[string]int
}

func (t *tally) add(r report) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	for name, n := range r.Counts {
		t.counts[name] += n
	}
	if t.ran++; r.Failure != "" {
		t.failed++
		fmt.Printf("seed %d: %s\n", r.Seed, r.Failure)
	}
	if t.ran%5000 == 0 {
		fmt.Fprintln(os.Stderr, t.summary())
	}
}

func (t *tally) hadEnough() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failed >= *maxFailures
}

func (t *tally) summary() string {
	return fmt.Sprintf("%d seeds run, %d failed, in %v", t.ran, t.failed, time.Since(started).Round(100*time.Millisecond))
}

func (t *tally) print() {
	for _, name := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Printf("%12d  %s\n", t.counts[name], name)
	}
	fmt.Println(t.summary())
}
