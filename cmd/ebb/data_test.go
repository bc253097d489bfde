//go:build integration

package main

import (
	"fmt"
	"net"
	"strings"
	"testing"
)

// silentAddress is a port of the test's own, on which nothing answers.
func silentAddress(t *testing.T) string {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l.Addr().String()
}

func TestUsageErrorsSayWhatToType(t *testing.T) {
	s := newShell(t)
	s.use(silentAddress(t))
	s.write("empty", "\n")
	s.write("spans", "prefix a\nb\n")
	for line, phrase := range map[string]string{
		"ebb rewnd":                             "rewind",
		"ebb put k":                             "ebb put KEY VALUE",
		"ebb put k -5":                          "put -- before",
		"ebb put '' v":                          "empty",
		"ebb put $(printf %4097s | tr ' ' k) v": "key",
		"ebb put k v --tag $(printf %65s | tr ' ' t)":   "tag",
		"ebb put k --from <(head -c 5000000 /dev/zero)": "limit for a value",
		"ebb get k --as-of 1799154060":                  "looks like seconds",
		"ebb get k --as-of ''":                          "empty",
		"ebb get k --tz Mars/Olympus":                   "Europe/Berlin",
		"ebb get k --as-of '2026-10-25 02:30' --tz CET": "2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00",
		"ebb scan":                                      "--prefix P",
		"ebb scan invoice/":                             "--prefix invoice/",
		"ebb scan --prefix ''":                          "--all",
		"ebb scan --range ..":                           "--all",
		"ebb scan --range b..a":                         "holds no key",
		"ebb scan --range a...b":                        "more than one way",
		"ebb scan --all --prefix a":                     "not both",
		"ebb scan --all --limit -1":                     "from 1 up",
		"ebb scan --keys-from empty":                    "names no keys",
		"ebb scan --spans-from spans":                   "spans, line 2",
		"ebb rewind --prefix a":                         "--to 14:01",
		"ebb rewind --prefix a --to -5m":                "--yes",
		"ebb rewind --all --to -5m --yes --only-tag ''": "empty",
		"ebb rewind --all --to -5m --yes --conflicts":   "--dry-run",
		"ebb rewind --all --to -5m --dependents undo":   "without a filter",
		"ebb rewind --all --only-user billing --yes":    "--to 14:01",
		"ebb rewind --all --only-tag a --leave ''":      "empty",
		"ebb undo last":                                 "ebb rewinds",
		"ebb diff --all":                                "--from",
		"ebb txn":                                       "if-value",
		"ebb txn put k":                                 "put K V",
		"ebb txn put k v else if-exists k":              "only writes",
		"echo 'put k two words' | ebb txn":              "line 1",
		"seq -f 'put k%g v' 10001 | ebb txn":            "operations",
		"ebb retention 0s":                              "more than zero",
		"ebb nodes remove 3":                            "decommission",
		"ebb completion nosuch":                         "bash",
		"ebb completion":                                "bash",
		"ebb pin INC-88":                                "add",
		"ebb import missing.csv":                        "missing.csv",
		"ebb export --all --format xml":                 "jsonl, csv, parquet",
	} {
		s.exits(2, "%s", line).says(phrase).prints("")
	}
	s.exits(5, "ebb get k --timeout 200ms")
	s.run("ebb completion bash | bash -n; ebb __complete export --format ''").says("jsonl\ncsv\n")
}

func TestReadsAndWrites(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "b", "m")
	first := s.run("ebb put a 1 --json").field("at")
	s.run("EBB_TAG=web ebb put a 2; ebb put b ''; ebb put z 26 --tag late")
	s.run("ebb get a").says("Read as of").prints("2\n")
	s.run("ebb get a --as-of %s --json", first).prints(fmt.Sprintf(`{"key":"a","value":"1","at":"%s"}`+"\n", first))
	s.run("ebb get z a --json --as-of now").has("value", "26 2").has("tag", "late web")
	s.exits(3, "ebb get a nothing b").says("nothing").prints("a\t2\nb\t\"\"\n")
	s.exits(4, "ebb get a --as-of '2 days ago'").says("earliest")
	s.exits(5, "ebb get a --as-of 2200-01-01T00:00:00Z --timeout 1s")

	s.run("ebb scan --all --keys-only").says("--as-of now").prints("a\nb\nz\n")
	s.run("ebb scan --range a..c --prefix a --range y.. --json").has("key", "a b z")
	s.run("ebb scan --range ..z --reverse --limit 1 --keys-only").prints("b\n")
	s.run("ebb scan --all --count --json --as-of %s", first).has("count", "1").has("at", first)

	s.exits(6, "ebb txn --json if-value a 1 get a put a 3 put z 0").has("succeeded", "false").has("reads.0.value", "2")
	s.run("ebb txn if-value a 2 if-absent c put a 3 del z")
	s.run(`printf '%%s\n' 'if-written a %s' 'put a 4' else 'put "c d" "x\ty"' | ebb txn`, first).says("A condition failed")
	s.run("ebb txn if-unchanged a..z %s del-prefix b", s.now())
	s.run("ebb scan --all").prints("a\t3\nc d\t\"x\\ty\"\n")
	s.run("ebb del a a nothing")
	s.run("ebb history a --json").has("value", "<nil> 3 2 1").has("exists", "false true true true")
	older := s.run("ebb history a --limit 2").suggested("--as-of")
	s.run("ebb history a --json %s", older).has("value", "2 1")
	s.exits(3, "ebb history nothing-ever")
}

// Every run checks its output for control characters. This test gives each command some to print.
func TestHostileBytesStayText(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	const key, value, tag = `'"k\x00\xff\x1b[2J"'`, `'"\u009b\r\n$(touch pwned)"'`, `$'it\'s $(touch pwned) \302\233'`
	s.run("ebb put --quoted %s old; sleep 0.1", key)
	before := s.now()
	s.run("ebb put --quoted %s %s --tag %s", key, value, tag)
	// Much later, both writes would share the chart's first column, and neither would have appeared last.
	preview := s.run("ebb activity --quoted --prefix %s", key).suggested("ebb rewind")
	s.run("ebb split --quoted %s", key)
	s.run("ebb get --quoted %s --json", key).has("key_base64", "awD/G1sySg==").has("value", "\u009b\r\n$(touch pwned)")
	s.run(`ebb get --quoted %s --raw | cmp - <(printf '\302\233\r\n$(touch pwned)')`, key)
	s.run("ebb pin add $'\\302\\233' --quoted --prefix %s", key)
	s.eventually("test $(ebb ranges --json | wc -l) = 2")
	for _, line := range []string{
		"scan --all", "history --quoted " + key, "diff --all --from " + before, "diff --all --summary --from " + before, "ranges", "pin", "status",
		"export --all", "export --all --format csv", "rewind --all --dry-run --to " + before, "rewind --all --dry-run --changes --to " + before,
	} {
		s.run("ebb %s; ebb %[1]s --json", line)
	}
	s.run("ebb scan --all | ebb scan --keys-from - --count; ebb scan --all --json | ebb scan --keys-from - --count").prints("1\n1\n")

	s.run("%s --reason $'\\e[2J\\nwhy'", strings.Replace(preview, "--dry-run", "--yes", 1))
	s.run("ebb rewinds; ebb rewinds --json; ebb rewinds 1; ebb rewinds 1 --changes")
	s.run("test ! -e pwned; ebb get --quoted %s", key).prints("old\n")
}
