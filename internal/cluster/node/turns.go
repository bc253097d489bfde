package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Two losses that each leave a range a majority can together leave it none, and the meta range may not be there to order
// them. So voters are given up one at a time. A call needs its turn from most of the nodes, and any
// two such majorities share a node. That node gives the next turn only with the news of the last loss.
// It may restart in between, so it answers only once its disk has both the turn and the news.

const (
	// turnFile holds the turns that are given, as one.
	turnFile = "turn"
	// turnLasts frees the turn of a call that has died. A call uses half of it at most.
	turnLasts = time.Minute
	// firstPatience is how long silent nodes are waited for at first. Most clusters that give a node up have some.
	firstPatience = callTimeout / 16
)

// turns holds the turns that a node has given, which are all for giving up the same node.
type turns struct {
	lock  sched.Mutex
	given []turn
	// stored is what turnFile has, or nil.
	stored *pb.Control_Turn
}

type turn struct {
	*pb.Control_Turn
	expires time.Duration
}

// grant gives or ends a turn, or returns the one that is in its way.
func (ts *turns) grant(ask *pb.Control_Turn, now time.Duration, nodes []*pb.Node) (rival *pb.Control_Turn) {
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

// asOne returns a turn that stands for all that are given, or nil. No call can end it if there are several.
func (ts *turns) asOne() *pb.Control_Turn {
	switch len(ts.given) {
	case 0:
		return nil
	case 1:
		return ts.given[0].Control_Turn
	}
	return &pb.Control_Turn{Node: ts.given[0].Node}
}

// answerTurn grants a request, if there is one, and returns once a restart would forget neither that nor any loss.
func (m *member) answerTurn(ctx context.Context, ask *pb.Control_Turn) (rival *pb.Control_Turn, _ error) {
	if ask == nil {
		return nil, nil
	}
	ts := &m.turns
	return sched.WithLock(ctx, ts.lock, func() (*pb.Control_Turn, error) {
		rival := ts.grant(ask, m.rt.Mono(), m.known.Load().Nodes)
		err := m.saveKnown() // first, since a loss may have ended the stored turn
		one := ts.asOne()
		switch {
		case err != nil, proto.Equal(one, ts.stored):
			return rival, err
		case one == nil:
			err = m.node.folder.remove(turnFile)
		default:
			err = m.write(turnFile, one)
		}
		if ts.stored = one; err != nil {
			ts.stored = &pb.Control_Turn{} // the file may have either
		}
		return rival, err
	})
}

// loadTurn takes up the turn that an earlier life gave. It lasts as if it had been given now.
func (m *member) loadTurn() {
	stored := &pb.Control_Turn{}
	if err := m.node.folder.read(turnFile, stored); errors.Is(err, fs.ErrNotExist) {
		return
	} else if err != nil { // a turn for no node is in the way of every other
		m.log.Warn("cannot read which node was being given up", "error", err)
	}
	m.turns.stored, m.turns.given = stored, []turn{{stored, m.rt.Mono() + turnLasts}}
}

// takeTurn returns nil once no node but id can be given up, and spare has passed with every earlier loss counted.
func (m *member) takeTurn(ctx context.Context, id uint32, spare func([]*pb.Node) error) error {
	for patience := firstPatience; ; {
		call := m.rt.Uint64()
		v := m.canvass(ctx, id, &pb.Control_Turn{Call: call, Node: id}, patience)
		v.asked++ // the node itself counts against, or each half of a cluster could give up one of the other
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

// tellMost reports whether most of the nodes but one have stored this node's news.
func (m *member) tellMost(ctx context.Context, but uint32) bool {
	for patience := firstPatience; patience <= callTimeout; patience *= 4 {
		if v := m.canvass(ctx, but, &pb.Control_Turn{Call: m.rt.Uint64()}, patience); v.most(v.answered) {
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

// canvass swaps news with every active node but one, and passes on a request to give or end a turn.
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
