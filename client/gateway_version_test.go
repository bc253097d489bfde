package client

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

type answering struct{ resp *pb.Response }

func (a answering) Send(_ string, _ *pb.Request, done func(*pb.Response)) { done(a.resp) }

// A gateway refuses the fields that it does not know, so the client must send it none, whatever the nodes know.
func TestClusterVersionIsNoHigherThanTheGateways(t *testing.T) {
	for resp, want := range map[*pb.Response]uint32{
		{ClusterVersion: 8}:                                   8,
		{ClusterVersion: 8, Gateway: true}:                    pb.Version6,
		{ClusterVersion: 8, Gateway: true, GatewayVersion: 7}: 7,
		{ClusterVersion: 6, Gateway: true, GatewayVersion: 7}: 6,
	} {
		for node := range uint32(2) {
			gs := &gateways{network: answering{resp.CloneVT()}}
			gs.add("gateway")
			gs.Send("gateway", &pb.Request{Node: node}, func(got *pb.Response) {
				if got.ClusterVersion != want {
					t.Errorf("%v gives the version %d, want %d", resp, got.ClusterVersion, want)
				}
			})
		}
	}
}
