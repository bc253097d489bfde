//go:build integration

package httpapi_test

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestNamedFeedResumesWhereItsConsumerSaved(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 3})
	a.want(a.do("POST", "/v1/feeds", `{"name":"w","spans":[{"all":true}]}`), http.StatusOK)
	add := func() string {
		return decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	}
	first, second := add(), add()
	rewind := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/rewinds", `{"spans":[{"all":true}],"to":"`+first+`"}`), http.StatusOK)).At
	changes := func() (times string, cursors []string) {
		for line := range strings.Lines(a.want(a.do("GET", "/v1/feed?name=w&until="+rewind, ""), http.StatusOK, `{"type":"resolved","at":"`+rewind).body) {
			if member(line, "writes.1") != "" {
				times, cursors = times+strings.Trim(member(line, "at"), `"`), append(cursors, member(line, "cursor"))
			}
		}
		return times, cursors
	}
	times, cursors := changes()
	if times != first+second+rewind {
		t.Fatalf("the feed has changes at %s", times)
	}

	old := a.want(a.do("POST", "/v1/feeds/open", `{"name":"w"}`), http.StatusOK).body
	opened := a.want(a.do("POST", "/v1/feeds/open", `{"name":"w"}`), http.StatusOK).body
	a.want(a.do("POST", "/v1/feeds/save", strings.Replace(old, member(old, "cursor"), cursors[2], 1)), http.StatusConflict)
	a.want(a.do("POST", "/v1/feeds/save", strings.Replace(opened, member(opened, "cursor"), cursors[0], 1)), http.StatusOK)
	if times, _ = changes(); times != second+rewind {
		t.Errorf("after the save, the feed has changes at %s", times)
	}
	a.want(a.do("GET", "/v1/feeds", ""), http.StatusOK, cursors[0])
	a.want(a.do("GET", "/v1/feed?name=w&prefix=a", ""), http.StatusBadRequest)
	a.want(a.do("DELETE", "/v1/feeds?name=w", ""), http.StatusOK)
	a.want(a.do("GET", "/v1/feed?name=w", ""), http.StatusNotFound)
}

func TestFeedThatFailsCannotPassForWhole(t *testing.T) {
	t.Parallel()
	a, token := start(t, true, devcluster.Options{Nodes: 1}), client.NewToken()
	check(t, a.db.AddUser(t.Context(), client.User{Name: "ann", Grants: []client.Grant{{Rights: []client.Right{client.CanRead, client.CanReadHistory}}}}, token))
	feed, err := a.open(0, "GET", "/v1/feed?all=true", nil, "Authorization: Bearer "+token)
	check(t, err)
	defer feed.Body.Close()
	a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)
	lines := bufio.NewReader(feed.Body)
	for line := ""; member(line, "type") != `"transaction"`; {
		line, err = lines.ReadString('\n')
		check(t, err)
	}
	check(t, a.db.DropUser(t.Context(), "ann"))
	if rest, err := io.ReadAll(lines); err == nil || !strings.Contains(string(rest), `{"error":{"code":"unauthenticated"`) {
		t.Errorf("the feed ended with %q, %v", rest, err)
	}
}

func TestFeedFromItsEndRepeatsTheWatermark(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	at := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	end := a.want(a.do("GET", "/v1/feed?all=true&from="+at+"&until="+at, ""), http.StatusOK, `"resolved"`)
	a.want(a.do("GET", "/v1/feed?all=true&until="+at+"&cursor="+decode[page](t, end).Cursor, ""), http.StatusOK, end.body)
}

func TestLargeTransactionIsOneLineOfTheFeed(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	from := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	var puts []client.Write
	for key := range byte(3) {
		puts = append(puts, client.Put([]byte{'p', '0' + key}, []byte(strings.Repeat("v", 1<<20))))
	}
	_, err := a.db.Txn(t.Context(), client.Txn{Then: puts})
	check(t, err)
	until := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	transactions := func(start string) []string {
		lines := slices.Collect(strings.Lines(a.want(a.do("GET", "/v1/feed?prefix=p&until="+until+start, ""), http.StatusOK).body))
		return slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, `{"type":"resolved"`) })
	}
	lines := transactions("&from=" + from)
	if len(lines) != 1 || strings.Count(lines[0], `"key":"p`) != 3 || member(lines[0], "more") != "" {
		t.Fatalf("the feed has %.200q", lines)
	}
	if rest := transactions("&cursor=" + strings.Trim(member(lines[0], "cursor"), `"`)); len(rest) > 0 {
		t.Errorf("after its cursor come %.200q", rest)
	}
}
