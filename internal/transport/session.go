package transport

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// session is the node's end of a connection for requests.
type session struct {
	conn    *conn
	memory  *Memory
	caller  Caller
	node    bool
	rereads rereads
}

func newSession(memory *Memory, caller Caller, node bool) *session {
	s := &session{memory: memory, caller: caller, node: node}
	s.conn = newConn(s)
	s.conn.answers = &memory.responses
	return s
}

func (*session) received()    {}
func (*session) closed(error) {}

// receive gives each request memory of its own: one that waits seconds for a lock must not hold that of the
// hundreds that came with it.
func (s *session) receive(data []byte) error {
	var unchecked []byte
	req := pb.DecodeUsualRequest(data)
	if req == nil {
		req, unchecked = new(pb.Request), data
		if checkParts(data, req) != nil { // a frame is too short for too many
			return breach("a request that is malformed, or nested too deeply")
		}
		if err := unmarshal(req, data); err != nil {
			return err
		}
	}
	if grant, ok := s.admit(s.conn.ctx, req, len(data), patience{}); ok {
		s.serve(req, unchecked, grant)
	}
	return nil
}

// expect reserves a long request's memory before any of it is read.
func (s *session) expect(ctx context.Context, t *pb.Transfer, offered bool) *arrival {
	head, size, arrived := t.Head, int(t.Size), now()
	if head == nil {
		head = new(pb.Request)
	}
	if head.Id = t.Id; size > MaxRequest+idBytes || size > maxUnasked && !offered {
		s.conn.close(breach("a request of %d bytes", size))
		return nil
	}
	grant, ok := s.admit(ctx, head, size, patienceOf(t))
	if !ok {
		return nil
	}
	buf := Buffers.Get(size)
	abandon := func() { s.memory.Release(grant) }
	decode := func() {
		defer Buffers.Put(buf)
		if refusal := checkParts(*buf, head); refusal != nil {
			abandon()
			s.refuse(head, refusal)
		} else if req, err := decodeLong(*buf); err != nil {
			abandon()
			s.conn.close(err)
		} else {
			if spent := uint32((now() - arrived).Milliseconds()); req.TimeoutMs > 0 {
				// The caller's time ran while the request waited and was read.
				req.TimeoutMs -= min(spent, req.TimeoutMs-1)
			}
			s.serve(req, *buf, grant)
		}
	}
	return &arrival{buf: *buf, abandon: abandon, complete: func(time.Duration) error {
		go decode()
		return nil
	}}
}

// decodeLong decodes a request whose parts have been counted. A full group's commit is a little too long for a frame.
func decodeLong(data []byte) (*pb.Request, error) {
	if len(data) <= 4*maxFrame {
		if req := pb.DecodeUsualRequest(data); req != nil {
			return req, nil
		}
	}
	req := new(pb.Request)
	return req, unmarshal(req, data)
}

// admit reserves a request's memory, or refuses it.
func (s *session) admit(ctx context.Context, head *pb.Request, size int, p patience) (_ Grant, ok bool) {
	// Answers that report no read are never dropped, so a caller that takes none must be stopped here.
	if s.conn.backlog.Load() > maxBacklog+maxUnsent {
		s.memory.refused.Add(1)
		s.refuse(head, ErrNoMemory)
		return Grant{}, false
	}
	grant, refusal := s.memory.admit(ctx, s.node, size, p)
	if refusal != nil {
		s.refuse(head, refusal)
	}
	return grant, refusal == nil
}

func (s *session) refuse(head *pb.Request, refusal *pb.Error) {
	if s.caller.Refused != nil {
		s.caller.Refused(head)
	}
	resp := &pb.Response{Id: head.Id, Error: refusal, Busy: refusal.Code == pb.Code_OVERLOADED}
	s.answer(resp, resp.SizeVT(), 0)
}

// serve hands a request to the node. data is its encoding, if that may have anything unknown.
//
// If there is no memory, or the caller is not taking its responses, a read's larger answer is dropped for a refusal.
// Any other may report a write, and is kept.
func (s *session) serve(req *pb.Request, data []byte, grant Grant) {
	timeoutMs, read := req.TimeoutMs, asRead(req)
	reserved, ok := s.reserveAnswer(read)
	if !ok {
		s.memory.Release(grant)
		refusal := &pb.Response{Id: req.Id, Clock: s.rereads.clock.Load(), Error: ErrNoMemory}
		s.answer(refusal, refusal.SizeVT(), 0)
		return
	}
	done := func(resp *pb.Response) {
		s.memory.Release(grant)
		size := resp.SizeVT()
		if read != nil && !s.keepsAnswer(read, int64(size), reserved, resp.Clock) {
			resp = &pb.Response{Id: resp.Id, Clock: resp.Clock, Error: ErrNoMemory}
			size = resp.SizeVT()
		}
		if s.answer(resp, size, timeoutMs); reserved > 0 {
			s.rereads.reserved.Add(-reserved)
		}
	}
	// Decoding keeps the fields and the values of enums that this build lacks. They would be logged
	// and stored with the rest, and every node that read them would stop.
	if !s.node && len(data) > 0 {
		if err := pb.CheckKnown(req, data); err != nil {
			done(&pb.Response{Id: req.Id, Error: pb.Errorf(pb.Code_INVALID, "the node does not understand the request: %v", err)})
			return
		}
	}
	s.caller.Handle(req, done)
}

// answer queues a response. A long one to a node is given up once that node surely has, if it has a timeout.
// A client waits for as long as answers keep arriving, and declines those that it no longer wants.
func (s *session) answer(resp *pb.Response, size int, timeoutMs uint32) {
	c := s.conn
	page := resp.GetPage().GetRows()
	if size <= maxFrame && cap(page) < rows.BufferBytes {
		c.send(kindMessage, resp, size)
		c.flush()
		return
	}
	var t *transfer
	if page != nil {
		t = &transfer{Transfer: new(pb.Transfer), body: pagePieces(resp), recycle: func() { rows.Recycle(page) }}
	} else if resp.GetGet() != nil && size > maxUnasked {
		t = &transfer{Transfer: new(pb.Transfer), body: getPieces(resp)}
	} else {
		t = transferOf(resp, size)
	}
	if t.Id = resp.Id; timeoutMs > 0 && s.node {
		t.expires = now() + time.Duration(timeoutMs)*time.Millisecond
	}
	c.mu.Lock()
	c.sendChunked(t)
	c.mu.Unlock()
	c.flush()
}
