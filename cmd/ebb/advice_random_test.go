//go:build integration

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// These tests play random incidents, run every command that Ebb then prints and every one that those print, and hold each to its words.

// offer is a printed command, with the words that lead up to it.
type offer struct{ why, command string }

var printedCommand = regexp.MustCompile(`(?m)^(?:(.*):\n  |(.*?): |  )(ebb [a-z].*)$`)

func offersIn(output string) (all []offer) {
	for _, m := range printedCommand.FindAllStringSubmatch(output, -1) {
		all = append(all, offer{m[1] + m[2], m[3]})
	}
	return all
}

func (o offer) admitsLoss() bool {
	return strings.Contains(o.why, "DISCARDS") || strings.Contains(o.why, "LOSES") || strings.Contains(o.why, "sound ones too")
}

// incident has invoices whose n a bad deploy sets to 0, while good writes change their other field and add to a total.
type incident struct {
	*shell
	rand *rand.Rand
	// paid has each invoice's latest good write, and added the sum of the good adds.
	paid          map[string]int
	serial, added int
	followed      map[string]bool
	// repairs are the previews that have kept every good write, and reasons the words of all that was offered.
	repairs, reasons []string
}

type invoice struct {
	N    int `json:"n"`
	Paid int `json:"paid"`
}

func (in *incident) read(flags string) (invoices map[string]invoice, total int) {
	invoices = map[string]invoice{}
	for line := range strings.Lines(in.run("ebb scan --all --json %s", flags).stdout) {
		var row struct{ Key, Value string }
		var doc invoice
		err := json.Unmarshal([]byte(line), &row)
		if row.Key == "total" {
			err = cmp.Or(err, json.Unmarshal([]byte(row.Value), &total))
		} else {
			err = cmp.Or(err, json.Unmarshal([]byte(row.Value), &doc))
			invoices[row.Key] = doc
		}
		if err != nil {
			in.t.Fatalf("%s: %v", line, err)
		}
	}
	return invoices, total
}

// A bad add is so large that the good ones can be told from it.
const badAmount = 1000

// write commits one transaction of up to two invoices, which may be new.
func (in *incident) write(tag string, bad bool) {
	invoices, _ := in.read("")
	line := "ebb txn --tag " + tag
	for _, n := range in.rand.Perm(7)[:in.rand.IntN(3)] {
		key := fmt.Sprint("i/", n)
		doc, exists := invoices[key]
		if in.serial++; bad {
			doc.N = -in.serial
		} else if doc.Paid, in.paid[key] = in.serial, in.serial; !exists {
			doc.N = 1
		}
		line += fmt.Sprintf(` put %s '{"n":%d,"paid":%d}'`, key, doc.N, doc.Paid)
	}
	if adds := in.rand.IntN(2) == 0 || !strings.Contains(line, "put"); adds && bad {
		line += fmt.Sprint(" add total ", badAmount)
	} else if adds {
		line, in.added = line+" add total 1", in.added+1
	}
	in.run("%s", line)
}

// lost names a good write that the data lacks, as it is or as some flags show it.
func (in *incident) lost(flags string) string {
	invoices, total := in.read(flags)
	for _, key := range slices.Sorted(maps.Keys(in.paid)) {
		if invoices[key].Paid != in.paid[key] {
			return fmt.Sprintf("the payment %d of %s", in.paid[key], key)
		}
	}
	if total%badAmount != in.added {
		return fmt.Sprintf("some of %d good adds, for the total is %d", in.added, total)
	}
	return ""
}

var (
	previewID = regexp.MustCompile(`This is preview (p[0-9a-f]{12})`)
	discards  = regexp.MustCompile(`DISCARDS ([0-9]+) good`)
)

// try runs a line that the user has typed, which may fail, and follows all that it prints.
func (in *incident) try(line string) {
	output, _ := in.command(line).CombinedOutput()
	in.followAll(string(output))
}

func (in *incident) followAll(output string) {
	for _, o := range offersIn(output) {
		if in.reasons = append(in.reasons, o.why); !in.followed[o.command] && !strings.Contains(o.command, "check clear") {
			in.followed[o.command] = true
			in.follow(o)
		}
	}
}

// follow runs a command as it stands, but only previews one that would commit a repair.
func (in *incident) follow(o offer) {
	line := o.command
	if strings.Contains(o.why, "words in capitals") {
		line = strings.NewReplacer("FIELD=EXPR", "n=1", "PREFIX", "i/").Replace(line)
	}
	if strings.HasPrefix(line, "ebb undo") || strings.Contains(line, "--apply") {
		line = strings.Replace(line, " --dry-run", "", 1) + " --dry-run"
	}
	output, err := in.command(line).CombinedOutput()
	if err != nil && !strings.Contains(string(output), "nothing to fix") {
		in.t.Fatalf("%q offers %s: %v\n%s", o.why, line, err, output)
	} else if strings.HasPrefix(line, "ebb freeze add") {
		in.run("ebb freeze release %s", strings.Fields(line)[3])
	}
	id := previewID.FindSubmatch(output)
	if id == nil || strings.Contains(line, "--apply") {
		return
	}
	if n := discards.FindStringSubmatch(o.why); n != nil {
		in.run("%s --json", line).has("transactions_discarded", n[1])
	}
	if o.admitsLoss() { // and so may all that it leads to
		return
	} else if lost := in.lost("--after-rewind " + string(id[1])); lost != "" {
		in.t.Fatalf("%q offers %s, which loses %s:\n%s", o.why, line, lost, output)
	}
	in.repairs = append(in.repairs, line)
	in.followAll(string(output))
}

func playIncident(t *testing.T, seed uint64) []string {
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	in := &incident{shell: s, rand: rand.New(rand.NewPCG(seed, 0)), paid: map[string]int{}, followed: map[string]bool{}}
	s.run(`for n in 0 1 2 3 4; do ebb put i/$n '{"n":1,"paid":0}'; done; ebb check add n --prefix i/ --require 'value.n > 0'`)
	// In every other incident, the bad writes are a few of the good service's own.
	badTag := []string{"bad", "pay"}[seed%2]
	s.run(`ebb put i/0 '{"n":0,"paid":0}' --tag %s`, badTag)
	for range 8 {
		if in.rand.IntN(2) == 0 {
			in.write(badTag, true)
		} else {
			in.write("pay", false)
		}
	}
	s.eventually(fmt.Sprintf(`test "$(ebb check show n --json | grep -o '"checked":"[0-9]*' | tr -dc 0-9)" -ge %s`, s.now()))
	in.try("ebb check show n")
	if badTag == "bad" {
		for _, repair := range []string{"rewind", "fix --revert", "fix --revert --field n --field m"} {
			in.try("ebb " + repair + " --all --only-tag bad --dry-run")
			in.try("ebb " + repair + " --prefix i/ --only-tag bad --dry-run")
		}
	}
	if len(in.repairs) == 0 {
		t.Fatal("no repair was offered")
	}
	report := s.run("%s", committing(in.repairs[0]))
	for _, then := range []string{"ebb rewinds 1", "ebb undo 1 --yes"} {
		if lost := in.lost(""); lost != "" {
			t.Fatalf("%s has lost %s", report.line, lost)
		}
		clear(in.followed)
		_, done, _ := strings.Cut(report.stdout, "Fix 1 is done")
		in.followAll(done)
		in.write("pay", false)
		in.write("pay", false)
		report = s.run("%s", then)
		in.followAll(report.stdout)
	}
	return in.reasons
}

func TestAdviceOnRandomIncidentsRunsAndLosesOnlyWhatItSays(t *testing.T) {
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	t.Parallel()
	var mu sync.Mutex
	var reasons []string
	t.Cleanup(func() {
		for _, kind := range []string{
			"Revert the transactions with which", "compute the right ones", "revert only those fields", "It DELETES", "DISCARDS", "Include the other keys",
			"A rewind can take back the transactions that only added", "To see what they changed", "To commit it", "To undo it",
		} {
			if !t.Failed() && !slices.ContainsFunc(reasons, func(why string) bool { return strings.Contains(why, kind) }) {
				t.Errorf("no incident led to the advice %q", kind)
			}
		}
	})
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			offered := playIncident(t, seed)
			mu.Lock()
			defer mu.Unlock()
			reasons = append(reasons, offered...)
		})
	}
}

// Each tenant's rows are deleted by a script of its own, while others write among them, and perhaps to one that has yet to go.
func TestRestoresOfRandomDeletionsLoseOnlyWhatTheySay(t *testing.T) {
	t.Parallel()
	const tenants, rows = 8, 60
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	random, wanted := rand.New(rand.NewPCG(1, 0)), make([]map[string]string, tenants)
	s.run(`for t in $(seq 0 %d); do seq 100 %d | sed "s,.*,{\"key\":\"t$t/&\"\,\"value\":\"old\"},"; done | ebb import`, tenants-1, 100+rows-1)
	s.run("ebb backup start $ROOT/b --every 1s; ebb backup run $ROOT/b")
	for tenant := range tenants {
		wanted[tenant] = map[string]string{}
		var keys, script []string
		for _, n := range random.Perm(rows) {
			key := fmt.Sprintf("t%d/%d", tenant, 100+n)
			keys, wanted[tenant][key] = append(keys, key), "old"
		}
		size := []int{2, 7, 25}[tenant%3]
		for i := 0; i < 50; i += size {
			script = append(script, fmt.Sprintf("ebb txn --tag script%d del %s", tenant, strings.Join(keys[i:i+size], " del ")))
			// The first tenants have no other writer, the next only one of other rows, and the last one of any row that is left.
			if first := []int{rows, 56, i + size}[tenant/3]; first < rows {
				key := keys[first+random.IntN(min(rows-first, 4))]
				script, wanted[tenant][key] = append(script, fmt.Sprintf("ebb put %s paid%d", key, i)), fmt.Sprint("paid", i)
			}
		}
		s.run("%s", strings.Join(script, "; "))
	}
	s.forgetAll()
	s.run("ebb backup run $ROOT/b")
	admitted := 0
	for tenant := range tenants {
		_, advice, _ := strings.Cut(s.run("ebb activity --prefix t%d/ --backup $ROOT/b", tenant).stdout, "If the damage is")
		s.follow(result{t: t, stdout: advice}, "restore")
		listing := s.run("ebb scan --prefix t%d/ --json", tenant)
		values, got := strings.Fields(listing.field("value")), map[string]string{}
		for i, key := range strings.Fields(listing.field("key")) {
			got[key] = values[i]
		}
		if loses := offersIn(advice)[0].admitsLoss(); len(got) != rows || loses == maps.Equal(got, wanted[tenant]) {
			t.Errorf("tenant %d has %v, and should have %v, after%s", tenant, got, wanted[tenant], advice)
		} else if loses {
			admitted++
		}
	}
	if admitted != 1 { // one script has too many transactions to restore one by one
		t.Errorf("%d restores lose a write", admitted)
	}
}
