package node

import (
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
)

// This file connects package timekeep to the node, and holds acknowledgements back until they are quorum-acked.
// The wait before a write is stamped is in kv/order.

func init() {
	register(service{close: func(m *member) { m.rounds.Close() }})
}

// newRounds comes before the store opens, since the store's loop drives the rounds.
func (m *member) newRounds() *timekeep.Rounds {
	return timekeep.New(timekeep.Config{
		Runtime: m.rt, Clock: m.clock, Self: m.id, Epochs: m.epochs, Rejoined: m.rejoined.Load, Neighbour: m.lastNeighbour.Load,
		InDoubt:    m.reverts.InDoubt,
		Nodes:      func() []*pb.Node { return m.known.Load().Nodes },
		ClockBound: func() int64 { return m.store.ClockBound() },
		Wake:       func() { m.store.Wake() },
		Send: func(to uint32, message *pb.RoundMessage) {
			m.send(&pb.Packet{Cluster: m.cluster, From: m.id, To: to, Round: message})
		},
	})
}

// inOrder returns reply, made to hold back the news of a commit until every later write will be stamped above it.
func (m *member) inOrder(req *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	kind := kinds.Of(req)
	if kind.CommittedAt == nil || req.Meta {
		return reply
	}
	return func(resp *pb.Response) {
		at := kind.CommittedAt(resp)
		if at == 0 {
			reply(resp)
			return
		}
		// A range's quorum can stand for the keepers only at its leader, which has just heard from that quorum.
		if m.rounds.QuorumAcked(at) || kind.Service == kinds.Range && m.rounds.EchoSuffices() {
			reply(resp)
			return
		}
		m.rounds.AfterQuorumAck(at, func(err error) {
			if err != nil { // the sender tries again, and finds the commit
				reply(pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "%s", pb.AsError(err).Message)))
			} else {
				reply(resp)
			}
		})
	}
}
