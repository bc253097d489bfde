//go:build integration

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// program is one build's commands.
type program struct {
	*testing.T
	name, path string
	endpoints  []string
}

func (p program) command(args ...string) *exec.Cmd {
	return exec.Command(p.path, append([]string{"--endpoints", strings.Join(p.endpoints, ",")}, args...)...)
}

// run returns what a command prints, which must succeed.
func (p program) run(args ...string) string {
	p.Helper()
	var complaints strings.Builder
	cmd := p.command(args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		p.Fatalf("the %s ebb %s: %v\n%s%s", p.name, strings.Join(args, " "), err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func (p program) want(want string, args ...string) {
	p.Helper()
	if got := p.run(args...); got != want {
		p.Fatalf("the %s ebb %s prints %q, want %q", p.name, strings.Join(args, " "), got, want)
	}
}

// wantFailure wants a command to fail, and to say some words.
func (p program) wantFailure(words string, args ...string) {
	p.Helper()
	if out, err := p.command(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), words) {
		p.Fatalf("the %s ebb %s ends with %v, want a failure that says %q:\n%s", p.name, strings.Join(args, " "), err, words, out)
	}
}

func (p program) wantLines(want int, args ...string) {
	p.Helper()
	if got := p.run(append(args, "--json")...); len(strings.Split(got, "\n")) != want || got == "" {
		p.Fatalf("the %s ebb %s prints these, want %d lines:\n%s", p.name, strings.Join(args, " "), want, got)
	}
}

// awaitHealth waits until it is safe to restart a node, and for a cluster version unless that is 0.
func (p program) awaitHealth(version uint32) {
	p.Helper()
	eventually(p.T, func() error {
		out, err := p.command("status", "--check").CombinedOutput()
		if err != nil || version != 0 && !strings.Contains(string(out), fmt.Sprint("cluster version ", version)) {
			return fmt.Errorf("the check does not pass:\n%s", out)
		}
		return nil
	})
}

// repairAnIncident leaves a tenant's account with 105.
func (p program) repairAnIncident(tenant string, flags ...string) {
	account, invoices, counter, tag := "account/"+tenant, "invoice/"+tenant+"/", "next/"+tenant, "bad-"+tenant
	with := func(args ...string) []string {
		return append(args, "--key", account, "--prefix", invoices)
	}
	p.run("put", account, "100")
	before := p.run("now")
	p.run(with("pin", "add", tenant, "--at", before)...)
	p.run("txn", "--tag", tag, "if-absent", invoices+"1", "put", invoices+"1", "wrong", "add", account, "1000", "add", counter, "1")
	p.run("txn", "if-absent", account, "del", account, "else", "put", invoices+"2", "right", "add", account, "5", "add", counter, "1")
	p.run("freeze", "add", tenant, "--all", "--only-tag", tag)

	p.want("100", "get", account, "--as-of", before)
	p.wantLines(3, with("scan")...)
	p.wantLines(3, "history", account)
	p.wantLines(3, with("diff", "--from", before)...)
	if chart := p.run(with("activity", "--from", before)...); !strings.Contains(chart, tag) {
		p.Fatalf("the %s activity lacks %s:\n%s", p.name, tag, chart)
	}
	repair := append(with("rewind", "--only-tag", tag, "--leave", counter), flags...)
	p.wantLines(2, append(repair, "--dry-run", "--changes")...)
	id := p.commit(repair...)
	p.want("105", "get", account)
	p.wantLines(2, "rewinds", id, "--changes")
	p.commit("undo", id)
	p.want("1105", "get", account)

	id = p.commit(append(with("rewind", "--to", before), flags...)...)
	p.want("100", "get", account)
	p.commit("undo", id)
	p.commit(append(repair, "--to", before)...)
	p.want("105", "get", account)

	export := filepath.Join(p.TempDir(), "export.jsonl")
	check(p.T, os.WriteFile(export, []byte(p.run(with("export")...)+"\n"), 0o600))
	p.run("txn", "del-prefix", invoices)
	p.run("import", export)
	p.want("right", "get", invoices+"2")
	p.run("freeze", "release", tenant)
	p.run("pin", "release", tenant)
}

// commit runs a rewind or an undo, and returns its id.
func (p program) commit(args ...string) string {
	p.Helper()
	lines := strings.Split(p.run(append(args, "--yes", "--json")...), "\n")
	var record struct{ ID json.Number }
	check(p.T, json.Unmarshal([]byte(lines[len(lines)-1]), &record))
	return record.ID.String()
}

// declareCounters lets repairs run without a flag.
func (p program) declareCounters() { p.run("settings", "--counters", "next/") }

// nameCounters is how release 0.5.0 did that.
func (p program) nameCounters() { p.run("settings", "--always-leave", "next/") }
