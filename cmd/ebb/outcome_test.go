//go:build integration

package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// losses are ways for standard output to fail. The second is a pipe whose reader has gone.
var losses = map[string]string{"full": "exec >/dev/full; ", "closed": "mkfifo pipe; exec 3<>pipe >pipe 3<&-; rm pipe; "}

func TestExitCodeDescribesTheChangeWhenOutputIsLost(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startCluster(t)
			before := s.now()
			s.write("rows.csv", "key,value\nd,4\n")
			for _, step := range []struct{ change, check, want string }{
				{"put a 1", everything, "a=1 "},
				{"add a 0", "ebb history a | wc -l", "2\n"},
				{"txn --json get a put b 2 put c 3", everything, "a=1 b=2 c=3 "},
				{"txn if-absent a else del b", everything, "a=1 c=3 "},
				{"del c --json", everything, "a=1 "},
				{"add a 0", everything, "a=1 "},
				{"import rows.csv", everything, "a=1 d=4 "},
				{"rewind --all --yes --to " + before, everything, ""},
				{"undo 1 --yes --json", everything, "a=1 d=4 "},
				{"export --all --json -o all.jsonl", "wc -l < all.jsonl", "2\n"},
				{"pin add p", "ebb pin --json | wc -l", "1\n"},
				{"pin release p", "ebb pin --json", ""},
				{"freeze add f --all", "ebb freeze --json | wc -l", "1\n"},
				{"freeze release f", "ebb freeze --json", ""},
				{"retention 48h", "ebb retention | grep -c 48h", "1\n"},
				{"nodes drain 3", "ebb nodes | grep -c draining", "1\n"},
				{"split m", "true", ""},
				{"certs", "ls ebb-certs/ca.crt", "ebb-certs/ca.crt\n"},
			} {
				s.run("%sebb %s", lose, step.change).says("the change was made")
				s.run("%s", step.check).prints(step.want)
			}
			s.exits(6, "%sebb txn --json if-absent a put a 2", lose)
			failed := map[string]int{"full": 1, "closed": 141}[name]
			for _, read := range []string{"get a", "txn get a", "export --all", "rewind --all --dry-run --to " + before} {
				s.exits(failed, "%sebb %s", lose, read)
			}

			s.exits(1, "%sebb users add billing", lose).says("nothing was changed")
			s.run("ebb users --json | grep -c billing || true").prints("0\n")
			s.run("ebb users add billing")
			s.exits(1, "%sebb users token billing --json", lose).says("nothing was changed")
			s.run("%sebb users grant billing read --all; ebb users remove billing", lose).says("the change was made")
		})
	}
}

func TestExportKeepsWhatAStreamHeld(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put k v; ln -s /dev/stdout link; mkdir dir; ln -s ../real.jsonl dir/link")
	const shape = `; cut -c1-9 log | tr '\n' ' '`
	for _, line := range []string{
		"echo first > log; ebb export --all -o /dev/stdout >> log; echo last >> log",
		"{ echo first; ebb export --all --json -o link; echo last; } > log",
		"{ echo first >&3; ebb export --all -o /dev/fd/3; echo last >&3; } 3> log",
	} {
		s.run("%s", line+shape).prints(`first {"ebb_sea last `)
	}
	s.run("ebb export --all -o dir/link; test -L dir/link; wc -l < real.jsonl").prints("1\n")
	s.exits(4, "ebb export --all --as-of -48h -o real.jsonl")
	s.run("wc -l < real.jsonl; ls *.partial 2>/dev/null || true").prints("1\n")
}

func TestNothingTypedIsDropped(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn put a 1 put b 2 put c 3; echo a > a; echo b > b; echo key c > c")
	for _, line := range []string{
		"put k v --tag a --tag b", "rewind --all --yes --to -1s --to -2s", "--timeout 1s get a --timeout=2s", "export --all -o x --output y",
		"pin add p --for 1h --for 2h", "node --data x --data y",
	} {
		s.exits(2, "ebb %s", line).says("takes one value")
	}
	s.run("ebb scan --json --json --count --keys-from a --keys-from b --spans-from c").has("count", "3")
	s.exits(2, "ebb scan --keys-from - --spans-from - < a").says("only once")

	s.run("%s", s.run("ebb pin add -- -88").suggested("ebb pin release")).says("Released -88")
	s.run("%s", s.run("ebb freeze add --all -- -88").suggested("ebb freeze release")).says("Released -88")
}

func TestTimesMeanWhatTheySay(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	before := s.now()
	s.run("ebb put k v")
	for _, tz := range []string{"EST5", "CET-1CEST,M3.5.0,M10.5.0/3", "<+0545>-5:45", ":Asia/Tokyo"} {
		s.run(`export TZ='%s'; ebb get k --as-of "$(date '+%%F %%T.%%6N')" 2>&1 | grep -c -e "$(date +%%:z)"`, tz).prints("1\n")
	}
	s.exits(2, "TZ=Europe/Berlinn ebb rewind --all --to 14:01 --yes").says("Europe/Berlinn", "--tz")
	s.run("TZ=Europe/Berlinn ebb get k --as-of -0s").says(" UTC ")

	for _, read := range []string{"export --all", "scan --all --count", "get k", "history k"} {
		s.exits(4, "ebb %s --as-of -5m", read).says("before this cluster existed").prints("")
	}
	s.run("ebb diff --all --from -5m").says("did not exist", "created")
	s.run("ebb get k --as-of %s || test $? = 3", s.run("ebb retention --json").field("earliest"))
	s.run("test $(( %s - %s )) -lt 60000000", before, s.run("ebb retention --json").field("earliest"))

	s.run("ebb rewind --all --yes --to %s", before)
	listed := strings.Fields(strings.SplitAfter(s.run("ebb rewinds").stdout, " to ")[1])
	s.run("ebb scan --all --count --json --as-of '%s'", strings.Join(listed[:3], " ")).has("at", before)
}

func TestKeysFromReadsExportsAndTables(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run(`ebb txn --quoted put =sum 1 put 'a,b' 'x,key,y' put '"\xff"' 3 put other 4`)
	const chosen = "--quoted --key =sum --key a,b --key '\"\\xff\"'"
	want := s.run("ebb scan %s", chosen).stdout
	for _, file := range []string{"keys.csv", "keys.jsonl"} {
		s.run("ebb export %s -o %s; ebb scan --keys-from %[2]s", chosen, file).prints(want)
		s.exits(2, "sed 3d %s | ebb scan --keys-from -", file).says("--no-verify")
		s.run("sed 3d %s | ebb scan --keys-from - --no-verify --count", file).prints("2\n")
	}
	s.run("ebb scan %s | ebb scan --keys-from -", chosen).prints(want)
	s.write("sheet.csv", "\ufeffNote;Key\r\nlate;other\r\n")
	s.run("ebb scan --keys-from sheet.csv").prints("other\t4\n")
	s.exits(2, `printf 'a\rb\r' | ebb scan --keys-from -`).says("carriage return")
	s.write("cut.txt", "\xff\xfea\x00\n\x00b")
	s.exits(2, "ebb scan --keys-from cut.txt").says("line 2", "cut off")
}

func TestInterruptedImportCanBeTakenBack(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put big/0 old; mkfifo gate")
	var file strings.Builder
	for i := range 50 {
		fmt.Fprintf(&file, `{"key":"big/%d","value":%q}`+"\n", i, strings.Repeat("v", 1<<20))
	}
	s.write("in.jsonl", file.String())
	// The pipe stays open, so the import waits for more after its first 32 rows.
	const stall = `ebb import --timeout 1m < gate & exec 3> gate; cat in.jsonl >&3
		until test $(ebb scan --all --count) = 32 -o $SECONDS -gt 60; do sleep 0.1; done 2> /dev/null; kill -%s $!; wait $!`
	for signal, code := range map[string]int{"TERM": 7, "KILL": 137} {
		first := s.exits(code, stall, signal).suggested("ebb rewind")
		second := s.run("ebb import in.jsonl --timeout 1m").suggested("ebb rewind")
		s.run("%s --no-counters --yes; %s --no-counters --yes || test $? = 3", first, second)
		s.run("ebb scan --all").prints("big/0\told\n")
	}
}
