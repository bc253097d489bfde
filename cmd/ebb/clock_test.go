package main

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestDatesAreRefusedWhileTheClocksDisagree(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb put k v; sleep 1")
	dated := time.Now().UTC().Format(time.RFC3339Nano)
	s.run("ebb get k --as-of %s", dated).says("v")
	s.run("ebb clock --json").has("agree", "true").has("asked", "3")
	s.exits(2, "ebb clock step").says("add --yes")
	s.run("ebb clock step --yes").says("3 of 3 nodes answer")
	before := s.now()

	// The nodes share this machine's wall clock, so it is cluster time that goes wrong: as a node would, the test tells one that it is an hour later.
	pool, told := transport.NewPool(transport.Config{Node: true}), make(chan *pb.Response, 1)
	defer pool.Close()
	later := &pb.ReadClock{Physical: time.Now().Add(time.Hour).UnixMicro()}
	pool.Send(cluster.Endpoints()[0], &pb.Request{TimeoutMs: 10_000, Op: &pb.Request_ReadClock{ReadClock: later}}, func(r *pb.Response) { told <- r })
	if err := (<-told).Error; err != nil {
		t.Fatal(err)
	}
	s.eventually("ebb clock --json | grep '\"agree\":false'")

	for _, line := range []string{"get k --as-of", "rewind --all --yes --to"} {
		s.exits(1, "ebb %s %s", line, dated).says("may name the wrong moment", "cluster time is", "the middle one says", "runs slow until")
	}
	s.exits(1, "ebb clock step --yes").says("cannot step back")
	s.run("ebb get k --as-of %s", before).says("v")
	s.eventually("ebb clock 2>&1 | grep 'in doubt since'")
}
