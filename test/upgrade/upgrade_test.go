package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

const nodes = 3

// startReleased starts a cluster of the last release, whose nodes restart as this build. It returns the old and the new commands.
func startReleased(t *testing.T) (*devcluster.Cluster, []program) {
	return startReleasedNodes(t, nodes)
}

func startReleasedNodes(t *testing.T, nodes int) (*devcluster.Cluster, []program) {
	if testing.Short() {
		t.Skip("it only watches other processes")
	}
	released, current := buildRelease(t), devtest.Binary(t)
	installed := filepath.Join(t.TempDir(), "ebb")
	check(t, os.Symlink(released, installed))
	cluster := devtest.Start(t, devcluster.Options{Binary: installed, Nodes: nodes, SplitKeys: [][]byte{[]byte("b"), []byte("j")}})
	check(t, os.Remove(installed))
	check(t, os.Symlink(current, installed))
	return cluster, []program{{t, "old", released, cluster.Endpoints()}, {t, "new", current, cluster.Endpoints()}}
}

// The nodes are upgraded as the changelog says. Before, between and after, both builds' commands repair an incident.
func TestRollingUpgrade(t *testing.T) {
	cluster, programs := startReleased(t)
	var repaired []string
	for upgraded := 0; upgraded <= nodes; upgraded++ {
		if upgraded > 0 {
			cluster.Terminate(upgraded - 1)
			check(t, cluster.Restart(upgraded-1))
		}
		programs[1].awaitHealth(upgraded == nodes)
		for _, p := range programs {
			tenant := fmt.Sprint(p.name, upgraded)
			p.repairAnIncident(tenant)
			repaired = append(repaired, tenant)
			for _, tenant := range repaired {
				p.want("105", "get", "account/"+tenant)
			}
		}
		useTheClient(t, cluster, fmt.Sprint(upgraded))
	}
}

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

func (p program) wantLines(want int, args ...string) {
	p.Helper()
	if got := p.run(append(args, "--json")...); len(strings.Split(got, "\n")) != want || got == "" {
		p.Fatalf("the %s ebb %s prints these, want %d lines:\n%s", p.name, strings.Join(args, " "), want, got)
	}
}

// awaitHealth waits until it is safe to restart the next node, and after the last for the new cluster version.
func (p program) awaitHealth(last bool) {
	p.Helper()
	check(p.T, p.checkWithin(time.Minute, last))
}

func (p program) checkWithin(limit time.Duration, last bool) error {
	for deadline := time.Now().Add(limit); ; time.Sleep(200 * time.Millisecond) {
		out, err := p.command("status", "--check").CombinedOutput()
		if err == nil && (!last || strings.Contains(string(out), fmt.Sprint("cluster version ", pb.BuildVersions().Newest))) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the check does not pass:\n%s", out)
		}
	}
}

// repairAnIncident leaves a tenant's account with 105.
func (p program) repairAnIncident(tenant string) {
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
	repair := with("rewind", "--only-tag", tag, "--leave", counter)
	p.wantLines(2, append(repair, "--dry-run", "--changes")...)
	id := p.commit(repair...)
	p.want("105", "get", account)
	p.wantLines(2, "rewinds", id, "--changes")
	p.commit("undo", id)
	p.want("1105", "get", account)

	id = p.commit(with("rewind", "--to", before)...)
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

// useTheClient does what the commands above do not: it contends for keys, and confirms a preview.
func useTheClient(t *testing.T, cluster *devcluster.Cluster, round string) {
	const callers, updates = 4, 10
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	check(t, err)
	defer c.Close()
	keys := [][]byte{[]byte("a/" + round), []byte("z/" + round)}
	var all errgroup.Group
	for range callers {
		all.Go(func() (err error) {
			for i := 0; i < updates && err == nil; i++ {
				_, err = c.Update(t.Context(), keys, func(current []client.Version) ([]client.Write, error) {
					longer := fmt.Append(current[0].Value, ".")
					return []client.Write{client.Put(keys[0], longer), client.Put(keys[1], longer)}, nil
				})
			}
			return err
		})
	}
	check(t, all.Wait())

	spoil := func(tag string) client.Timestamp {
		written, err := c.Txn(t.Context(), client.Txn{Tag: tag, Then: []client.Write{client.Delete(keys[0]), client.Delete(keys[1])}})
		check(t, err)
		return written.At
	}
	spans := []client.Span{client.Key(keys[0]), client.Key(keys[1])}
	preview, err := c.Preview(t.Context(), client.RewindPlan{Spans: spans, To: spoil("") - 1})
	check(t, err)
	defer preview.Close()
	_, err = c.Rewind(t.Context(), preview.Confirmed())
	check(t, err)
	spoil("bad")
	_, err = c.Rewind(t.Context(), client.RewindPlan{Spans: spans, OnlyTag: "bad"})
	check(t, err)
	for _, key := range keys {
		v, err := c.Get(t.Context(), key)
		if check(t, err); len(v.Value) != callers*updates {
			t.Fatalf("%s shows %d updates", key, len(v.Value))
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
