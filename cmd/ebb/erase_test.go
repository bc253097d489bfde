//go:build integration

package main

import (
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/secret"
)

const leftOut = "Erased, and so left out: prefix tenant/42/"

func TestErasedKeysAreInNoAnswer(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, cluster := startWithRoot(t, root, devcluster.Options{SplitKeys: [][]byte{[]byte("tenant/42/m")}})
	before := s.now()
	s.run("ebb txn put tenant/42/name Ada put tenant/42/due 7770 put tenant/43/due 5 add total 7775")
	good := s.now()
	s.run("ebb txn --tag bad put tenant/42/name Adda put tenant/43/due 6 add total -1; ebb pin add kept; ebb backup run $ROOT/b")

	s.exits(2, "ebb erase --prefix tenant/42/ --yes").says("--reason")
	s.exits(2, "ebb erase --prefix tenant/42/ --reason r").says("2 keys", "tenant/42/name", "--yes")
	s.exits(2, "ebb erase --all --reason r --yes").says("every key")
	s.exits(2, "ebb erase --prefix '' --reason r --yes")
	s.onTerminal("ebb erase --prefix tenant/4 --reason r").answer("[y/N]", "n\n").exits(1).says("3 keys", "tenant/43/due")
	s.run("ebb erase --prefix tenant/42/ --dry-run --json").has("keys", "2")
	s.run("ebb erasures").says("There are no erasures")
	s.onTerminal("ebb erase --prefix tenant/42/ --reason 'request 7' --timeout 1m").answer("[y/N]", "y\n").exits(0).says("Erasure 1 is hidden")
	s.run("ebb erase --prefix tenant/42/ --reason again --yes --json").has("id", "1")
	s.run("ebb erasures").says("hidden", "request 7", "the retention window")

	for _, line := range []string{
		"get tenant/42/name", "get tenant/42/name --as-of " + good, "get tenant/43/due tenant/42/name", "history tenant/42/name",
		"put tenant/42/name x", "add tenant/42/due 1", "del tenant/42/due", "txn put a 1 put tenant/42/z 1",
	} {
		s.exits(8, "ebb %s", line).says("has been erased")
	}
	s.exits(3, "ebb get a")
	lists := func(s *shell, lines ...string) {
		t.Helper()
		for _, line := range lines {
			r := s.run("ebb %s", line).says(leftOut)
			for _, trace := range []string{"Ada", "Adda", "42/name", "42/due"} {
				if strings.Contains(r.stdout+r.stderr, trace) {
					t.Errorf("ebb %s shows:\n%s%s", line, r.stdout, r.stderr)
				}
			}
		}
	}
	const repair = "rewind --all --only-tag bad --no-counters"
	lists(s, "scan --all", "scan --prefix tenant/42/ --as-of "+good, "export --all", "diff --all --from "+before, "transactions --all --from "+before,
		"scan --all --where 'key.size() > 0'", "feed --all --until now --from "+before, repair+" --dry-run", repair+" --yes", "rewinds 1 --changes",
		"undo 1 --yes", "rewind --all --yes --to "+good, "scan --all")
	s.run("ebb get tenant/43/due; ebb get total").prints("5\n7775\n")
	s.run("ebb txn del-prefix tenant/")

	for path, want := range map[string]string{"data?prefix=tenant/": "Erased, and so left out", "key?key=tenant/42/name": "That has been erased"} {
		resp, err := http.Get("http://" + cluster.Endpoints()[0] + "/console/" + path)
		if err != nil {
			t.Fatal(err)
		}
		page, _ := io.ReadAll(resp.Body)
		if _ = resp.Body.Close(); !strings.Contains(string(page), want) {
			t.Errorf("the console's %s shows:\n%s", path, page)
		}
	}

	restored, _ := startWithRoot(t, root, devcluster.Options{Unformed: true})
	restored.run("ebb init --restore $ROOT/b")
	restored.exits(8, "ebb get tenant/42/name")
	lists(restored, "scan --all --as-of "+good, repair+" --yes")
	restored.run("ebb erasures --json").has("state", "purged").has("reason", "request 7")
	s.run("ebb backup forget $ROOT/b")
	s.exits(3, "ebb backup forget $ROOT/b")
}

func TestPurgedValuesAreInNoFile(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	rng := rand.New(rand.NewPCG(1, 2))
	erased, kept := secret.New(rng), secret.New(rng)
	write := func(suffix string) {
		if _, err := db.Txn(t.Context(), client.Txn{Then: []client.Write{
			client.Put([]byte("a/"+suffix), kept.Value), client.Put([]byte("m/v"+suffix), erased.Value), client.Add([]byte("m/n"+suffix), erased.Number),
		}}); err != nil {
			t.Fatal(err)
		}
	}
	write("1")
	s.run("ebb index add by_value --all --on 'string(value)'")
	for i := range 3 { // which puts the values in tables, and in the index of a range that is about to lose their keys
		cluster.Terminate(i)
		if err := cluster.Restart(i); err != nil {
			t.Fatal(err)
		}
		s.eventually("ebb status --check")
	}
	s.run("ebb split m")
	write("2")
	search := func(what secret.Secret, want bool) {
		t.Helper()
		for i := range 3 {
			if files, err := what.Files(vfs.Default, cluster.DataDir(i)); err != nil || len(files) > 0 != want {
				t.Errorf("on node %d the value is in %v, and should be found: %v (%v)", i, files, want, err)
			}
		}
	}
	search(erased, true)
	s.run("ebb pin add kept; ebb settings --retention 2s --yes; ebb erase --prefix m/ --reason r --yes --timeout 1m")
	s.eventually("ebb erasures --json | grep -q purged_at")
	search(erased, false)
	search(kept, true)
}

func TestErasingNeedsItsOwnRight(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb put a/1 x; ebb users add u >u; ebb users grant u history,write,rewind --all; ebb users add e >e; ebb users grant e erase --prefix a/")
	s.exits(1, "ebb erase --prefix a/ --reason r --yes --token-file u").says("the erase right")
	s.exits(1, "ebb erase --prefix a --reason r --yes --token-file e").says("the erase right")
	s.run("ebb get a/1")
	s.run("ebb erase --prefix a/ --reason r --yes --token-file e --timeout 1m").says("cannot be shown", "is hidden")
	s.run("ebb erase --prefix b/ --reason other --yes --timeout 1m")
	s.run("ebb erasures --json --token-file e").has("user", "e")
	s.run("ebb users grant e read --prefix a; ebb scan --prefix a --token-file e").says("left out: prefix a/")
}
