//go:build integration

package main

import (
	"testing"
)

// manyRows is a command that prints more than an import reads at once.
const manyRows = `(echo key,value; v=$(head -c 100000 /dev/zero | tr '\0' x); for i in $(seq 400); do echo account/$i,$v; done)`

func TestPipeThatFailsAfterSomeRowsAdmitsThem(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("%s >rows; echo invoice/1,x >>rows", manyRows)
	rewind := s.exits(7, "(head -n 400 rows; echo ,nameless) | ebb import").says("the key is empty").suggested("ebb rewind")
	s.run("cat rows | ebb import; %s --no-counters --yes", rewind)
	s.run("ebb scan --all --count --json").has("count", "0")
}

func TestHangupEndsAnImportWithItsExitCode(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("%s >rows; mkfifo pipe", manyRows)
	s.exits(7, "env --default-signal=HUP ebb import <pipe & exec 3>pipe; cat rows >&3; until ebb get account/1 >/dev/null 2>&1; do sleep 0.1; done; kill -HUP $!; wait $!")
}

func TestFilesThatDifferLateGetDifferentTags(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	tag := func(last string) string {
		return s.run("%s >rows; echo z,%s >>rows; ebb import rows --json", manyRows, last).field("tag")
	}
	if first := tag("1"); first == tag("2") {
		t.Errorf("both are tagged %s", first)
	}
}

func TestHeaderWithACommaInQuotes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value,\"Amount, EUR\"\nk,v,1\n")
	s.run("ebb import rows; ebb get k")
}

func TestImportsRewindSparesItsTagsLaterWrites(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value\ninvoice/1,x\ninvoice/9,x\n")
	rewind := s.run("EBB_TAG=anna ebb import rows --json").field("rewind")
	s.run("EBB_TAG=anna ebb put invoice/5 later")
	s.run("%s --no-counters --yes", rewind)
	s.run("ebb scan --all --keys-only").prints("invoice/5\n")
}
