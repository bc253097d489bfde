//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestImportWithCountersCanBeRunAgain(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb settings --counters counter/")
	s.write("rows", "key,value\nbalance/a,5\ncounter/a,5\ncounter/b,5\ncounter/c,5\ninvoice/5,x\n")
	s.run("ebb put balance/a 9; ebb put counter/a 5; ebb put counter/b 7; ebb put counter/c 3")
	s.exits(7, "ebb import rows").says(`"counter/b" is a counter`).says("All other rows were written")
	s.run("ebb scan --all").prints("balance/a\t5\ncounter/a\t5\ncounter/b\t7\ncounter/c\t5\ninvoice/5\tx\n")
	s.run("grep -v counter/b rows | ebb import; grep -e key -e counter/a rows | ebb import")
}

func TestImportDoesNotAdviseATryThatMustFail(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb settings --counters counter/")
	r := s.exits(7, "(%s; echo counter/a,many) | ebb import", manyRows).says("correct it or take it out")
	if strings.Contains(r.stderr, "again is safe") {
		t.Error(r.stderr)
	}
}

func TestPipeDoesNotWriteADistantRepeat(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	// The second row of k/1 is in the first wave, and too far from the first to be among the recent keys.
	s.exits(2, `v=$(head -c 1000 /dev/zero | tr '\0' x); (echo key,value; seq -f "k/%%.0f,$v" 20000; echo k/1,again; seq -f "l/%%.0f,$v" 150000) | ebb import`).says("also on line 2")
	s.run("ebb scan --all --count --json").has("count", "0")
}
