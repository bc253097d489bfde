package server

import (
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// slowNode admits tries as a node does, and keeps every get waiting until it is released.
type slowNode struct {
	stubNode
	router   *route.Router
	released chan struct{}
}

func (n slowNode) Router() *route.Router { return n.router }

func (n slowNode) Handle(req *pb.Request, done func(*pb.Response)) {
	resp := &pb.Response{Id: req.Id}
	if err := n.router.Admit(req); err != nil {
		resp.Error = pb.AsError(err)
	}
	go func() {
		if req.GetGet() != nil {
			<-n.released
		}
		done(resp)
	}()
}

// Its sender has been told that nothing was written, and may have written since under another number.
func TestTheCopyOfATryThatFoundNoMemoryIsNotServed(t *testing.T) {
	node := slowNode{router: route.New(route.Config{Runtime: sched.Real}), released: make(chan struct{})}
	listener, pool := must(net.Listen("tcp", "127.0.0.1:0")), transport.NewPool(transport.Config{})
	t.Cleanup(pool.Close)
	f := openFront(listener, frontConfig{node: node, memory: 1 << 20, loopback: true, logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(f.close)
	deliver := func(serial uint64, size int) pb.Code {
		txn, answer := &pb.Txn{Client: 1, Then: []*pb.Write{{Key: []byte("k"), Value: make([]byte, size)}}}, make(chan pb.Code)
		go pool.Send(listener.Addr().String(), &pb.Request{Serial: serial, Op: &pb.Request_Txn{Txn: txn}}, func(resp *pb.Response) { answer <- resp.Error.GetCode() })
		return <-answer
	}

	var gets sync.WaitGroup
	for range 1000 {
		gets.Add(1)
		pool.Send(listener.Addr().String(), &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{}}}, func(*pb.Response) { gets.Done() })
	}
	sizes := []int{1 << 10, 100 << 10} // in a frame, and in chunks
	for i, size := range sizes {
		if code := deliver(uint64(i+1), size); code != pb.Code_OVERLOADED {
			t.Errorf("a write of %d bytes to a node without memory ended in %v", size, code)
		}
	}
	close(node.released)
	gets.Wait()
	for i, size := range sizes {
		if code := deliver(uint64(i+1), size); code != pb.Code_INTERRUPTED {
			t.Errorf("the copy of the write of %d bytes was served", size)
		}
	}
}
