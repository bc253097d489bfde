//go:build integration

package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

const addOne = `{"then":[{"add":"account/ada","amount":"1"},{"add":"invoice/total","amount":"1"}]}`

// eachOperation calls do with a request for every operation that the document lists.
func eachOperation(do func(method, path string)) {
	for path, item := range document.Paths {
		for method, listed := range map[string]bool{"GET": item.Get != nil, "POST": item.Post != nil, "DELETE": item.Delete != nil} {
			if listed {
				do(method, strings.ReplaceAll(path, "{id}", "1"))
			}
		}
	}
}

func TestPageOfAnotherOriginIsRefusedWithoutLogins(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	for _, headers := range [][]string{
		{"Origin: http://site.example"},
		{"Origin: null"},
		{"Sec-Fetch-Site: cross-site"},
		{"Sec-Fetch-Site: same-site"},
		{"Host: site.example", "Origin: http://site.example", "Sec-Fetch-Site: same-origin"}, // its name now points at the node
	} {
		eachOperation(func(method, path string) {
			a.want(a.do(method, path, addOne, headers...), http.StatusForbidden, `"code":"denied"`)
		})
	}
	if r := a.do("OPTIONS", "/v1/txn", "", "Origin: http://site.example"); r.StatusCode < 400 || r.Header.Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("a preflight got %d %v", r.StatusCode, r.Header)
	}
	a.want(a.do("GET", "/v1/count?all=true", "", "Sec-Fetch-Site: none"), http.StatusOK, `"count":0`)
	a.want(a.do("GET", "/v1/openapi.json", ""), http.StatusOK, `"openapi": "3.1.0"`, `"/v1/txn"`)
}

func TestUsersHaveTheirOwnRightsAndKeys(t *testing.T) {
	t.Parallel()
	a := start(t, true, devcluster.Options{Nodes: 3})
	login := func(name string, rights ...client.Right) string {
		token := client.NewToken()
		check(t, a.db.AddUser(t.Context(), client.User{Name: name, Grants: []client.Grant{
			{Prefix: []byte("account/"), Rights: rights}, {Prefix: []byte("invoice/"), Rights: rights},
		}}, token))
		return "Authorization: Bearer " + token
	}
	ann, bob := login("ann", client.CanRead, client.CanWrite), login("bob", client.CanRead, client.CanWrite)
	eachOperation(func(method, path string) {
		a.want(a.do(method, path, "", "Authorization:"), http.StatusUnauthorized, `"code":"unauthenticated"`)
	})

	a.want(a.do("POST", "/v1/txn", addOne, ann, "Idempotency-Key: k"), http.StatusOK, `"value":"1"`)
	a.want(a.do("POST", "/v1/txn", addOne, bob, "Idempotency-Key: k"), http.StatusOK, `"value":"2"`)
	first := a.want(a.do("POST", "/v1/txn", addOne, ann, "Idempotency-Key: k"), http.StatusOK, `"value":"1"`, `"replayed":true`)
	a.want(a.do("GET", "/v1/get?key=account/ada", "", ann), http.StatusOK, `"user":"bob"`)

	const exists = `{"if":[{"exists":"account/ada"}]}`
	for user, replayed := range map[string]bool{ann: true, login("eve", client.CanRead): false} { // a reader stores nothing
		a.want(a.do("POST", "/v1/txn", exists, user, "Idempotency-Key: check"), http.StatusOK)
		if r := a.want(a.do("POST", "/v1/txn", exists, user, "Idempotency-Key: check"), http.StatusOK); strings.Contains(r.body, "replayed") != replayed {
			t.Errorf("a second check got %s", r.body)
		}
	}

	past := decode[struct{ At string }](t, first).At
	for _, denied := range [][3]string{
		{"GET", "/v1/get?key=secret", ""},
		{"GET", "/v1/get?key=account/ada&as_of=" + past, ""},
		{"GET", "/v1/scan?all=true", ""},
		{"GET", "/v1/history?key=account/ada", ""},
		{"POST", "/v1/txn", `{"then":[{"delete":"secret"}]}`},
		{"POST", "/v1/rewinds", `{"spans":[{"prefix":"account/"}],"to":"` + past + `"}`},
		{"POST", "/v1/freezes", `{"name":"f","spans":[{"prefix":"account/"}]}`},
	} {
		a.want(a.do(denied[0], denied[1], denied[2], bob), http.StatusForbidden, `"code":"denied"`, `"outcome":"not_applied"`)
	}

	// Ann may not read the past, and yet another node goes on with her scan as of its time.
	head := decode[page](t, a.want(a.do("GET", "/v1/scan?prefix=account/&prefix=invoice/&limit=1", "", ann), http.StatusOK))
	a.want(a.do("POST", "/v1/txn", addOne, ann), http.StatusOK)
	rest := "/v1/scan?prefix=account/&prefix=invoice/&cursor=" + head.Cursor
	a.want(a.do("GET", rest, "", ann), http.StatusOK, `"value":"2"`, `"complete":true`)
	a.want(a.do("GET", rest, "", bob), http.StatusForbidden)
	for range a.Endpoints() { // only the cursor opens that time, and not a node that has served it
		a.want(a.do("GET", "/v1/get?key=account/ada&as_of="+head.AsOf, "", ann), http.StatusForbidden)
	}

	check(t, a.db.DropUser(t.Context(), "ann"))
	a.want(a.do("GET", "/v1/get?key=account/ada", "", ann), http.StatusUnauthorized)
	a.scheme = "http://"
	a.want(a.do("GET", "/v1/get?key=account/ada", "", bob), http.StatusUnauthorized)
}
