//go:build integration

package httpapi_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/transport"
)

// The write waits for another client's turn at its key. On a slow machine that turn may end too soon, so each round has a longer one.
// A write can also fail to apply by chance, so it must leave in several rounds running.
func TestWriteLeavesItsQueueWhenItsCallerHangsUp(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string]string{"handler": "", "shortcut": "GET /v1/get?key=k HTTP/1.1\r\nHost: localhost\r\n\r\n"} {
		t.Run(name, func(t *testing.T) { testHangingUp(t, earlier) })
	}
}

func testHangingUp(t *testing.T, earlier string) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	db, err := client.Open(client.Options{Endpoints: a.Endpoints(), Timeout: time.Minute})
	check(t, err)
	defer db.Close()
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	// A younger write waits behind any that is still queued.
	applied := func(key []byte) bool {
		_, err := db.Txn(t.Context(), client.Txn{Then: []client.Write{client.Add(key, 1)}})
		check(t, err)
		v, err := db.Get(t.Context(), key)
		check(t, err)
		return string(v.Value) != "1"
	}
	const enough = 3
	for round, left := 1, 0; round <= 30; round++ {
		key, turn := fmt.Appendf(nil, "k%d", round), time.Duration(min(round, 4))*500*time.Millisecond
		now, err := db.Now(t.Context())
		check(t, err)
		claim, answer := &pb.Claim{Owner: uint64(round), Age: int64(now), LifeMs: uint32(turn.Milliseconds())}, make(chan *pb.Response, 1)
		pool.Send(a.Endpoints()[0], &pb.Request{TimeoutMs: 60_000, Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key}, Claim: claim}}}, func(r *pb.Response) { answer <- r })
		if resp := <-answer; resp.Error != nil {
			t.Logf("claiming a turn: %v", resp.Error)
			time.Sleep(turn)
			continue
		}
		conn, body := a.dial(), fmt.Sprintf(`{"then":[{"add":%q,"amount":"1"}]}`, key)
		date := ""
		if earlier != "" {
			date = fmt.Sprintf("Ebb-Sent: %d\r\n", now)
		}
		_, err = fmt.Fprintf(conn, "%s"+txnHead+"%sContent-Length: %d\r\n\r\n%s", earlier, date, len(body), body)
		check(t, err)
		time.Sleep(turn / 4)
		check(t, conn.CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // however it ends, the node has seen the caller go
		if applied(key) {
			left = 0
		} else if left++; left == enough {
			return
		}
	}
	t.Error("writes were still made after their callers had gone")
}
