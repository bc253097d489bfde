package route

import (
	"cmp"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
)

// message returns the request for one try. A node may still hold the previous one, so it is never reused.
func (c *call) message(to target, timeout time.Duration) *pb.Request {
	now, date := c.times(to)
	var req *pb.Request
	if c.doubts == 0 {
		c.start = date
	}
	if t := c.txn; t != nil {
		m := &struct {
			req pb.Request
			op  pb.Request_Txn
			txn pb.Txn
		}{txn: pb.Txn{
			Client: c.client, Sequence: c.sequence, Attempt: c.doubts, Start: c.start, Sent: date, Age: cmp.Or(t.Age, c.ageAt(now)),
			Conditions: t.Conditions, Then: t.Then, Otherwise: t.Otherwise, Reads: t.Reads, Tag: t.Tag, Claim: t.Claim, Yields: t.Yields,
			User: t.User, Alone: t.Alone, Force: t.Force, Anchor: t.Anchor, Idempotency: t.Idempotency,
		}}
		m.op.Txn, m.req.Op, req = &m.txn, &m.op, &m.req
	} else {
		req = &pb.Request{Op: c.req.Op}
		if c.sequence != 0 {
			req.Call = c.identity()
		}
	}
	req.Node, req.Cluster, req.Clock = to.node, c.r.dir.Cluster(), now
	req.TimeoutMs = uint32((timeout + time.Millisecond - 1) / time.Millisecond)
	req.Meta, req.Pinned, req.User, req.Wide = c.req.Meta, c.req.Pinned, c.req.User, c.req.Wide
	req.Source, req.Reason, req.Token = c.req.Source, c.req.Reason, c.req.Token
	req.HiddenErasures = c.r.hiddenErasures.Load()
	return req
}

// ageAt returns about when a transaction's call began in cluster time, given the router's clock. A client's stands still between responses.
func (c *call) ageAt(now int64) int64 {
	if heard := time.Duration(c.r.heard.Load()); heard != 0 {
		return now + (c.begun - heard).Microseconds()
	}
	return c.age
}

// reply is where one try's response lands. It is reused unless its caller left without it.
type reply struct {
	arrived sched.Signal
	resp    *pb.Response
	done    func(*pb.Response)
}

// realReplies serves all the routers of a process, so that the next call finds a reply in the processor's cache.
var realReplies = newReplies(sched.Real)

func newReplies(rt sched.Runtime) *sync.Pool {
	return &sync.Pool{New: func() any { return newReply(rt) }}
}

func newReply(rt sched.Runtime) *reply {
	p := &reply{arrived: rt.NewSignal()}
	p.done = func(resp *pb.Response) {
		p.resp = resp
		p.arrived.Notify()
	}
	return p
}

// errAbandoned is the error of a try whose caller stopped waiting.
var errAbandoned = pb.Errorf(pb.Code_INTERRUPTED, "no answer")

var errNoAddress = pb.Errorf(pb.Code_UNREACHABLE, "its address is not known")

// try sends the request once and waits for the response.
func (c *call) try(to target, timeout time.Duration) (resp *pb.Response) {
	t, refusal := c.address(to, timeout)
	if refusal != nil {
		return refusal
	}
	if _, times := c.r.cfg.Network.(Uploader); times && c.unbound != nil {
		defer c.rebind(c.unbind(), c.r.rt.Mono(), timeout)
	}
	if s := stopwatch.Of(c.ctx); s != nil {
		answered := s.Send(to.node, t.req)
		defer func() { answered(resp) }()
	}
	p := c.r.replies.Get().(*reply)
	c.send(t, p.done)
	arrived, waited := c.await(to, p.arrived)
	if !arrived {
		c.cancelTry(to)
		return &pb.Response{Error: errAbandoned}
	}
	resp, p.resp = p.resp, nil
	c.r.replies.Put(p)
	if waited > TryLife && resp.Error.GetCode() == pb.Code_STALE {
		// It may be the refusal of a late copy. The next try must not have this one's number, or it would renew both.
		resp.Error = pb.Errorf(pb.Code_INTERRUPTED, "%s", resp.Error.Message)
	}
	return c.receive(t, resp)
}

// outgoing is a try that is ready to be sent.
type outgoing struct {
	req *pb.Request
	to  target
	// address is empty for this node.
	address string
	// link is nil unless the try is for another node, and may go through a relay. via is the one that it goes through, or zero.
	link *link
	via  target
}

// address makes a try, or returns why none can be sent.
func (c *call) address(to target, timeout time.Duration) (t outgoing, refusal *pb.Response) {
	r, req := c.r, c.message(to, timeout)
	if c.permits != nil {
		req = c.permits.Attach(req)
	}
	if refusal := c.origin.vouch(req); refusal != nil {
		c.barred = true
		return t, &pb.Response{Error: refusal}
	}
	if t, refusal = r.way(to, req); t.address != "" && c.hasEffect() {
		req.Serial = r.serials.next(to.node)
	}
	return t, refusal
}

// way returns how a request reaches its target, or why it cannot.
func (r *Router) way(to target, req *pb.Request) (t outgoing, refusal *pb.Response) {
	if t.req, t.to = req, to; r.cfg.Local != nil && to.node == r.cfg.Self && to.node != 0 {
		return t, nil
	}
	// A snapshot is of no use to a replica that its leader cannot reach.
	if t.address = r.addressOf(to); to.node != 0 && req.GetSnapshotChunk() == nil {
		t.link = r.link(to.node)
		if t.via = t.link.relay(); t.via != (target{}) {
			t.address, req.Relay = r.addressOf(t.via), true
		}
	}
	if t.address == "" {
		return t, pb.Failure(errNoAddress)
	}
	return t, nil
}

func (c *call) send(t outgoing, done func(*pb.Response)) {
	if t.address == "" {
		c.r.cfg.Local(t.req, done)
	} else {
		c.transmit(t, done)
	}
}

// receive learns from a try's response. It blocks only after a failure.
func (c *call) receive(t outgoing, resp *pb.Response) *pb.Response {
	r := c.r
	if r.Hear(resp); c.permits != nil {
		c.permits.Learn(resp)
	}
	if r.hearOfErasures(resp.HiddenErasures); len(resp.Erased) > 0 {
		NoteErased(c.ctx, resp.Erased)
	}
	c.origin.hearTicket(resp)
	if r.hearNews(t, resp); t.link != nil {
		if why := t.link.noteAnswer(resp, t.via, c.seg); why != "" {
			return pb.Failure(pb.Errorf(resp.Error.Code, "%s, and %s", resp.Error.Message, why))
		}
	}
	return c.correct(t, resp)
}

func misaddressed(e *pb.Error) bool {
	return e.GetCode() == pb.Code_UNREACHABLE || e.GetCode() == pb.Code_WRONG_NODE
}
