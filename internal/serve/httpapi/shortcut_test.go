//go:build integration

package httpapi_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// line is one connection to the first node.
type line struct {
	*api
	conn net.Conn
	in   *bufio.Reader
	raw  bytes.Buffer
}

func (a *api) newLine() *line {
	l := &line{api: a, conn: a.dial()}
	if a.token != "" {
		l.conn = tls.Client(l.conn, a.http.Transport.(*http.Transport).TLSClientConfig)
	}
	l.in = bufio.NewReader(io.TeeReader(l.conn, &l.raw))
	return l
}

// ask returns the bytes of the answer.
func (l *line) ask(request, body string, headers ...string) string {
	l.t.Helper()
	for name, usual := range map[string]string{"Host": "localhost", "Authorization": "Bearer " + l.token} {
		if !slices.ContainsFunc(headers, func(h string) bool { return strings.HasPrefix(h, name) }) {
			headers = append(headers, name+": "+usual)
		}
	}
	l.raw.Reset()
	_, err := fmt.Fprintf(l.conn, "%s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s", request, strings.Join(headers, "\r\n"), len(body), body)
	check(l.t, err)
	answer, err := http.ReadResponse(l.in, nil)
	check(l.t, err)
	defer answer.Body.Close()
	_, err = io.Copy(io.Discard, answer.Body)
	check(l.t, err)
	return l.raw.String()
}

func (a *api) shortcuts() int {
	r, err := a.try(0, "GET", "/metrics", nil)
	check(a.t, err)
	n, err := strconv.Atoi(regexp.MustCompile(`\nebb_http_shortcut_total (\d+)`).FindStringSubmatch(r.body)[1])
	check(a.t, err)
	return n
}

func (a *api) sentNow() string {
	now, err := a.db.Now(a.t.Context())
	check(a.t, err)
	return fmt.Sprintf("Ebb-Sent: %d", now)
}

var times = regexp.MustCompile(`\d{16}|Date: .*|\d{4}-\d\d-\d\dT[0-9:.]+Z|Content-Length: \d+\r\n`)

// timeless leaves out an answer's times, and the length that depends on them. Reading the answer has checked that.
func timeless(answer string) string { return times.ReplaceAllString(answer, "") }

// The first request on a connection goes to the handler.
func TestShortcutGivesTheHandlersBytes(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		a := start(t, secure, devcluster.Options{Nodes: 1})
		for key, value := range map[string]string{"text": "a\"\u0085<", "binary": "\xff\x00", "long": strings.Repeat("\xff", 300<<10)} {
			_, err := a.db.Put(t.Context(), []byte(key), []byte(value))
			check(t, err)
		}
		const get, txn, put = "GET /v1/get?key=", "POST /v1/txn", `{"tag":"t","then":[{"put":"k","value":"null"}]}`
		a.want(a.do("POST", "/v1/txn", put, "Idempotency-Key: used"), http.StatusOK)
		for _, c := range []struct {
			taken, status         int
			request, body, header string
		}{
			{1, 200, get + "text", "", ""},
			{1, 200, get + "binary", "", ""},
			{1, 200, get + "long", "", ""},
			{1, 200, get + "absent%ff", "", "Ebb-Timeout-Ms: 30000"},
			{1, 200, txn, put, ""},
			{1, 200, txn, `{"then":[{"add":"a","amount":"0"},{"add":"z","amount":"0"}]}`, ""},
			{1, 200, txn, put, "Idempotency-Key: used"},
			{1, 422, txn, `{"then":[{"delete":"k"}]}`, "Idempotency-Key: used"},
			{1, 412, txn, `{"if":[{"absent":"text"}],"then":[{"delete":"k"}]}`, ""},
			{1, 400, txn, `{"then":[{"add":"text","amount":"1"}]}`, ""},
			{1, 200, "GET /v1/scan?prefix=te&prefix=bi", "", ""},
			{1, 200, "GET /v1/scan?prefix=absent&as_of=-1ms", "", ""},
			{1, 400, "GET /v1/scan?prefix=t&all=true", "", ""},
			{0, 400, "GET /v1/scan?prefix=", "", ""},
			{0, 200, get + "text&as_of=now", "", ""},
			{0, 200, txn, `{"reads":[{"key":"text"}],"then":[{"delete":"k"}]}`, ""},
			{0, 400, get + "text&asof=1", "", ""},
			{0, 400, get, "", ""},
			{0, 400, get + "text", "{}", ""},
			{0, 400, get + "text", "", "Ebb-Timeout-Ms: 0"},
			{0, 400, get + "text", "", "Ebb-Call: 1-x"},
			{0, 400, txn + "?key=k", put, ""},
			{0, 400, txn, `{"then":[{"put":"k","value":"v"}],"if":null}`, ""},
			{0, 400, txn, put, "Idempotency-Key:"},
			{0, 400, txn, put, "Idempotency-Key: a\r\nidempotency-key: b"},
			{0, 403, txn, put, "Origin: http://site.example"},
			{0, 403, get + "text", "", "sec-fetch-site: cross-site"},
			{0, 503, txn, put, "Ebb-Cluster: 1"},
		} {
			headers := slices.DeleteFunc([]string{c.header, a.sentNow()}, func(h string) bool { return h == "" })
			want, second := a.newLine().ask(c.request, c.body, headers...), a.newLine()
			second.ask(get+"text", "")
			before := a.shortcuts()
			got := second.ask(c.request, c.body, headers...)
			if timeless(got) != timeless(want) || !strings.HasPrefix(got, fmt.Sprint("HTTP/1.1 ", c.status)) {
				t.Errorf("%+v: got\n%.900s\nwant\n%.900s", c, got, want)
			}
			if taken := a.shortcuts() - before; taken != c.taken {
				t.Errorf("%+v: the shortcut took %d", c, taken)
			}
		}
	}
}

func TestShortcutKeepsEachRequestToItsOwnRights(t *testing.T) {
	t.Parallel()
	a := start(t, true, devcluster.Options{Nodes: 1})
	token := client.NewToken()
	check(t, a.db.AddUser(t.Context(), client.User{Name: "ann", Grants: []client.Grant{{Prefix: []byte("a/"), Rights: []client.Right{client.CanRead, client.CanWrite}}}}, token))
	l, ann, root := a.newLine(), "Authorization: Bearer "+token, "Authorization: Bearer "+a.token
	want := func(piece, request, body, login string) {
		t.Helper()
		if got := l.ask(request, body, login, a.sentNow()); !strings.Contains(got, piece) {
			t.Fatalf("%s %s: got %s, want %s", request, body, got, piece)
		}
	}
	for range 3 {
		want("200 OK", "POST /v1/txn", `{"then":[{"put":"b/1","value":"secret"}]}`, root)
		want("200 OK", "POST /v1/txn", `{"then":[{"put":"a/1","value":"own"}]}`, ann)
		want(`"user":"ann"`, "GET /v1/get?key=a/1", "", root)
		want(`"code":"denied"`, "GET /v1/get?key=b/1", "", ann)
		want(`"code":"denied"`, "POST /v1/txn", `{"then":[{"put":"a/2","value":""},{"delete":"b/1"}]}`, ann)
		want(`"code":"denied"`, "GET /v1/scan?prefix=b/", "", ann)
		want("401 Un", "GET /v1/get?key=b/1", "", "Authorization:")
	}
	if taken := a.shortcuts(); taken != 16 {
		t.Errorf("the shortcut took %d", taken)
	}
	check(t, a.db.DropUser(t.Context(), "ann"))
	want("Www-Authenticate", "GET /v1/get?key=a/1", "", ann)
}

func TestShortcutRefusesAWriteFromBeforeARewind(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	before, err := a.db.Now(t.Context())
	check(t, err)
	l := a.newLine()
	l.ask("POST /v1/txn", addOne)
	sent := a.sentNow()
	_, err = a.db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.All()}, To: before})
	check(t, err)
	if got := l.ask("POST /v1/txn", addOne, sent); !strings.Contains(got, `"outcome":"not_applied"`) || a.shortcuts() != 1 {
		t.Errorf("a write dated before the rewind got %s", got)
	}
	// One without a date has its caller probed, so its answer begins early.
	l = a.newLine()
	l.ask("POST /v1/txn", addOne)
	_, err = a.db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.All()}, To: before})
	check(t, err)
	for sum := 1; sum <= 2; sum++ {
		if got := l.ask("POST /v1/txn", addOne); !strings.HasPrefix(got, "HTTP/1.1 200") || !strings.Contains(got, fmt.Sprintf(`"value":"%d"`, sum)) {
			t.Errorf("a write without a date got %s", got)
		}
	}
}

func TestRouteNamesTheLeaderToCallersWhoAsk(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{})
	bounds := "," + base64.StdEncoding.EncodeToString([]byte("c")) + "," + base64.StdEncoding.EncodeToString([]byte("i"))
	for end := time.Now().Add(time.Minute); time.Now().Before(end); { // until the leader has stayed put for a round
		var hints []string
		for node := range 2 * len(a.Endpoints()) {
			plain, err := a.try(node, "GET", "/v1/get?key=d", nil)
			if check(t, err); plain.Header.Get("Ebb-Route") != "" {
				t.Fatal("a caller that did not ask was told a route")
			}
			r, err := a.try(node, "POST", "/v1/txn", strings.NewReader(`{"then":[{"delete":"d"}]}`), "Ebb-Routes: 1")
			check(t, err)
			hints = append(hints, r.Header.Get("Ebb-Route"))
		}
		leader := max(0, slices.Index(hints, "")) % 3
		want := slices.Repeat([]string{a.Endpoints()[leader] + bounds}, 6)
		if want[leader], want[leader+3] = "", ""; slices.Equal(hints, want) {
			return
		}
	}
	t.Fatal("the nodes never agreed on a route")
}
