package txn

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Transactions that need the same lock may be anchored on any number of nodes, whose groups would take it in turn.
// So a member that must lock a busy key is delegated to the leader of its home, where all of them meet in one queue.
// The request is a Commit, since it too must not be sent twice.

// delegate has the leader of a key's range run a member, once its round has been heard. One that must run alone comes back.
func (c *Coordinator) delegate(m *member, to []byte) {
	c.afterOwnRound(m, func() {
		g := &pb.Group{Members: []*pb.Txn{m.txn}, Span: keys.Point(to), Delegated: true, Clearing: m.clears}
		forget := c.onCancel(m, func() { c.passCancel(m, to) })
		c.starter.Start(&pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Id: c.newID(), Anchor: to, Group: g}}}, m.deadline, func(response *pb.Response, err error) {
			forget()
			switch result := response.GetCommit().GetGroup(); {
			case err != nil:
				m.answer(pb.Failure(forSender(err)))
			case len(result.LeftOut) == 0:
				c.heat.learn([]*member{m}, keys.All(), result.Heat)
				c.clearing.contended.note(c.rt.Mono(), result.Contended...)
				c.answerQuorumAcked(m, result.Results[0])
			case result.LeftOut[0].Error != nil:
				m.answer(pb.Failure(result.LeftOut[0].Error))
			default:
				m.alone = true
				c.enqueue(m)
			}
		})
	})
}

// forSender returns the error of a commit as the transaction's sender should hear it. If the outcome
// is unknown it retries, and the anchor tells that try whether this one committed.
func forSender(err error) error {
	if pb.Is(err, pb.Code_UNKNOWN_OUTCOME) && !pb.AsError(err).Settled {
		return pb.Errorf(pb.Code_INTERRUPTED, "%s", pb.AsError(err).Message)
	}
	return err
}

// Adopt runs the transaction that another node has delegated in a request. It never blocks.
func (c *Coordinator) Adopt(req *pb.Request, done func(*pb.Response)) {
	if !c.clock.Observe(req.Clock) {
		done(pb.Failure(pb.Errorf(pb.Code_UNAVAILABLE, "the clock of the transaction's home is behind its coordinator's")))
		return
	}
	// A refusal goes inside the answer, since it is for the transaction's sender to act on, and not for the node's router.
	reply := func(result *pb.GroupResult) {
		done(&pb.Response{Result: &pb.Response_Commit{Commit: &pb.CommitResult{Group: result}}})
	}
	g, timeout := req.GetCommit().Group, time.Duration(req.TimeoutMs)*time.Millisecond
	m, ok := c.admit(g.Members[0], c.rt.Mono()+timeout-min(timeout/5, 2*mostLate), func(response *pb.Response) {
		if result := response.GetTxn(); result != nil {
			reply(&pb.GroupResult{Results: []*pb.TxnResult{result}, Heat: c.heat.of(g.Members[0]), Contended: c.clearing.contended.of(c.rt.Mono(), g.Members[0])})
		} else {
			reply(&pb.GroupResult{LeftOut: []*pb.LeftOut{{Error: response.Error}}})
		}
	})
	if ok {
		m.delegated, m.clears = true, g.Clearing
		c.enqueue(m)
	}
}
