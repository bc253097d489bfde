//go:build integration

package httpapi_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func (a *api) dial() *net.TCPConn {
	conn, err := net.Dial("tcp", a.Endpoints()[0])
	check(a.t, err)
	a.t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

const txnHead = "POST /v1/txn HTTP/1.1\r\nHost: localhost\r\n"

// The pauses are too short for the node to refuse all that waited through them.
func TestWriteWhoseCallerLeftDuringAShortPauseIsDropped(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux does the node ask the kernel about its callers")
	}
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	const late = `{"then":[{"add":"late","amount":"1"}]}`
	for range 3 {
		a.want(a.do("POST", "/v1/txn", `{"then":[{"delete":"later"}]}`), http.StatusOK)
		var conns []*net.TCPConn
		a.Pause(0)
		awaitStopped(t, a.Pid(0))
		for range 100 {
			conn := a.dial()
			_, err := fmt.Fprintf(conn, txnHead+"Content-Length: %d\r\n\r\n%s", len(late), late)
			check(t, err)
			check(t, conn.CloseWrite())
			conns = append(conns, conn)
		}
		a.Resume(0)
		for _, conn := range conns {
			_, _ = io.Copy(io.Discard, conn) // however it ends, the node has finished with it
			check(t, conn.Close())
		}
	}
	a.want(a.do("GET", "/v1/get?key=late", ""), http.StatusOK, `"exists":false`)
}

// awaitStopped returns once a signal has stopped every thread of a process.
func awaitStopped(t *testing.T, pid int) {
	for running := true; running; runtime.Gosched() {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
		check(t, err)
		running = slices.ContainsFunc(threads, func(name string) bool {
			stat, err := os.ReadFile(name)
			return err == nil && !strings.Contains(string(stat), ") T ")
		})
	}
}

func TestBodyThatOutlastsItsRequestIsNotReadToItsEnd(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	conn := a.dial()
	_, err := io.WriteString(conn, txnHead+"Ebb-Timeout-Ms: 100\r\nTransfer-Encoding: chunked\r\n\r\n")
	check(t, err)
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = fmt.Fprintf(conn, "10000\r\n%65536s\r\n", "")
		}
	}()
	r, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	if _ = r.Body.Close(); r.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the status is %d", r.StatusCode)
	}
}

func TestUndatedWriteThatAProxyHeldLandsAfterARewind(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)
	caller, proxy := net.Pipe()
	go func() {
		_, _ = fmt.Fprintf(caller, txnHead+"Content-Length: %d\r\n\r\n%s", len(addOne), addOne)
		_ = caller.Close()
	}()
	held, err := io.ReadAll(proxy)
	check(t, err)
	a.want(a.do("POST", "/v1/rewinds", `{"spans":[{"all":true}],"to":"`+good+`"}`), http.StatusOK)
	conn := a.dial()
	_, err = conn.Write(held)
	check(t, err)
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	var verdict error
	if _ = answer.Body.Close(); answer.StatusCode == http.StatusOK {
		verdict = errors.New("the write landed after its caller had gone")
	}
	knownbug.Shows(t, "landed", verdict)
}
