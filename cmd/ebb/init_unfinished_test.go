//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/placement"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/transport"
)

// The test acts as the leader of a restore that dies once the first founder has entered the cluster.
func TestAnUnfinishedStartDoesNotPassForInitialized(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Unformed: true})
	pool := transport.NewPool(transport.Config{Node: true})
	defer pool.Close()
	ask := func(address string, req *pb.Request) *pb.Response {
		answer := make(chan *pb.Response, 1)
		req.TimeoutMs = 60_000
		pool.Send(address, req, func(r *pb.Response) { answer <- r.CloneVT() })
		resp := <-answer
		if resp.Error != nil {
			t.Fatal(resp.Error)
		}
		return resp
	}
	plan := &pb.Bootstrap{Step: pb.Bootstrap_ENTER, Cluster: 7, Node: 1}
	for i, address := range cluster.Endpoints() {
		founder := ask(address, &pb.Request{Op: &pb.Request_Hello{Hello: new(pb.Hello)}}).GetHello().Node
		founder.Id, plan.Nodes = uint32(i+1), append(plan.Nodes, founder)
	}
	plan.Meta, plan.Ranges = placement.Initial(plan.Nodes, nil)
	ask(cluster.Endpoints()[0], &pb.Request{Op: &pb.Request_Bootstrap{Bootstrap: plan}})
	s.exits(1, "ebb init --if-needed --nodes 3 --timeout 20s").says("has not finished")
}
