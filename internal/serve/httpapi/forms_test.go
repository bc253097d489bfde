//go:build integration

package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// rewindForm returns the console's request to rewind a/ to a timestamp.
func (a *api) rewindForm(query, to string) *http.Request {
	return a.form("/console/rewinds"+query, "prefix=a/&nonce=1&reason=late&confirm=a/&at="+to)
}

// form returns a request as a browser makes it.
func (a *api) form(address, fields string) *http.Request {
	r, err := http.NewRequestWithContext(a.t.Context(), http.MethodPost, "http://"+a.Endpoints()[0]+address, strings.NewReader(fields))
	check(a.t, err)
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	r.Header.Set("Origin", "http://"+r.Host)
	return r
}

// deliver sends a form once, and returns its answer's status and where that leads.
func (a *api) deliver(form *http.Request) (status int, location string) {
	answer, err := http.DefaultTransport.RoundTrip(form)
	check(a.t, err)
	check(a.t, answer.Body.Close())
	return answer.StatusCode, answer.Header.Get("Location")
}

// A proxy takes the answer, but nobody is left to act on it.
func TestConsoleFormThatAProxyHeldChangesNothing(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"good"}]}`), http.StatusOK)).At
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"paid"}]}`), http.StatusOK)
	at, err := strconv.ParseInt(good, 10, 64)
	check(t, err)
	send := func(via func(*http.Request) (*http.Response, error), query string) {
		answer, err := via(a.rewindForm(query, good))
		check(t, err)
		check(t, answer.Body.Close())
	}
	stale := fmt.Sprint("?&sent=", at-(25*time.Second).Microseconds())
	send(http.DefaultTransport.RoundTrip, "")
	send(http.DefaultTransport.RoundTrip, stale)
	a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK, `"items":[]`)

	send(http.DefaultClient.Do, stale) // as a browser does
	a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK, `"reason":"late"`)
}

func TestConsoleFormStartsNoRewindThatAListingLacked(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"good"}]}`), http.StatusOK)).At
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"paid"}]}`), http.StatusOK)
	var query string
	for range 3 { // whichever of the browser's copies the proxy holds
		answer, err := http.DefaultTransport.RoundTrip(a.rewindForm("?"+query, good))
		check(t, err)
		check(t, answer.Body.Close())
		_, query, _ = strings.Cut(answer.Header.Get("Location"), "?")
		a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK, `"items":[]`)
	}
	answer, err := http.DefaultClient.Do(a.rewindForm("?"+query, good))
	check(t, err)
	check(t, answer.Body.Close())
	a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK, `"reason":"late"`)
}

func TestConsoleFormWithAVoidTicketIsCheckedAgain(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"good"}]}`), http.StatusOK)).At
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"paid"}]}`), http.StatusOK)
	a.want(a.do("POST", "/v1/rewinds", `{"spans":[{"prefix":"a/"}],"to":"`+good+`"}`), http.StatusOK)
	address, fields := "/console/rewinds", "undo=1&nonce=1&reason=stale&confirm=undo+1&previewed="+good
	for !strings.Contains(address, "&ticket=") {
		var status int
		if status, address = a.deliver(a.form(address, fields)); status != http.StatusTemporaryRedirect {
			t.Fatalf("a form without a ticket got %d", status)
		}
	}
	a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK) // which voids the ticket
	a.want(a.do("POST", "/v1/rewinds", `{"undo":1}`), http.StatusOK)

	answer, err := http.DefaultClient.Do(a.form(address, fields))
	check(t, err)
	check(t, answer.Body.Close())
	if page := answer.Request.URL.Path; page != "/console/rewinds/2" {
		t.Errorf("the form led to %s, and not to the undo that overtook it", page)
	}
}

func TestConsoleFormsThatBothHoldTicketsStartOneJob(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"good"}]}`), http.StatusOK)).At
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"bad"}]}`), http.StatusOK)
	fields := "prefix=a/&reason=race&confirm=a/&at=" + good
	addresses := []string{"/console/rewinds", "/console/rewinds"}
	for i := range addresses { // without the preview's time it lists no jobs, as if both listings had come before both tickets
		for !strings.Contains(addresses[i], "&ticket=") {
			var status int
			if status, addresses[i] = a.deliver(a.form(addresses[i], fields+"&nonce=0")); status != http.StatusTemporaryRedirect {
				t.Fatalf("a form without a ticket got %d", status)
			}
		}
	}
	for i, address := range addresses {
		// The job's page is not fetched, since it could void the other ticket.
		if _, page := a.deliver(a.form(address, fmt.Sprint(fields, "&previewed=", good, "&nonce=", i))); !strings.HasPrefix(page, "/console/rewinds/1?") {
			t.Errorf("a form led to %s", page)
		}
	}
}

func TestConsoleFormChangesNoFreezeAfterAListingWithoutIt(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	for _, form := range []struct{ address, fields, before, after string }{
		{"/console/freezes", "name=late&prefix=a/&everyone=1&for=1h", `"items":[]`, `"late"`},
		{"/console/freezes/release", "name=late", `"late"`, `"items":[]`},
	} {
		address := form.address
		for range 4 { // whichever of the browser's copies the proxy holds
			var status int
			if status, address = a.deliver(a.form(address, form.fields)); status != http.StatusTemporaryRedirect {
				t.Fatalf("%s got %d after a listing", form.address, status)
			}
			a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, form.before)
		}
		answer, err := http.DefaultClient.Do(a.form(address, form.fields)) // as a browser does
		check(t, err)
		check(t, answer.Body.Close())
		a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, form.after)
	}
}

// To check such a user's rights, the front door lists the freezes. That must not void the form's own ticket.
func TestUserWithRightsOverSomeKeysReleasesAFreezeByForm(t *testing.T) {
	t.Parallel()
	a, token, own := start(t, true, devcluster.Options{Nodes: 1}), client.NewToken(), client.Prefix([]byte("a/"))
	check(t, a.db.AddUser(t.Context(), client.User{Name: "support", Grants: []client.Grant{{Prefix: own.Start, Rights: []client.Right{client.CanRewind}}}}, token))
	_, err := a.db.Freeze(t.Context(), "incident", []client.Span{own}, client.Filter{}, time.Hour)
	check(t, err)
	form := a.form("/console/freezes/release", "name=incident")
	form.URL.Scheme = "https"
	form.Header.Set("Origin", "https://"+form.Host)
	form.SetBasicAuth("support", token)
	answer, err := a.http.Do(form)
	check(t, err)
	check(t, answer.Body.Close())
	a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"items":[]`)
}

func TestConsoleReleasesOnlyTheFreezeThatItShowed(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	visit := func(method, path string) string {
		r, err := http.NewRequestWithContext(t.Context(), method, "http://"+a.Endpoints()[0]+"/console/"+path, nil)
		check(t, err)
		answer, err := http.DefaultClient.Do(r)
		check(t, err)
		defer answer.Body.Close()
		page, err := io.ReadAll(answer.Body)
		check(t, err)
		return string(page)
	}
	const freeze = `{"name":"incident","spans":[{"prefix":"a/"}]}`
	a.want(a.do("POST", "/v1/freezes", freeze), http.StatusOK)
	_, form, _ := strings.Cut(visit("GET", "freezes"), "freezes/release")
	fields := url.Values{}
	for _, field := range regexp.MustCompile(`name="([^"]*)" value="([^"]*)"`).FindAllStringSubmatch(form, -1) {
		fields.Add(field[1], field[2])
	}
	visit("POST", "freezes/release?"+fields.Encode())
	a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"items":[]`)
	a.want(a.do("POST", "/v1/freezes", freeze), http.StatusOK)
	visit("POST", "freezes/release?"+fields.Encode())
	a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"incident"`)
}
