//go:build integration

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// These are about history at the edge of the retention window.

func (s *shell) awaitExpiry(at string) {
	s.eventually(fmt.Sprintf("ebb get unpinned --as-of %s && exit 1 || test $? = 4", at))
}

func TestRewindByTagFindsPinnedDamage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("seq 100 | sed 's,^,prefix many/,; s,$,/,' >spans; ebb pin add one --prefix a/; ebb pin add two --prefix b/; ebb pin add many --spans-from spans")
	s.run("for k in a/1 b/1 many/7/1; do ebb put $k bad --tag bad; done")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("for k in a/2 many/7/2; do ebb put $k bad --tag bad; done")
	s.run("ebb rewind --prefix a/ --prefix b/ --no-counters --only-tag bad --yes --json").has("transactions_undone", "3")
	s.run("ebb rewind --spans-from spans --no-counters --only-tag bad --yes --json").has("transactions_undone", "2")
}

func TestActivityBesideAPinCountsEarlierWrites(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "b", "c", "d", "e", "f", "g", "h", "i", "j")
	s.run("ebb pin add old --range b..j")
	pinned := s.now()
	s.run("ebb retention 8s --yes")
	s.awaitExpiry(pinned)
	time.Sleep(3 * time.Second) // so that the pin is well before the window
	// It depends on which range refuses first. A slow round shows nothing: its write may leave the window, or the count be given up.
	for round, judged, deadline := 0, 0, time.Now().Add(2*time.Minute); judged < 10; round++ {
		began := time.Now()
		chart := s.run("{ ebb put z 1 --tag deploy%d; from=$(ebb now); ebb put z 2 --tag deploy%[1]d; } >&2; ebb activity --range b..j --key z --from $from --json", round)
		took := time.Since(began)
		if slow := took > 6*time.Second || took > 2*time.Second && chart.field("tags.0.earlier") == "<nil>"; !slow || began.After(deadline) {
			chart.has("tags.0.earlier", "1")
			judged++
		}
	}
}

func openClient(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestHistoryIsWholeThoughTheWindowPasses(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	c, key := openClient(t, cluster), []byte("k")
	const versions = 12
	for range versions {
		if _, err := c.Put(t.Context(), key, make([]byte, 500_000)); err != nil {
			t.Fatal(err)
		}
	}
	listed, after := 0, s.now()
	for _, err := range c.History(t.Context(), key, client.HistoryOptions{}).All() {
		if err != nil {
			t.Fatal(err)
		}
		if listed++; listed == 1 {
			s.run("ebb retention 1s --yes")
			s.awaitExpiry(after)
		}
	}
	if listed != versions {
		t.Errorf("the history ended after %d of %d versions", listed, versions)
	}
}

func TestTokenNamesAPlanWhoseTimeWasFound(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	c := openClient(t, cluster)
	plan := client.RewindPlan{Spans: []client.Span{client.All()}, OnlyTag: "bad", Token: "once"}
	again := func(when string) {
		if r, err := c.Rewind(t.Context(), plan); err != nil || r.ID != 1 {
			t.Fatalf("%s: rewind %d, %v", when, r.ID, err)
		}
	}
	s.run("ebb put k 1 --tag bad")
	again("at first")
	first := s.now()
	s.run("ebb retention 4s --yes")
	s.awaitExpiry(first)
	again("once the writes have expired")
	s.run("ebb put k 2 --tag bad")
	again("after a later write")
	plan.OnlyTag = "other"
	s.run("ebb put k 3 --tag other")
	if _, err := c.Rewind(t.Context(), plan); !errors.Is(err, client.ErrConflict) {
		t.Errorf("another plan with the token: %v", err)
	}
}

func TestDevAsksBeforeItShortensTheRetention(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.onTerminal("ebb dev --nodes 1 --port %d", freePort(t)).answer("ready:", "\x03").exits(0)
	s.exits(2, "timeout 20 ebb dev --retention 1s </dev/null").says("for good", "--yes")
	s.onTerminal("ebb dev --retention 1h").answer("Retention is 24h", "y\n").answer("ready:", "\x03").exits(0)
}

// freePort returns one that stays free: neither the kernel nor a test's cluster chooses one so low.
func freePort(t *testing.T) int {
	for range 100 {
		port := 7200 + rand.IntN(400)
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil && l.Close() == nil {
			return port
		}
	}
	t.Fatal("no port is free")
	return 0
}

// The damage cannot be repaired any more, but the version in force at the window's edge shows that it is there.
func TestDamageBeforeTheWindowIsMentioned(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("for k in a/old b/replaced c/old; do ebb put $k bad --tag bad; done; ebb put b/replaced good; ebb put b/other good --tag good")
	s.run("ebb pin add late --prefix c/ --at now")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("ebb retention 1h")
	to := s.now()
	s.run("for k in a/old a/new b/new c/new; do ebb put $k worse --tag bad; done")
	for _, how := range []string{"", "--to " + to, "--where true"} {
		s.run("ebb rewind --all --only-tag bad --no-counters --dry-run %s", how).says("at least 2 keys held a write that the filter chooses from before the history kept")
		if said := s.run("ebb rewind --prefix b/ --no-counters --only-tag bad --dry-run --json %s", how).stdout; strings.Contains(said, `"earlier_`) {
			t.Errorf("keys that hold no old damage are warned of: %s", said)
		}
	}
	s.run("ebb rewind --prefix c/ --no-counters --only-tag bad --yes --no-preview").says("at least 1 key held")
	s.run("ebb rewind --prefix a/ --only-tag bad --no-counters --yes --json").has("transactions_undone", "2").says("earlier_writes")
	s.run("ebb get a/old").prints("bad\n")
}

func TestRewindThatFindsNothingNamesOlderDamage(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add held --prefix a/; ebb put a/old bad --tag bad; ebb put b/old bad --tag bad")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("ebb retention 1h")
	s.exits(3, "ebb rewind --all --no-counters --only-tag bad --yes").says("which pins hold", "a/", "at least 1 key held")
}

func TestOldDamageBeneathARewindOrAnAddIsMentioned(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	bury := func(prefix string) {
		s.run("ebb put %s/restored/old slip; ebb rewind --prefix %[1]s/restored/ --to %s --yes; ebb add %[1]s/added/old 1", prefix, s.now())
	}
	s.run("for k in {before,inside}/{restored,added}/old; do ebb put $k 9000 --tag bad; done")
	s.run("ebb put repaired/old 1; ebb add repaired/old 9000 --tag bad; ebb rewind --prefix repaired/ --no-counters --only-tag bad --yes; ebb put repaired/old 2")
	bury("before")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("ebb retention 1h")
	bury("inside")
	s.run("for k in {before,inside}/{restored,added}/new repaired/new; do ebb put $k bad --tag bad; done")
	for _, how := range []string{"restored", "added"} {
		s.run("ebb rewind --prefix inside/%s/ --no-counters --only-tag bad --dry-run", how).says("at least 1 key held a write that the filter chooses")
		// The write is found for as long as the range has it, and then the key is one that cannot be checked.
		s.run("ebb rewind --prefix before/%s/ --no-counters --only-tag bad --dry-run --json", how).says(`"earlier_`, "1 key held")
	}
	if said := s.run("ebb rewind --prefix repaired/ --no-counters --only-tag bad --dry-run --json").stdout; strings.Contains(said, `"earlier_`) {
		t.Errorf("a key that has been put since is warned of: %s", said)
	}
}

func TestWarningsOfATagPastTheWindowAgree(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put old bad --tag first")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("ebb retention 1h; ebb put new bad --tag second")
	s.run("ebb rewind --all --no-counters --only-tag first --only-tag second --dry-run").says("at least 1 key held", `no write tagged "first" after the time to go back to`)
}

func TestWiderSpansNameThePinnedDamageThatStays(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add held --prefix a/; ebb put a/old bad --tag bad")
	after := s.now()
	s.run("ebb retention 3s --yes")
	s.awaitExpiry(after)
	s.run("ebb retention 1h; ebb put a/new bad --tag bad")
	s.run("ebb rewind --all --no-counters --only-tag bad --dry-run").says("1 write that the filter chooses came earlier in", "a/")
	s.run("ebb rewind --prefix a/ --no-counters --only-tag bad --yes; ebb put b/new bad --tag bad")
	if said := s.run("ebb rewind --all --no-counters --only-tag bad --dry-run --json").stdout; strings.Contains(said, "earlier_writes") {
		t.Errorf("damage that has been repaired is named: %s", said)
	}
}

func TestSpanDeleteActsInOrderOrIsRefused(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put n/a 100")
	for _, steps := range []string{"del-prefix n/ add n/a 5", "add n/a 5 del-prefix n/", "put n/a 5 del-prefix n/", "if-absent n/a put x 1 else put n/b 1 del-prefix n/"} {
		s.exits(2, "ebb txn %s", steps).says("twice")
	}
	s.run("ebb txn put o 1 del n/c del-prefix n/ put n/b 2")
	s.run("ebb scan --all").prints("n/b\t2\no\t1\n")
}
