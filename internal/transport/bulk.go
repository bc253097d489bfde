package transport

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// sizeHeader announces a Call's size, so that the node can refuse it without reading it.
	sizeHeader = "ebb-size"
	// waitHeader says that the caller sends nothing until the node has room, and for how many
	// milliseconds it will wait for that. The node then sends roomHeader.
	waitHeader, roomHeader = "ebb-wait", "ebb-room"
)

// bulkCall is an encoded request that will go by Call.
type bulkCall struct {
	id   uint64
	body []byte
	rows bool // the answer is a page of them
}

// callBulk makes one Call. The link's pings watch over it.
func (p *peer) callBulk(l *link, client func() (*grpc.ClientConn, error), b bulkCall) {
	ctx, abort := context.WithCancel(l.ctx)
	defer abort()
	p.mu.Lock()
	c, waiting := p.calls[b.id]
	if waiting {
		c.abort = abort
		p.calls[b.id] = c
	}
	p.mu.Unlock()
	if !waiting {
		return
	}
	resp := p.invoke(ctx, client, b, c.expires-now())
	p.mu.Lock()
	_, waiting = p.take(b.id)
	p.mu.Unlock()
	if waiting {
		p.pool.permits.Learn(resp)
		c.done(resp)
	}
}

func (p *peer) invoke(ctx context.Context, client func() (*grpc.ClientConn, error), b bulkCall, timeout time.Duration) *pb.Response {
	var stream grpc.ClientStream
	waits := len(b.body) > largeRequest
	if waits {
		// A request that is let in too late to finish leaves its caller in doubt.
		work := time.Second + time.Duration(len(b.body)>>20)*time.Second/4
		ctx = metadata.AppendToOutgoingContext(ctx, waitHeader, strconv.FormatInt(min(max(timeout-work, 0), maxGateWait).Milliseconds(), 10))
	}
	conn, err := client()
	if err == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, sizeHeader, strconv.Itoa(len(b.body)))
		stream, err = conn.NewStream(ctx, new(grpc.StreamDesc), pb.Ebb_Call_FullMethodName)
	}
	if err != nil {
		return pb.Failure(p.pool.refusal(p.address, err))
	}
	if !waits || hasRoom(stream) {
		_ = stream.SendMsg(mem.SliceBuffer(b.body)) // RecvMsg says why it failed
	}
	resp := new(pb.Response)
	var into any = resp
	if b.rows {
		into = inPlace{resp}
	}
	if err := stream.RecvMsg(into); err != nil {
		refusal := p.pool.refusal(p.address, err)
		if status.Code(err) != codes.Unauthenticated {
			refusal.Code = pb.Code_INTERRUPTED
		}
		return pb.Failure(refusal)
	}
	return resp
}

// hasRoom waits for the node to ask for a request or to refuse it.
func hasRoom(stream grpc.ClientStream) bool {
	header, _ := stream.Header() // RecvMsg says why it failed
	return len(header[roomHeader]) > 0
}
