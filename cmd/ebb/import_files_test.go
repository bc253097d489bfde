//go:build integration

package main

import (
	"strconv"
	"strings"
	"testing"
)

func TestImportOfSeveralFiles(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("1.csv", "key,value\na,old\nb,old\n")
	s.write("2.jsonl", `{"key":"b","value":"new"}`)
	s.write("3.csv", "key,value\n,nameless\n")
	s.exits(2, "ebb import 1.csv 2.jsonl").says(`"b"`, "1.csv", "line 3", "2.jsonl", "--allow-repeats", "Nothing was written")
	s.exits(2, "(cat 1.csv; echo a,new) | ebb import").says(`line 4: the key "a" is also on line 2`, "Nothing was written")
	s.exits(2, "ebb import 1.csv 2.jsonl 3.csv --allow-repeats").says("3.csv: line 2", "Nothing was written")
	s.exits(2, "cat 1.csv | ebb import - 2.jsonl").says("only by itself")
	s.exits(2, "cat 1.csv | ebb import --resume").says("needs files")
	s.run("ebb scan --all --count").prints("0\n")
	rewind := s.run("ebb import - 2.jsonl --allow-repeats --resume <1.csv").says("3 rows").suggested("ebb rewind")
	s.run("ebb scan --all").prints("a\told\nb\tnew\n")
	s.run("%s --no-counters --yes", rewind)
	s.run("ebb scan --all --count").prints("0\n")
}

// The last file repeats a key of the first, so it is written last, and a freeze of its other key stops the import there.
func TestLargeImportSplitsAheadAndResumes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.env = append(s.env, "HOME="+s.dir)
	s.run(`(echo key,value; v=$(head -c 100000 /dev/zero | tr '\0' x); for i in $(seq 1000 2399); do echo a/$i,$v; done) >rows`)
	s.write("last", "key,value\na/1000,last\nz,last\n")
	const load = "ebb import rows last --allow-repeats --timeout 2m"
	fail := func() (rewind string) {
		s.run("ebb freeze add stop --key z --timeout 2m")
		rewind = s.exits(7, load).says("--resume goes on").suggested("ebb rewind")
		s.run("ebb freeze release stop --timeout 2m")
		return rewind
	}
	s.run("%s --no-counters --yes --timeout 2m", fail())
	s.exits(2, load+" --resume").says("deleted or rewound", "Nothing was written")
	if ranges, _ := strconv.Atoi(strings.TrimSpace(s.run("ebb ranges --prefix a/ --json | wc -l").stdout)); ranges < 8 {
		t.Errorf("the rows are in %d ranges", ranges)
	}

	fail()
	early := s.run("ebb get a/1001 --json").field("at")
	rewind := s.run(load+" --resume --json").has("count", "1402").field("rewind")
	s.run("ebb get a/1001 --json").has("at", early)
	s.run("ebb get a/1000; ebb scan --all --count --timeout 2m; find . -name 'import-*'").prints("last\n1401\n")
	s.run("%s --no-counters --yes --timeout 2m", rewind)
	s.run("ebb scan --all --count --timeout 2m").prints("0\n")
}

// Each import stops at its last file, as in the test above.
func TestResumeLeavesOutOnlyWhatIsThere(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.env = append(s.env, "HOME="+s.dir)
	s.write("last", "key,value\nc,last\nz,last\n")
	stop := func(args string) (rewind string) {
		s.run("ebb freeze add stop --key z --timeout 2m")
		defer s.run("ebb freeze release stop --timeout 2m")
		return s.exits(7, "ebb import %s last --allow-repeats --timeout 2m", args).suggested("ebb rewind")
	}

	s.write("rows", "key,value\na,new\na,old\nb,1\nc,1\n")
	stop("rows")
	s.write("rows", "key,value\na,old\na,new\nb,1\nc,1\n")
	s.run("ebb import rows last --allow-repeats --resume")
	s.run("ebb get a").prints("new\n")

	s.run("%s --no-counters --yes --timeout 2m", stop("rows"))
	s.run("ebb put a new && ebb put c 1")
	s.exits(2, "ebb import rows last --allow-repeats --resume").says("overwritten")

	// An array is read from its start, and the other file by its parts.
	s.write("array", `[{"key":"a","value":"3"},{"key":"b","value":"3"},{"key":"c","value":"3"}]`)
	for _, file := range []string{"rows", "array"} {
		before := s.now()
		stop(file)
		s.run("ebb rewind --key b --to %s --yes --timeout 2m", before)
		s.exits(2, "ebb import %s last --allow-repeats --resume", file).says(`"b"`, "rewound")
	}

	stop("--tag nightly rows")
	s.write("other", "key,value\na,2\nb,2\nc,2\n")
	s.run("ebb import --tag nightly other")
	s.exits(2, "ebb import --tag nightly rows last --allow-repeats --resume").says("overwritten")

	// An import may overwrite its own rows.
	stop("rows other")
	early := s.run("ebb get b --json").field("at")
	s.run("ebb import rows other last --allow-repeats --resume")
	s.run("ebb get b --json").has("at", early)
}
