//go:build integration

package main

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestPinReleasedAsAReadersHasAnEntry(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb pin add scan/mine --all --for 1h")
	pool := transport.NewClientPool(transport.Config{})
	defer pool.Close()
	router := route.New(route.Config{Runtime: sched.Real, Network: pool, Seeds: cluster.Endpoints(), Timeout: time.Minute})
	if _, err := router.Any(t.Context(), &pb.Request{Op: &pb.Request_DropPin{DropPin: &pb.DropPin{Name: "scan/mine", NoWait: true}}}); err != nil && !pb.Is(err, pb.Code_UNKNOWN_OUTCOME) {
		t.Fatal(err)
	}
	s.eventually("! ebb pin list | grep scan/mine")
	s.run("ebb audit --action 'pin release'").says("scan/mine")
	s.run("! ebb pin add scan/0123456789abcdef --all 2>&1").says("belong to scans")
}
