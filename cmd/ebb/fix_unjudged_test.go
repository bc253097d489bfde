//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestAnUnjudgedRowStopsAFixWithoutAPreview(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run(`ebb put inv/1 '{"net":10}'; ebb put inv/2 '{"amount":10}'`)
	const fix = "ebb fix --prefix inv/ --yes --no-preview --set "
	s.exits(2, fix+"tax=value.net+2").says("no result for 1 row", "--skip-unjudged")
	s.run("ebb get inv/1").lacks("tax")
	s.run(fix + "tax=value.net+2 --skip-unjudged")
	s.run(fix + "paid=true")
	s.run("ebb scan --prefix inv/").prints("inv/1\t{\"net\":10,\"tax\":12,\"paid\":true}\ninv/2\t{\"amount\":10,\"paid\":true}\n")
}
