package main

import (
	"slices"
	"testing"
)

// Hunting takes minutes, but a fault that no longer fits the source should be noticed at once.
func TestEveryFaultStillApplies(t *testing.T) {
	for _, f := range slices.Concat(faults, syncFaults) {
		if _, err := f.apply("../.."); err != nil {
			t.Errorf("%s: %v", f.name, err)
		}
	}
}
