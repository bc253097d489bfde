package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Two losses that each leave a range a majority can together leave it none, and the meta range may not be there to order
// them. So a call first gives notice to most of the nodes. Any two such majorities share a node, which tells the later
// call of the earlier, and the later one counts that node as lost. A notice never expires, since a call that has died
// may have declared its loss to nodes that are out of reach. It ends with the loss, or when its call withdraws it.

const (
	noticesFile = "notices"
	// firstPatience is how long silent nodes are waited for at first. Most clusters that give a node up have some.
	firstPatience = callTimeout / 16
)

// notices holds what noticesFile has.
type notices struct {
	lock   sched.Mutex
	stored []*pb.Control_Notice
}

// takeNotice enters or withdraws a notice, if there is one. It returns those that stand, once a restart would forget neither them nor any loss.
func (m *member) takeNotice(ctx context.Context, notice *pb.Control_Notice) ([]*pb.Control_Notice, error) {
	if notice == nil {
		return nil, nil
	}
	own, _ := m.store.MetaRoute()
	m.router.Directory().SetMeta(own) // the caller needs the latest members
	ns := &m.notices
	return sched.WithLock(ctx, ns.lock, func() ([]*pb.Control_Notice, error) {
		nodes := m.known.Load().Nodes
		if err := m.saveKnown(); err != nil { // first, since a loss ends its notices
			return nil, err
		}
		next := slices.DeleteFunc(slices.Clone(ns.stored), func(old *pb.Control_Notice) bool {
			n := meta.FindNode(nodes, old.Node)
			return old.Call == notice.Call || n != nil && n.Gone()
		})
		if notice.Node != 0 {
			next = append(next, notice.CloneVT())
		}
		if !slices.Equal(next, ns.stored) {
			if err := m.write(noticesFile, &pb.Control_Meet{Notices: next}); err != nil {
				return nil, err
			}
			ns.stored = next
		}
		return next, nil
	})
}

func (m *member) loadNotices() error {
	file := &pb.Control_Meet{}
	if err := m.node.folder.read(noticesFile, file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.notices.stored = file.Notices
	return nil
}

// giveNotice tells most of all the nodes that a call may give one up, and returns the nodes that any call may have given up.
func (m *member) giveNotice(ctx context.Context, notice *pb.Control_Notice) (doubtful []uint32, _ error) {
	for patience := firstPatience; patience <= callTimeout; patience *= 4 {
		// The node itself counts against, or two majorities need not share a node.
		if v := m.canvass(ctx, notice.Node, notice, patience); 2*len(v.answered) > v.asked+1 {
			return v.doubtful, nil
		}
	}
	return nil, m.reachesFew(pb.Code_UNAVAILABLE, notice.Node)
}

// withdraw ends the notice of a call that has declared nothing, even if its caller has gone.
func (m *member) withdraw(notice *pb.Control_Notice) {
	m.canvass(m.ctx, notice.Node, &pb.Control_Notice{Call: notice.Call}, callTimeout)
}

// tellMost reports whether most of the nodes but one have stored this node's news.
func (m *member) tellMost(ctx context.Context, but uint32) bool {
	for patience := firstPatience; patience <= callTimeout; patience *= 4 {
		if v := m.canvass(ctx, but, &pb.Control_Notice{}, patience); 2*len(v.answered) > v.asked {
			return true
		}
	}
	return false
}

// answers is what a canvass brings.
type answers struct {
	asked    int
	answered []*pb.Node
	// doubtful holds the nodes that a notice names.
	doubtful []uint32
}

// canvass swaps news with every active node but one, and passes on a notice, which may be empty.
func (m *member) canvass(ctx context.Context, but uint32, notice *pb.Control_Notice, patience time.Duration) (v answers) {
	rest := slices.DeleteFunc(m.activeNodes(), func(n *pb.Node) bool { return n.Id == but })
	ctx, cancel := m.rt.WithTimeout(ctx, patience)
	defer cancel()
	req := m.meetRequest()
	req.GetMeet().Notice = notice
	v.asked = len(rest)
	for i, answer := range m.control.AskAll(ctx, rest, req) {
		if news := answer.GetControl().GetMeet(); news != nil {
			m.hear(news)
			v.answered = append(v.answered, rest[i])
			for _, standing := range news.Notices {
				if !slices.Contains(v.doubtful, standing.Node) {
					v.doubtful = append(v.doubtful, standing.Node)
				}
			}
		}
	}
	return v
}
