//go:build integration

package upgrade

import (
	"encoding/json"
	"html"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
)

const accept = "--accept-old-history"

// eraseNothing records the erasure of a cart that is empty by then, and returns a time at which it was not.
// Release 0.2.0 stores nothing that ties the record to the span delete.
func (p program) eraseNothing(tenant string) (before string) {
	p.run("put", "cart/"+tenant, "full")
	before = p.run("now")
	p.run("del", "cart/"+tenant, "--tag", "bad")
	p.run("txn", "--tag", "erasure", "put", "record/"+tenant, "erased", "del-prefix", "cart/"+tenant)
	return before
}

func TestRepairsOfOldHistoryNeedConsent(t *testing.T) {
	s := startRelease(t, release2, nodes)
	before := s.old.eraseNothing("old")
	s.upgrade()
	ebb := s.next
	ebb.awaitHealth(newest)
	ebb.run("settings", "--no-counters")
	ebb.wantRefusal("rewind", "--prefix", "cart/", "--only-tag", "bad")

	// The undo of the first of these would put the record back beside the cart that the second has revived.
	if preview := ebb.run("rewind", "--prefix", "record/", "--to", before, "--dry-run", "--json"); !strings.Contains(preview, "reaches_old_history") {
		t.Errorf("the plain preview does not warn: %s", preview)
	}
	between := ebb.run("now")
	first := ebb.commit("rewind", "--prefix", "record/", "--to", before)
	ebb.commit("rewind", "--prefix", "cart/", "--to", before)
	ebb.wantRefusal("undo", first)
	ebb.wantFailure("", "get", "record/old")

	// This rewind stays within new history, but switches the old transaction all the same.
	again := ebb.commit("rewind", "--prefix", "record/", "--to", between)
	ebb.wantRefusal("undo", again)
	ebb.commit("undo", again, accept)
	ebb.wantFailure("", "get", "record/old")

	if preview := ebb.run("rewind", "--key", "record/new", "--to", ebb.eraseNothing("new"), "--dry-run", "--json"); strings.Contains(preview, "reaches_old_history") {
		t.Errorf("a plain preview of new history warns: %s", preview)
	}
}

// wantRefusal wants a rewind or an undo to be refused for its old history, however it is started.
func (p program) wantRefusal(args ...string) {
	p.Helper()
	for _, how := range [][]string{{"--dry-run"}, {"--yes"}, {"--yes", "--no-preview"}, {"--yes", "--no-preview", "--dependents", "cut"}} {
		p.wantFailure(accept, append(args, how...)...)
	}
}

// Release 0.3.0 did not record when the cluster reached its version, and a change of the settings overwrites the only trace.
func TestOldHistoryIsFoundAfterTwoUpgrades(t *testing.T) {
	s := startRelease(t, release2, nodes)
	s.old.eraseNothing("old")
	last := s.next
	s.next.path = release3.path(t, "ebb")
	s.upgrade()
	s.next.awaitHealth(3)
	s.next.run("retention", "48h")
	s.next = last
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--no-counters")
	s.next.wantRefusal("rewind", "--prefix", "cart/", "--only-tag", "bad")
}

func TestClusterThatBeganWithRelease3HasNoOldHistory(t *testing.T) {
	s := startRelease(t, release3, nodes)
	s.old.run("put", "k", "good")
	s.old.run("put", "k", "bad", "--tag", "bad")
	s.old.run("retention", "48h")
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--no-counters")
	s.next.commit("rewind", "--key", "k", "--only-tag", "bad")
	s.next.want("good", "get", "k")
}

func TestConsoleAndHTTPTakeConsent(t *testing.T) {
	s := startRelease(t, release2, nodes)
	for _, key := range []string{"console", "http"} {
		s.old.run("put", key, "good")
		s.old.run("put", key, "bad", "--tag", "bad")
	}
	s.upgrade()
	s.next.awaitHealth(newest)
	s.next.run("settings", "--no-counters")
	node := "http://" + s.Endpoints()[0]
	fetch := func(method, path, kind, content string) string {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), method, node+path, strings.NewReader(content))
		check(t, err)
		req.Header.Set("Content-Type", kind)
		resp, err := http.DefaultClient.Do(req)
		check(t, err)
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		check(t, err)
		return string(body)
	}

	page := fetch("GET", "/console/rewind?key=console&tag=bad", "", "")
	offer := regexp.MustCompile(`href="([^"]*acceptold=1[^"]*)"`).FindStringSubmatch(page)
	if offer == nil || !strings.Contains(page, "would be refused") || strings.Contains(page, "card confirm") {
		t.Fatalf("the preview is not refused with an offer:\n%s", page)
	}
	_, confirm, _ := strings.Cut(fetch("GET", html.UnescapeString(offer[1]), "", ""), "card confirm")
	form := url.Values{"reason": {"a test"}, "confirm": {"console"}}
	for _, field := range regexp.MustCompile(`type="hidden" name="([^"]*)" value="([^"]*)"`).FindAllStringSubmatch(confirm, -1) {
		form.Add(field[1], html.UnescapeString(field[2]))
	}
	t.Log(fetch("POST", "/console/rewinds", "application/x-www-form-urlencoded", form.Encode()))
	s.next.run("rewinds", "1", "--wait")
	s.next.want("good", "get", "console")

	post := func(plan map[string]any) string {
		body, err := json.Marshal(plan)
		check(t, err)
		return fetch("POST", "/v1/rewinds", "application/json", string(body))
	}
	plan := map[string]any{"spans": []any{map[string]string{"key": "http"}}, "only_tags": []string{"bad"}}
	if answer := post(plan); !strings.Contains(answer, accept) {
		t.Fatalf("the rewind is not refused: %s", answer)
	}
	plan["accept_old_history"] = true
	t.Log(post(plan))
	s.next.run("rewinds", "2", "--wait")
	s.next.want("good", "get", "http")
}

// Each undo switches the old transaction again, though its own time is after the upgrade.
func TestEveryUndoInAChainFromRelease2NeedsConsent(t *testing.T) {
	s := startRelease(t, release2, nodes)
	s.old.run("txn", "put", "a/invoice", "good", "add", "k/owed", "50")
	s.old.run("txn", "--tag", "bad", "put", "a/invoice", "bad", "add", "k/owed", "-20")
	id := s.old.commit("undo", s.old.commit("rewind", "--all", "--only-tag", "bad"))
	s.upgrade()
	ebb := s.next
	ebb.awaitHealth(newest)
	ebb.run("settings", "--no-counters")
	for _, want := range [][2]string{{"good", "57"}, {"bad", "44"}, {"good", "71"}} {
		ebb.run("add", "k/owed", "7")
		ebb.wantRefusal("undo", id)
		id = ebb.commit("undo", id, accept)
		ebb.want(want[0], "get", "a/invoice")
		ebb.want(want[1], "get", "k/owed")
	}

	// New damage to the same keys needs none.
	before := ebb.run("now")
	ebb.run("put", "a/invoice", "worse", "--tag", "worse")
	ebb.commit("undo", ebb.commit("undo", ebb.commit("rewind", "--all", "--to", before, "--only-tag", "worse", "--no-counters")))
	ebb.want("good", "get", "a/invoice")
}
