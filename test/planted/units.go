package main

import (
	"cmp"
	"fmt"
	"regexp"
)

// unitRuns is how often a unit test may run. Some draw random numbers or race real threads, and so can miss a fault, or fail on a starved machine.
const unitRuns = 5

// runUnit returns the name of the fault's unit test if that fails, crashes or hangs with it, or "". The test must pass without it.
func (f fault) runUnit(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	args := []string{"test", "-tags=integration", "-vet=off", "-timeout=5m", "-run=^" + f.unit + "$", "./internal/" + f.unitFolder()}
	for range unitRuns {
		if _, err = goCommand(root, args...); err == nil {
			break
		}
	}
	if err != nil {
		return "", fmt.Errorf("%s fails without the fault: %w", f.unit, err)
	}
	out, err := goCommand(root, append(args, "-overlay="+overlay, "-failfast", fmt.Sprint("-count=", unitRuns))...)
	if failedRun.MatchString(out) {
		return f.unit, nil
	}
	return "", err
}

// failedRun matches go test's last word on a package whose tests ran and failed. One that did not build has no time.
var failedRun = regexp.MustCompile(`(?m)^FAIL\s+\S+\s+[\d.]+s$`)

func (f fault) unitFolder() string { return cmp.Or(f.unitIn, f.edits[0].folder()) }
