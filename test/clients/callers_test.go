//go:build clients

package clients

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// caller has a client make one call, and returns its result or its error as text. The calls are:
//
//	add KEY                adds 1, and gives the sum
//	scan PREFIX            gives the number of rows
//	feed PREFIX FROM UNTIL gives the number of writes
//	hold NAME              freezes and pins the key NAME, and adds a feed of it
//	release NAME           ends those three
type caller func(call string) string

// opener returns a caller whose client has one endpoint.
type opener func(t *testing.T, address string) caller

// callTimeout is the clients' timeout. Their drivers have it too.
const callTimeout = 20 * time.Second

func (l language) open(t *testing.T, address string) caller {
	return l.openWith(t, "EBB_URLS=http://"+address)
}

func (l language) openWith(t *testing.T, env ...string) caller { return l.drive(t, "calls", env...) }

// drive starts a driver for some work that answers each line with another.
func (l language) drive(t *testing.T, work string, env ...string) caller {
	cmd := command(t, l.dir, append(l.driver, work)...)
	cmd.Env = append(cmd.Environ(), env...)
	stdin, err := cmd.StdinPipe()
	check(t, err)
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	answers := bufio.NewScanner(stdout)
	return func(call string) string {
		if _, err := fmt.Fprintln(stdin, call); err != nil || !answers.Scan() {
			return "the driver has ended"
		}
		return answers.Text()
	}
}

// detour sends every request to one address, or the Go client would learn its node's own and go round the relay.
type detour struct {
	route.Network
	address string
}

func (d detour) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	d.Network.Send(d.address, req, done)
}

func openGo(t *testing.T, address string) caller {
	pool := transport.NewClientPool(transport.Config{})
	t.Cleanup(pool.Close)
	db := client.Over(sched.Real, detour{pool, address}, client.Options{Endpoints: []string{address}, Timeout: callTimeout})
	return func(call string) string {
		result, err := callGo(t, db, strings.Fields(call))
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(result)
	}
}

func callGo(t *testing.T, db *client.Client, words []string) (result any, err error) {
	ctx, name := t.Context(), words[1]
	spans := []client.Span{client.Prefix([]byte(name))}
	switch words[0] {
	case "add":
		done, err := db.Txn(ctx, client.Txn{Then: []client.Write{client.Add([]byte(name), 1)}})
		if err != nil {
			return nil, err
		}
		return done.Sums[0], nil
	case "scan":
		rows := 0
		for _, err := range db.Scan(ctx, spans, client.ScanOptions{}).All() {
			if err != nil {
				return nil, err
			}
			rows++
		}
		return rows, nil
	case "feed":
		from, _ := strconv.ParseInt(words[2], 10, 64)
		until, _ := strconv.ParseInt(words[3], 10, 64)
		writes := 0
		for event, err := range db.Feed(ctx, spans, client.FeedOptions{From: client.Timestamp(from), Until: client.Timestamp(until)}) {
			if err != nil {
				return nil, err
			}
			writes += len(event.Writes)
		}
		return writes, nil
	case "hold":
		_, freezing := db.Freeze(ctx, name, spans, client.Filter{}, time.Hour)
		_, pinning := db.Pin(ctx, name, spans, 0, time.Hour)
		_, adding := db.AddFeed(ctx, client.FeedSettings{Name: name, Spans: spans}, 0)
		return "done", errors.Join(freezing, pinning, adding)
	default:
		return "done", errors.Join(db.Unfreeze(ctx, name), db.Unpin(ctx, name), db.RemoveFeed(ctx, name))
	}
}

// begin starts a call. The function that it returns waits for the call to end with some result.
func (call caller) begin(t *testing.T, words ...any) (want func(result any)) {
	text, ended := strings.TrimSpace(fmt.Sprintln(words...)), make(chan string, 1)
	go func() { ended <- call(text) }()
	return func(result any) {
		t.Helper()
		select {
		case got := <-ended:
			if got != fmt.Sprint(result) {
				t.Fatalf("%s gave %q; want %v", text, got, result)
			}
		case <-time.After(4 * callTimeout):
			t.Fatalf("%s has neither ended nor failed", text)
		}
	}
}

func (call caller) want(t *testing.T, result any, words ...any) {
	t.Helper()
	call.begin(t, words...)(result)
}
