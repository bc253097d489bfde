package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// stopAllButTheLast leaves one node of nine, which waits to be trusted. It also returns a node that shares no range with it,
// and is not among the next three by id.
func (l *lab) stopAllButTheLast() (waiting, far *machine) {
	machines, c := l.cluster(9, client.Settings{}, alphabet()[:3]...)
	l.driver.Sleep(30 * time.Second)
	r := l.ranges(c)[1]
	id := r.Voters[0]
	far = machines[slices.IndexFunc(machines, func(m *machine) bool {
		other := m.node.Router().Self()
		return (other+9-id)%9 > 3 && !slices.ContainsFunc(l.ranges(c), func(r client.Range) bool {
			return slices.Contains(r.Voters, id) && slices.Contains(r.Voters, other)
		})
	})]
	waiting = machines[id-1]
	l.stop(machines...)
	l.start(waiting)
	return waiting, far
}

// trustNow gives a waiting node an operator's word, with a reason by which the entry is found.
func (l *lab) trustNow(m *machine, timeout time.Duration) error {
	ask := func(req *pb.Request) *pb.Response {
		var resp *pb.Response
		answered := l.driver.NewSignal()
		m.node.Handle(req, func(r *pb.Response) { resp = r; answered.Notify() })
		answered.Wait(context.Background(), time.Minute)
		return resp
	}
	l.driver.Sleep(10 * time.Second)
	w := ask(&pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().GetStore().GetWaiting()
	trust := &pb.Request_Trust{Trust: &pb.Trust{Incarnation: w.GetIncarnation(), Stopped: w.GetUnreachable()}}
	if resp := ask(&pb.Request{Reason: "first", TimeoutMs: uint32(timeout.Milliseconds()), Op: trust}); resp.Error != nil {
		return resp.Error
	}
	return nil
}

// expectTrustLogged loses a node's disk, starts the others, and finds its entry.
func (l *lab) expectTrustLogged(lost *machine) {
	l.stop(l.machines...)
	others := slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m == lost })
	l.start(others...)
	c := l.client(others...)
	l.within(2*time.Minute, func() error {
		status, _ := c.Status(ctx)
		for _, n := range status.Nodes {
			if w := n.Waiting; w != nil && len(w.Unreachable) == 1 {
				_ = c.Trust(ctx, *w)
			}
		}
		for e, err := range c.AuditLog(ctx, client.AuditOptions{Action: "node trust"}) {
			if err != nil || e.Reason == "first" && !e.OutcomeUnknown {
				return err
			}
		}
		return errors.New("the first trust has no entry")
	})
}

func TestAuditEntryGoesToTheOnlyOtherNodeThatIsUp(t *testing.T) {
	inLab(t, func(l *lab) {
		waiting, far := l.stopAllButTheLast()
		l.start(far)
		l.must(l.trustNow(waiting, 3*time.Second))
		l.expectTrustLogged(waiting)
	})
}

// The meta range stays down.
func TestAuditEntryGoesToANodeThatReturnsLater(t *testing.T) {
	inLab(t, func(l *lab) {
		waiting, far := l.stopAllButTheLast()
		l.must(l.trustNow(waiting, 3*time.Second))
		l.start(far)
		l.driver.Sleep(15 * time.Second)
		l.expectTrustLogged(waiting)
	})
}

func TestChangeIsNotAcknowledgedWhileItsEntryIsOnItsWay(t *testing.T) {
	inLab(t, func(l *lab) {
		waiting, far := l.stopAllButTheLast()
		l.start(far)
		l.network.Sturdy = true // a call that broke would show the node to be alone
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetKeepAudit() != nil {
				return 800 * time.Millisecond, false
			}
			return 0, false
		}
		err := l.trustNow(waiting, 500*time.Millisecond)
		l.check(pb.Is(err, pb.Code_INTERRUPTED), "with no time for the entry, the trust gave %v", err)
	})
}
