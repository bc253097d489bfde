//go:build integration

package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// These reads are served as listings, which would pass over the key as if it were absent.
func TestEveryGetOfAnErasedKeyFails(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb split m; ebb txn put a 1 put t/1/due 5 put t/2/due 5; ebb txn --tag bad put a 2 put t/1/due 6")
	id := previewOfBad(s)
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	for _, line := range []string{"txn get t/1/due", "txn get t/1/due put a 3", "txn get t/1/due put t/2/due 3", "get a t/1/due --after-rewind " + id} {
		s.exits(8, "ebb %s", line).says("has been erased")
	}
	s.run("ebb get a; ebb get t/2/due; ebb get a --after-rewind %s", id).prints("2\n5\n1\n")
}

func TestATransactionOverHTTPNamesTheErasedSpansThatItReads(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb txn put t/1/due 5 put t/2/due 5; ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	resp, err := http.Post("http://"+cluster.Endpoints()[0]+"/v1/txn", "application/json", strings.NewReader(`{"reads":[{"prefix":"t/"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if answer, _ := io.ReadAll(resp.Body); !strings.Contains(string(answer), `"erased":[{"start":"t/1/"`) {
		t.Errorf("the answer is %s", answer)
	}
}

func TestARewindsRecordSaysNothingOfAnErasedBalance(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb txn --tag bad add t/1/due 9 add t/2/due 9; ebb txn add t/1/due -5 add t/2/due -5")
	s.run("ebb rewind --all --only-tag bad --no-counters --yes; ebb rewinds 1").says("left 2 keys below zero")
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	if r := s.run("ebb rewinds 1; ebb rewinds --json").says("left 1 key below zero: t/2/due."); strings.Contains(r.stdout, "t/1/due") {
		t.Errorf("the record shows:\n%s", r.stdout)
	}
}

// The transaction's receipt is under the start of its first span, and goes with the purge.
func TestASpanDeleteIsNotAppliedAgainAfterAPurge(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	send := func(prefixes ...string) error {
		txn := client.Txn{IdempotencyKey: strings.Join(prefixes, " ")}
		for _, prefix := range prefixes {
			txn.Then = append(txn.Then, client.DeleteSpan(client.Prefix([]byte(prefix))))
		}
		_, err := db.Txn(t.Context(), txn)
		return err
	}
	if err := send("t/1/", "u/"); err != nil {
		t.Fatal(err)
	}
	s.run("ebb put u/later kept; ebb erase --prefix t/1/ --reason r --yes --timeout 1m; ebb settings --retention 2s --yes")
	s.eventually("ebb erasures --json | grep -q purged_at")
	if err := send("t/1/", "u/"); !errors.Is(err, client.ErrErased) {
		t.Errorf("the second copy ended in %v", err)
	}
	s.run("ebb get u/later").prints("kept\n")
	if err := errors.Join(send("t/1/"), send("t/")); err != nil {
		t.Errorf("a span delete within or across erased keys ended in %v", err)
	}
}

// Listings of many ranges take other paths than those of a few, above all past ranges that have nothing for them.
func TestListingsOfManyRangesNameTheErasedSpans(t *testing.T) {
	t.Parallel()
	var splits [][]byte
	for i := range 100 {
		splits = append(splits, fmt.Appendf(nil, "t/%02d/", i))
	}
	s, cluster := startWithRoot(t, t.TempDir(), devcluster.Options{SplitKeys: splits})
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	s.run("ebb put t/70/a 1")
	ctx, all := t.Context(), []client.Span{client.All()}
	good, err := db.Now(ctx)
	if err != nil {
		t.Fatal(err)
	}
	s.run("ebb txn --tag bad put t/70/a 2 put t/90/a 2; ebb erase --prefix t/70/ --reason r --yes --timeout 1m")
	plan := client.RewindPlan{Spans: all, To: good, Filter: client.Filter{Tags: []string{"bad"}}}
	for _, opts := range []client.ScanOptions{{}, {Limit: 1}, {Reverse: true}, {At: good}, {Where: "value == 2"}, {Unordered: true}} {
		namesErased(t, db.Scan(ctx, all, opts))
	}
	namesErased(t, db.Diff(ctx, all, client.DiffOptions{From: good}))
	namesErased(t, db.Diff(ctx, all, client.DiffOptions{From: good, Unordered: true}))
	namesErased(t, db.Transactions(ctx, all, client.TransactionQuery{From: good}))
	namesErased(t, db.PlanChanges(ctx, plan, client.AsOfNow, client.ChangeOptions{}))
	s.run("ebb rewind --all --only-tag bad --no-counters --yes")
	namesErased(t, db.RewindChanges(ctx, 1, client.ChangeOptions{}))
}

func namesErased[T any](t *testing.T, l *client.Listing[T]) {
	t.Helper()
	if _, err := l.Collect(); err != nil || len(l.Erased()) != 1 {
		t.Errorf("the listing ended in %v, and names %v as erased", err, l.Erased())
	}
}

// Once the later write has been purged, nothing shows that the preview kept the bad transaction for it.
func TestAPreviewIsNotAppliedAfterAPurgeOfItsKeys(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a good; ebb pin add kept; ebb txn --tag bad put a bad put t/1/z 1; ebb put t/1/z 2; ebb put b bad --tag bad")
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	id := previewOfBad(s)
	s.run("ebb settings --retention 2s --yes")
	s.eventually("ebb erasures --json | grep -q purged_at")
	s.exits(2, "ebb rewind --apply %s --max-changed 0 --yes", id).says("preview it again")
	s.run("ebb get a").prints("bad\n")
	s.run("ebb rewind --apply %s --max-changed 0 --yes", previewOfBad(s))
}

func previewOfBad(s *shell) string {
	return strings.TrimSpace(s.run(`ebb rewind --all --only-tag bad --no-counters --dry-run --json | sed 's/.*"preview":"\([^"]*\)".*/\1/'`).stdout)
}

// A share that is not mounted looks like an empty folder, and takes any file.
func TestAnErasureWaitsForBackupsThatAreNotMounted(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{})
	s.run("ebb put t/1/name Ada; ebb backup run $ROOT/b; mv $ROOT/b $ROOT/away")
	s.eventually("ebb erase --prefix t/1/ --reason r --yes --timeout 2s || true; ebb erasures | grep -q -e 'backup forget' -e 'retention window'")
	if r := s.run("ebb erasures").says("hiding", "backup forget"); strings.Contains(r.stdout, "1970-") {
		t.Errorf("the list shows:\n%s", r.stdout)
	}
	s.run("mv -T $ROOT/away $ROOT/b; ebb erase --prefix t/1/ --reason r --yes --timeout 1m")
	restored, _ := startWithRoot(t, root, devcluster.Options{Unformed: true})
	restored.run("ebb init --restore $ROOT/b")
	restored.exits(8, "ebb get t/1/name")
}

func TestABackupLeavesAShareThatIsNotMountedUnclaimed(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put t/1/name Ada; ebb backup run $ROOT/b; mv $ROOT/b $ROOT/away")
	s.run("! ebb backup run $ROOT/b && test ! -e $ROOT/b").says("not be mounted", "backup forget")

	// Replacing a link takes the share away, or brings it back, in one step.
	point := func(folder string) { s.run("ln -s %s $ROOT/link; mv -T $ROOT/link $ROOT/b", folder) }
	point("away")
	s.run("mkdir $ROOT/bare; ebb backup start $ROOT/b --every 1s")
	point("bare")
	s.eventually("ebb backup | grep -q 'not be mounted'")
	s.eventually("ebb erase --prefix t/1/ --reason r --yes --timeout 2s || true; ebb erasures | grep -q 'backup forget'")
	point("away")
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m; ebb backup run $ROOT/b; ebb backup stop $ROOT/b; ebb backup verify $ROOT/b")
	restored, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	restored.run("ebb init --restore $ROOT/b")
	restored.exits(8, "ebb get t/1/name")

	s.run("ebb backup run $ROOT/c; mv $ROOT/c $ROOT/gone; ebb backup forget $ROOT/c; ebb backup run $ROOT/c")
}
