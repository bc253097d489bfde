package transport

import (
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// maxBacklog is how many bytes of responses may wait for one caller before its requests go unread.
	maxBacklog = 16 << 20
	// evictAfter is how long a caller may leave its responses unread while memory for them is short.
	evictAfter = 5 * time.Second
)

// pipe is the node's end of one Pipe stream.
type pipe struct {
	service *Service
	stream  grpc.ServerStream
	caller  Caller
	wake    signal        // there is something to write
	room    signal        // the backlog has shrunk
	serving atomic.Int64  // requests not yet answered
	backlog atomic.Int64  // bytes of responses not yet sent
	sends   atomic.Uint64 // messages sent

	mu      sync.Mutex
	queue   []held
	pinged  bool
	drained bool // the caller will send no more
	closed  bool
}

type held struct {
	resp *pb.Response
	size int64
}

func (s *Service) pipe(stream grpc.ServerStream, caller Caller) error {
	p := &pipe{service: s, stream: stream, caller: caller, wake: newSignal(), room: newSignal()}
	defer p.close()
	p.update(func() { p.pinged = true }) // the greeting
	ended := make(chan error, 2)
	go func() { ended <- p.write() }()
	go func() {
		if err := p.read(); errors.Is(err, io.EOF) {
			p.update(func() { p.drained = true })
		} else {
			ended <- err
		}
	}()

	check := time.NewTicker(evictAfter)
	defer check.Stop()
	for sends, waited := uint64(0), false; ; sends, waited = p.sends.Load(), p.backlog.Load() > 0 {
		select {
		case err := <-ended:
			return err
		case <-check.C:
			if waited && p.sends.Load() == sends && s.responses.used.Load() > s.responses.limit/2 {
				return status.Error(codes.ResourceExhausted, "the caller is not reading its responses")
			}
		}
	}
}

// update changes what the writer has to do.
func (p *pipe) update(change func()) {
	p.mu.Lock()
	change()
	p.mu.Unlock()
	p.wake.notify()
}

func (p *pipe) close() {
	p.update(func() {
		for _, h := range p.queue {
			p.service.responses.give(h.size)
		}
		p.queue, p.closed = nil, true
	})
}

func (p *pipe) read() error {
	var batch pb.Requests
	in := &incoming{message: &batch, strict: !p.caller.node}
	for {
		for p.backlog.Load() > maxBacklog {
			select {
			case <-p.room:
			case <-p.stream.Context().Done():
				return p.stream.Context().Err()
			}
		}
		if err := p.stream.RecvMsg(in); err != nil {
			return err
		}
		if in.refusal != nil {
			return status.Error(codes.ResourceExhausted, in.refusal.Message)
		}
		if len(batch.Requests) == 0 {
			p.update(func() { p.pinged = true })
			continue
		}
		p.start(in, batch.Requests)
		clear(batch.Requests)
		batch.Requests = batch.Requests[:0]
	}
}

// start hands a batch to the node. Each request has memory of its own: one that waits seconds for a
// lock must not hold that of the hundreds that came with it.
func (p *pipe) start(in *incoming, requests []*pb.Request) {
	p.serving.Add(int64(len(requests)))
	ctx := p.stream.Context()
	for _, req := range requests {
		if refusal := in.checkKnown(req); refusal != nil {
			p.answer(&pb.Response{Id: req.Id, Error: refusal})
			continue
		}
		memory, refusal := p.service.admit(ctx, p.caller, req.SizeVT())
		if refusal != nil {
			p.caller.refused(req)
			p.answer(&pb.Response{Id: req.Id, Error: refusal, Busy: true})
			continue
		}
		p.caller.Handle(req, func(resp *pb.Response) {
			p.service.release(memory)
			p.answer(resp)
		})
	}
}

// answer queues a response. It runs on the node's loop, so the encoding is left to the writer.
func (p *pipe) answer(resp *pb.Response) {
	resp, size := p.service.hold(resp, p.backlog.Load() < maxBacklog)
	p.backlog.Add(size)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving.Add(-1)
	if p.closed {
		p.service.responses.give(size)
		return
	}
	if p.queue = append(p.queue, held{resp, size}); len(p.queue) == 1 {
		p.wake.notify()
	}
}

func (p *pipe) write() error {
	var queue []held
	var batch pb.Responses
	for {
		<-p.wake
		if p.serving.Load() > 0 {
			// Let the answers that are about to come join this batch.
			runtime.Gosched()
		}
		p.mu.Lock()
		queue, p.queue = p.queue, queue[:0]
		pinged, last := p.pinged, p.closed || p.drained && p.serving.Load() == 0
		p.pinged = false
		p.mu.Unlock()

		var err error
		if pinged {
			err = p.stream.SendMsg(&batch)
		}
		if err = errors.Join(err, p.send(queue, &batch)); err != nil || last {
			return err
		}
		clear(queue)
	}
}

// send writes responses in bounded batches. It gives back their memory even if the stream has failed.
func (p *pipe) send(queue []held, batch *pb.Responses) (err error) {
	var bytes int64
	for i, h := range queue {
		batch.Responses = append(batch.Responses, h.resp)
		if bytes += h.size; bytes < 2*batchBytes && i < len(queue)-1 {
			continue
		}
		if err == nil {
			err = p.stream.SendMsg(batch)
		}
		p.sends.Add(1)
		p.service.responses.give(bytes)
		if p.backlog.Add(-bytes)+bytes > maxBacklog {
			p.room.notify()
		}
		clear(batch.Responses)
		batch.Responses, bytes = batch.Responses[:0], 0
	}
	return err
}
