package httpapi_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/transport"
)

// The write waits for another client's turn at its key. On a slow machine that turn may end too soon, so each round has a longer one.
func TestWriteStaysQueuedAfterItsCallerHangsUp(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	db, err := client.Open(client.Options{Endpoints: a.Endpoints(), Timeout: time.Minute})
	check(t, err)
	defer db.Close()
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	exists := func(key []byte) bool {
		versions, _, err := db.GetMany(t.Context(), [][]byte{key}, 0)
		check(t, err)
		return versions[0].Exists
	}
	var verdict error
	for round := 1; round <= 30 && verdict == nil; round++ {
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
		conn, body := a.dial(), fmt.Sprintf(`{"then":[{"put":%q,"value":"v"}]}`, key)
		_, err = fmt.Fprintf(conn, txnHead+"Content-Length: %d\r\n\r\n%s", len(body), body)
		check(t, err)
		time.Sleep(turn / 4)
		check(t, conn.CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // however it ends, the node has seen the caller go
		if !exists(key) {
			if time.Sleep(turn); exists(key) {
				verdict = errors.New("the write was made after its caller had gone")
			}
		}
	}
	knownbug.Shows(t, "after its caller had gone", verdict)
}
