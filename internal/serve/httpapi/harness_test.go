//go:build integration

package httpapi_test

import (
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

// api is a cluster of real processes, and a caller that takes its nodes in turn.
type api struct {
	*devcluster.Cluster
	t             *testing.T
	http          *http.Client
	scheme, token string
	db            *client.Client
	sent          int
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, secure bool, options devcluster.Options) *api {
	a := &api{t: t, scheme: "http://"}
	options.SplitKeys = [][]byte{[]byte("c"), []byte("i"), []byte("p")}
	if secure {
		devtest.Secure(t, &options)
		a.scheme, a.token = "https://", options.Admin.Token
	}
	a.Cluster, a.http = devtest.Start(t, options), &http.Client{Transport: &http.Transport{TLSClientConfig: options.Admin.TLS}}
	var err error
	a.db, err = client.Open(client.Options{Endpoints: a.Endpoints(), TLS: options.Admin.TLS, Token: a.token})
	check(t, err)
	t.Cleanup(func() { a.http.CloseIdleConnections(); _ = a.db.Close() })
	for i := range a.Endpoints() {
		check(t, a.AwaitReady(t.Context(), i))
	}
	return a
}

type response struct {
	*http.Response
	body string
}

// open sends a request. Each header is "Name: value".
func (a *api) open(node int, method, path string, body io.Reader, headers ...string) (*http.Response, error) {
	r, err := http.NewRequestWithContext(a.t.Context(), method, a.scheme+a.Endpoints()[node%len(a.Endpoints())]+path, body)
	if err != nil {
		return nil, err
	}
	if a.token != "" {
		r.Header.Set("Authorization", "Bearer "+a.token)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ":")
		if r.Header.Set(name, strings.TrimSpace(value)); name == "Host" {
			r.Host = strings.TrimSpace(value)
		}
	}
	return a.http.Do(r)
}

func (a *api) try(node int, method, path string, body io.Reader, headers ...string) (response, error) {
	answer, err := a.open(node, method, path, body, headers...)
	if err != nil {
		return response{}, err
	}
	defer answer.Body.Close()
	read, err := io.ReadAll(answer.Body)
	return response{answer, string(read)}, err
}

// do sends a request to the next node, and checks the response against the OpenAPI document.
func (a *api) do(method, path, body string, headers ...string) response {
	a.t.Helper()
	a.sent++
	r, err := a.try(a.sent, method, path, strings.NewReader(body), headers...)
	check(a.t, err)
	a.validate(r)
	return r
}

var (
	document = httpapi.Document("test")
	idInPath = regexp.MustCompile(`^/v1/rewinds/[^/]+`)
)

func (a *api) validate(r response) {
	item := document.Paths[idInPath.ReplaceAllString(r.Request.URL.Path, "/v1/rewinds/{id}")]
	if item == nil {
		return
	}
	op := map[string]*huma.Operation{"GET": item.Get, "POST": item.Post, "DELETE": item.Delete}[r.Request.Method]
	if op == nil {
		return
	}
	described := op.Responses["default"]
	if r.StatusCode == http.StatusOK {
		described = op.Responses["200"]
	}
	for line := range strings.Lines(r.body) {
		var value any
		check(a.t, json.Unmarshal([]byte(line), &value))
		var found huma.ValidateResult
		schema := described.Content[r.Header.Get("Content-Type")].Schema
		if huma.Validate(document.Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, value, &found); len(found.Errors) > 0 {
			a.t.Errorf("the answer to %s breaks its schema: %.500v", r.Request.URL, found.Errors)
		}
	}
}

// want fails the test unless a response has a status and some pieces of text.
func (a *api) want(r response, status int, pieces ...string) response {
	a.t.Helper()
	for _, piece := range append(pieces, "") {
		if r.StatusCode != status || !strings.Contains(r.body, piece) {
			a.t.Fatalf("%s %.200s: got %d %.500s, want %d with %s", r.Request.Method, r.Request.URL, r.StatusCode, r.body, status, piece)
		}
	}
	return r
}

func decode[T any](t *testing.T, r response) (value T) {
	t.Helper()
	check(t, json.Unmarshal([]byte(r.body), &value))
	return value
}

type page struct {
	Items    []json.RawMessage
	Complete bool
	Cursor   string
	AsOf     string `json:"as_of"`
}

// list follows a listing's cursors to its end.
func (a *api) list(path string) (items []json.RawMessage, pages int) {
	for next := path; ; {
		p := decode[page](a.t, a.want(a.do("GET", next, ""), http.StatusOK))
		if items, pages, next = append(items, p.Items...), pages+1, path+"&cursor="+p.Cursor; p.Complete {
			return items, pages
		}
	}
}
