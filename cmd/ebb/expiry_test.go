//go:build integration

package main

import (
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// awaitCollection waits until every replica has given up the history before a write. A planner reads below the
// window, from any replica, and one that lags still has that history. The cluster must have one range, on every node.
func (s *shell) awaitCollection(at string) {
	s.t.Helper()
	ts, err := strconv.ParseInt(at, 10, 64)
	if err != nil {
		s.t.Fatal(err)
	}
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	answer, deadline := make(chan *pb.Error, 1), time.Now().Add(time.Minute)
	for address := range strings.SplitSeq(s.run("echo -n $EBB_ENDPOINTS").stdout, ",") {
		for {
			get := &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte("unpinned")}, At: ts - 1}}
			pool.Send(address, &pb.Request{Pinned: true, TimeoutMs: 10_000, Op: get}, func(resp *pb.Response) { answer <- resp.Error })
			if failure := <-answer; failure.GetCode() == pb.Code_TOO_OLD {
				break
			} else if time.Now().After(deadline) {
				s.t.Fatalf("%s has not given up its history before %s: %v", address, at, failure)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
}
