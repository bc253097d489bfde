package main

import (
	"regexp"
	"slices"
)

// scripted are the packages under internal whose scripts should catch their faults unaided.
var scripted = []string{"kv/replica", "kv/txn"}

// underReplica are the packages that the scripts of kv/replica drive.
var underReplica = []string{"kv/commit", "kv/concurrency", "kv/eval", "kv/order"}

// inScriptedPackage reports whether the scripts should catch a fault. They run one node, so
// not those that take several.
func (f fault) inScriptedPackage() bool {
	return !f.takesPeers && slices.ContainsFunc(f.edits, func(e edit) bool {
		return slices.Contains(scripted, e.folder()) || slices.Contains(underReplica, e.folder())
	})
}

var failedScript = regexp.MustCompile(`--- FAIL: TestScripts/(\S+)`)

// runScripts returns the script that catches the fault, or "". The scripts must pass without it.
func (f fault) runScripts(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	args := []string{"-vet=off", "-run=^TestScripts$"}
	for _, dir := range scripted {
		args = append(args, "./internal/"+dir)
	}
	if _, err := goCommand(root, append([]string{"test"}, args...)...); err != nil {
		return "", err
	}
	out, err := goCommand(root, append([]string{"test", "-overlay=" + overlay}, args...)...)
	if match := failedScript.FindStringSubmatch(out); match != nil {
		return "script " + match[1], nil
	}
	return "", err
}
