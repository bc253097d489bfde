//go:build linux

package main

import (
	"fmt"
	"testing"
)

func TestAnArgumentListsEveryCombinationOfItsParts(t *testing.T) {
	points, err := parsePoints("3x2,1x8/billing/steady,saturated")
	if got, want := fmt.Sprint(points), "[3x2/billing/steady 3x2/billing/saturated 1x8/billing/steady 1x8/billing/saturated]"; err != nil || got != want {
		t.Errorf("got %s (%v), want %s", got, err, want)
	}
	for _, bad := range []string{"3x2/billing", "3/billing/steady", "0x2/billing/steady", "3x2/bills/steady", "3x2/billing/fast"} {
		if _, err := parsePoints(bad); err == nil {
			t.Errorf("%s was accepted", bad)
		}
	}
}
