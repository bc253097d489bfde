//go:build integration

package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// setDeaf has a connection's socket drop every packet, or stop doing so.
func setDeaf(t *testing.T, conn *net.TCPConn, deaf bool) {
	raw, err := conn.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		if deaf {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
		} else {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	}))
	check(t, err)
}

// To the node, this caller is one whose request has come late, and whose close has been lost.
func TestUndatedChangeWaitsForASignOfItsCaller(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	for path, body := range map[string]string{"txn": `{"then":[{"put":"late","value":""}]}`, "freezes": `{"name":"late","spans":[{"key":"other"}]}`} {
		conn := a.dial()
		setDeaf(t, conn, true)
		_, err := fmt.Fprintf(conn, "POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nEbb-Timeout-Ms: 40000\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
		check(t, err)
		time.Sleep(time.Second)
		if path == "txn" {
			a.want(a.do("GET", "/v1/get?key=late", ""), http.StatusOK, `"exists":false`)
		} else {
			a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"items":[]`)
		}
		setDeaf(t, conn, false)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		if _ = answer.Body.Close(); answer.StatusCode != http.StatusOK {
			t.Errorf("once its caller had answered, the change to %s got %s", path, answer.Status)
		}
	}
}

// Each write comes on a connection that was last heard from before a rewind of its key.
func TestUndatedWriteFollowsARewindIfItsCallerIsThere(t *testing.T) {
	t.Parallel()
	a := start(t, true, devcluster.Options{Nodes: 1})
	for range 3 {
		before, err := a.db.Now(t.Context())
		check(t, err)
		a.want(a.do("POST", "/v1/txn", addOne, "Expect: 100-continue"), http.StatusOK)
		_, err = a.db.Rewind(t.Context(), client.RewindPlan{Spans: []client.Span{client.All()}, To: before})
		check(t, err)
	}
}

// The form follows a page on its connection, as a browser's does.
func TestConsoleFormWaitsForASignOfItsBrowser(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"good"}]}`), http.StatusOK)).At
	conn := a.dial()
	answers := bufio.NewReader(conn)
	wantAnswer := func(status int) {
		t.Helper()
		answer, err := http.ReadResponse(answers, nil)
		check(t, err)
		defer answer.Body.Close()
		if body, err := io.ReadAll(answer.Body); err != nil || answer.StatusCode != status {
			t.Fatalf("got %s and %v, want %d: %s", answer.Status, err, status, body)
		}
	}
	_, err := fmt.Fprint(conn, "GET /console/rewinds HTTP/1.1\r\nHost: localhost\r\n\r\n")
	check(t, err)
	wantAnswer(http.StatusOK)
	a.want(a.do("POST", "/v1/txn", `{"then":[{"put":"a/1","value":"paid"}]}`), http.StatusOK) // which moves the clock on from the page's

	setDeaf(t, conn, true)
	form := a.rewindForm("", good)
	form.Header.Del("Origin") // so that no redirect stands between it and its rewind
	check(t, form.Write(conn))
	time.Sleep(time.Second)
	a.want(a.do("GET", "/v1/rewinds", ""), http.StatusOK, `"items":[]`)
	setDeaf(t, conn, false)
	wantAnswer(http.StatusSeeOther)
}

func TestDatedConsoleFormAlsoWaitsForASignOfItsBrowser(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	const fields = "name=late&prefix=a/&everyone=1&for=1h"
	address := "/console/freezes"
	for !strings.Contains(address, "&ticket=") { // the copy that would freeze
		var status int
		if status, address = a.deliver(a.form(address, fields)); status != http.StatusTemporaryRedirect {
			t.Fatalf("a form without a ticket got %d", status)
		}
	}
	conn := a.dial()
	setDeaf(t, conn, true)
	check(t, a.form(address, fields).Write(conn))
	time.Sleep(time.Second)
	a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"items":[]`)
	setDeaf(t, conn, false)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	check(t, answer.Body.Close())
	answer, err = http.DefaultClient.Do(a.form(answer.Header.Get("Location"), fields)) // the listing has voided its ticket
	check(t, err)
	check(t, answer.Body.Close())
	a.want(a.do("GET", "/v1/freezes", ""), http.StatusOK, `"late"`)
}

// The empty call is refused at once, so the answer has begun before a new leader asks for a later date.
func TestUndatedBatchOutlastsAFailover(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{})
	calls := []string{`{}`}
	for _, key := range []string{"a", "d", "j", "q"} {
		calls = append(calls, `{"txn":{"then":[{"put":"`+key+`","value":""}]}}`)
	}
	for victim := range a.Endpoints() { // one of which leads a range
		a.Kill(victim)
		r, err := a.try(victim+1, "POST", "/v1/batch", strings.NewReader(`{"calls":[`+strings.Join(calls, ",")+`]}`), "Ebb-Timeout-Ms: 40000")
		check(t, err)
		a.validate(a.want(r, http.StatusOK))
		if strings.Count(r.body, "\n") != len(calls) || strings.Count(r.body, `"error"`) != 1 {
			t.Fatalf("not every put was applied after node %d was killed:\n%s", victim, r.body)
		}
		check(t, a.Restart(victim))
		for i := range a.Endpoints() {
			check(t, a.AwaitReady(t.Context(), i))
		}
	}
}
