package main

import (
	"cmp"
	"strings"
)

// runUnit returns the name of the fault's unit test if that catches it, or "". The test must pass without it.
func (f fault) runUnit(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	args := []string{"-tags=integration", "-vet=off", "-run=^" + f.unit + "$", "./internal/" + cmp.Or(f.unitIn, f.edits[0].folder())}
	if _, err := goCommand(root, append([]string{"test"}, args...)...); err != nil {
		return "", err
	}
	out, err := goCommand(root, append([]string{"test", "-overlay=" + overlay}, args...)...)
	if strings.Contains(out, "--- FAIL: "+f.unit) {
		return f.unit, nil
	}
	return "", err
}
