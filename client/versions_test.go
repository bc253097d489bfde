package client

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// recordingNode answers every request alike, and keeps the last.
type recordingNode struct {
	answer *pb.Response
	last   *pb.Request
}

func (n *recordingNode) Send(_ string, req *pb.Request, done func(*pb.Response)) {
	n.last = req
	done(n.answer)
}

func TestOlderNodesAreSentNoFieldThatTheyLack(t *testing.T) {
	node := &recordingNode{}
	network := &versioned{Network: node}
	send := func(req *pb.Request) *pb.Request {
		network.Send("", req, func(*pb.Response) {})
		return node.last
	}
	claim := &pb.Request_Get{Get: &pb.Get{Claim: &pb.Claim{LifeMs: 1}}}
	for _, c := range []struct {
		answer *pb.Response
		sent   bool
	}{
		{&pb.Response{}, false},
		{&pb.Response{ClusterVersion: pb.Version2}, false},
		{&pb.Response{ClusterVersion: pb.Version3}, true},
	} {
		node.answer = c.answer
		send(&pb.Request{})
		age := send(&pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Age: 1}}}).GetTxn().Age
		life := send(&pb.Request{Op: claim}).GetGet().Claim.LifeMs
		if age != 0 != c.sent || life != 0 != c.sent {
			t.Errorf("after the answer %v, the age sent is %d and the life %d", c.answer, age, life)
		}
	}
}

func TestRewindsFitTheClustersVersion(t *testing.T) {
	for version, current := range map[uint32]bool{pb.Version2: false, pb.Version3: true} {
		policy, start := &pb.Policy{Settings: &pb.Settings{Version: version}}, &pb.StartRewind{Seen: &pb.Seen{At: 1}, FoundTo: true}
		if err := fitRewindTo(policy, start); err != nil || start.Seen != nil != current || start.FoundTo != current {
			t.Errorf("at version %d, the request is %v, with the error %v", version, start, err)
		}
		if err := fitRewindTo(policy, &pb.StartRewind{Filter: &pb.Filter{Until: 2, Transaction: 2}}); err == nil != current {
			t.Errorf("at version %d, a rewind of one transaction has the error %v", version, err)
		}
	}
}

func TestLongWritesAreStillUploaded(t *testing.T) {
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	if _, uploads := withVersions(pool).(route.Uploader); !uploads {
		t.Error("the pool's Upload is hidden")
	}
	if _, uploads := withVersions(&recordingNode{}).(route.Uploader); uploads {
		t.Error("a network that cannot upload seems to")
	}
}
