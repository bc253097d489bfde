package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Two losses that each leave a range a majority can together leave it none, and the meta range may not be there to order
// them. So voters are given up one at a time. A call needs its turn from most of the nodes that would remain, and any
// two such majorities share a node. That node gives the next turn only with the news of the last loss.

const (
	// turnLasts frees the turn of a call that has died. A call uses half of it at most.
	turnLasts = time.Minute
	// firstPatience is how long silent nodes are waited for at first. Most clusters that give a node up have some.
	firstPatience = callTimeout / 16
)

// turns holds the turns that a node has given, which are all for giving up the same node.
type turns struct {
	mu    sync.Mutex
	given []turn
}

type turn struct {
	*pb.Control_Turn
	expires time.Duration
}

// grant gives or ends a turn, or returns the one that is in its way.
func (ts *turns) grant(ask *pb.Control_Turn, now time.Duration, nodes []*pb.Node) (rival *pb.Control_Turn) {
	if ask == nil {
		return nil
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.given = slices.DeleteFunc(ts.given, func(t turn) bool {
		n := meta.FindNode(nodes, t.Node)
		return t.Call == ask.Call || now >= t.expires || n != nil && n.Gone()
	})
	switch {
	case ask.Node == 0:
	case len(ts.given) > 0 && ts.given[0].Node != ask.Node:
		return ts.given[0].CloneVT()
	default:
		ts.given = append(ts.given, turn{ask.CloneVT(), now + turnLasts})
	}
	return nil
}

// takeTurn returns nil once no node but id can be given up, and spare has passed with every earlier loss counted.
func (m *member) takeTurn(ctx context.Context, id uint32, spare func([]*pb.Node) error) error {
	for patience := firstPatience; ; {
		call := m.rt.Uint64()
		v := m.canvass(ctx, id, &pb.Control_Turn{Call: call, Node: id}, patience)
		err := spare(m.known.Load().Nodes)
		if err == nil && v.most(v.agreed) {
			return nil
		}
		m.canvass(m.ctx, id, &pb.Control_Turn{Call: call}, patience)
		switch {
		case err != nil:
			return err
		case v.most(v.answered):
			if !sched.Sleep(ctx, m.rt, sched.Jitter(m.rt, 2*patience)) {
				return pb.Errorf(pb.Code_UNAVAILABLE, "node %d is being given up; try again in %v at the latest", v.rival, turnLasts)
			}
		case patience >= callTimeout || m.router.Expired(ctx):
			return m.reachesFew(pb.Code_UNAVAILABLE, id)
		default:
			patience *= 4
		}
	}
}

// tellMost reports whether most of the nodes but one have had this node's news.
func (m *member) tellMost(ctx context.Context, but uint32) bool {
	for patience := firstPatience; patience <= callTimeout; patience *= 4 {
		if v := m.canvass(ctx, but, nil, patience); v.most(v.answered) {
			return true
		}
	}
	return false
}

// votes counts the answers to a canvass.
type votes struct {
	asked, answered, agreed int
	// rival is a node whose loss holds a turn.
	rival uint32
}

func (v votes) most(count int) bool { return 2*count > v.asked }

// canvass swaps news with every active node but one, and passes on a request for a turn if there is one.
func (m *member) canvass(ctx context.Context, but uint32, ask *pb.Control_Turn, patience time.Duration) (v votes) {
	rest := slices.DeleteFunc(m.activeNodes(), func(n *pb.Node) bool { return n.Id == but })
	ctx, cancel := m.rt.WithTimeout(ctx, patience)
	defer cancel()
	req := m.meetRequest()
	req.GetMeet().Turn = ask
	v.asked = len(rest)
	for _, answer := range m.control.AskAll(ctx, rest, req) {
		if news := answer.GetControl().GetMeet(); news != nil {
			m.hear(news)
			if v.answered++; news.Turn == nil {
				v.agreed++
			} else {
				v.rival = news.Turn.Node
			}
		}
	}
	return v
}
