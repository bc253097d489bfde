package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

const plenty = 1 << 30

// answered sends until the address answers, as a router would on a machine busy enough to look silent.
func answered(t *testing.T, pool *Pool, address string, req *pb.Request) (resp *pb.Response) {
	t.Helper()
	eventually(t, "a call is answered", func() bool {
		resp = do(pool, address, req)
		return resp.Error == nil
	})
	return resp
}

func TestEachCallGetsItsOwnAnswer(t *testing.T) {
	service, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) { go echo(req, done) }})
	pools := []*Pool{newPool(t), poolWith(t, testTLS(t))}
	var callers sync.WaitGroup
	for i, size := range []int{1, 1, 1, 100, 5000, maxFrame - 30, maxFrame - 20, maxFrame, 200_000} {
		callers.Go(func() {
			for j := range 200 {
				pool, key := pools[j%2], fmt.Appendf(make([]byte, size), "%d.%d", i, j)
				req := get(key)
				if resp := answered(t, pool, address, req); !bytes.Equal(resp.GetGet().Versions[0].Value, key) || req.Id != 0 {
					t.Errorf("call %d.%d got another's answer, or was modified", i, j)
				}
			}
		})
	}
	callers.Wait()
	eventually(t, "all memory is given back", func() bool { return service.Held() == 0 })
}

func TestFailuresSayWhetherTheRequestMayHaveArrived(t *testing.T) {
	pool := newPool(t)
	closed := listen(t)
	closed.Close()
	wantCode(t, do(pool, closed.Addr().String(), get([]byte("k"))), pb.Code_UNREACHABLE)
	// A port that accepts and says nothing is what a paused process looks like.
	wantCode(t, do(pool, listen(t).Addr().String(), get([]byte("k"))), pb.Code_UNREACHABLE)
	wantCode(t, do(pool, closed.Addr().String(), get(make([]byte, MaxRequest))), pb.Code_LIMIT)

	for _, size := range []int{1, 2 * maxFrame} {
		pool := newPool(t)
		_, address := serve(t, plenty, Caller{Handle: func(*pb.Request, func(*pb.Response)) { pool.Close() }})
		wantCode(t, do(pool, address, get(make([]byte, size))), pb.Code_INTERRUPTED)
		wantCode(t, do(pool, address, get(make([]byte, size))), pb.Code_UNREACHABLE)
	}
}

// The node is paused as the connection is made, and goes on after the caller has given up.
func TestCallThatWasNotDeliveredNeverIs(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	service, address := startService(t, plenty, Caller{})
	service.Accept = func(net.Addr, *tls.ConnectionState, *pb.Greeting) (Caller, error) {
		<-resumed
		return Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			if string(req.GetGet().Keys[0]) != "later" {
				t.Errorf("a request of %d bytes was served", req.SizeVT())
			}
			echo(req, done)
		}}, nil
	}
	pool, answers := newPool(t), make(chan *pb.Response, 2)
	for _, size := range []int{1, 2 * maxFrame} {
		pool.Send(address, get(make([]byte, size)), func(resp *pb.Response) { answers <- resp })
	}
	wantCode(t, <-answers, pb.Code_UNREACHABLE)
	wantCode(t, <-answers, pb.Code_UNREACHABLE)
	close(resumed)
	answered(t, pool, address, get([]byte("later")))
}

func TestTimeout(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: func(*pb.Request, func(*pb.Response)) {}})
	for _, size := range []int{1, 2 * maxFrame} {
		req := get(make([]byte, size))
		req.TimeoutMs = 50
		wantCode(t, do(newPool(t), address, req), pb.Code_INTERRUPTED)
	}
}

func TestSlowAnswerIsNotSilence(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		time.AfterFunc(4*deadAfter, func() { echo(req, done) })
	}})
	if resp := do(newPool(t), address, get([]byte("k"))); resp.Error != nil {
		t.Fatal(resp.Error)
	}
}

func TestSlowNetworkIsNotSilence(t *testing.T) {
	const size, rate = 1 << 20, 1 << 19
	var delivered atomic.Bool
	_, address := serve(t, plenty, Caller{
		Handle: func(req *pb.Request, done func(*pb.Response)) { done(valueResponse(req.Id, make([]byte, size))) },
		Deliver: func(p *pb.Packet) {
			if len(p.Messages) > 0 {
				delivered.Store(true)
			}
		},
	})
	w, pool := newRoute(t, address, rate), newPool(t)
	if resp := do(pool, w.address, get([]byte("k"))); resp.Error != nil {
		t.Fatal(resp.Error)
	}
	large := &pb.Packet{Messages: make([]*pb.RangeMessage, size/2)}
	for i := range large.Messages {
		large.Messages[i] = new(pb.RangeMessage)
	}
	pool.SendPacket(w.address, large)
	eventually(t, "the large packet arrives", func() bool {
		pool.SendPacket(w.address, new(pb.Packet))
		return delivered.Load()
	})
}

func TestConnectionsLostInAPartitionAreReplaced(t *testing.T) {
	var last atomic.Int64
	_, address := serve(t, plenty, Caller{Handle: echo, Deliver: func(p *pb.Packet) {
		if p.Clock <= last.Swap(p.Clock) {
			t.Errorf("packet %d came out of order", p.Clock)
		}
	}})
	w, pool := newRoute(t, address, 0), newPool(t)
	var clock int64
	packetsArrive := func() {
		from := clock
		eventually(t, "packets arrive", func() bool {
			clock++
			pool.SendPacket(w.address, &pb.Packet{Clock: clock})
			return last.Load() > from
		})
	}
	answered(t, pool, w.address, get([]byte("k")))
	packetsArrive()

	w.cut.Store(true)
	clock++
	pool.SendPacket(w.address, &pb.Packet{Clock: clock})
	wantCode(t, do(pool, w.address, get([]byte("k"))), pb.Code_INTERRUPTED)
	inline := false
	pool.Send(w.address, get([]byte("k")), func(resp *pb.Response) {
		inline = resp.Error.GetCode() == pb.Code_UNREACHABLE
	})
	if !inline {
		t.Error("a call to a silent peer was not refused at once")
	}

	w.cut.Store(false)
	answered(t, pool, w.address, get([]byte("k")))
	packetsArrive()
}

func TestSilenceAllowsForASlowPeer(t *testing.T) {
	verdictAfter := func(s *silence, at time.Duration) (waited time.Duration, pings int) {
		for s.quiet = 0; ; {
			waited += tick
			switch s.tick(at, s.reads) {
			case dead:
				return waited, pings
			case suspect:
				pings++
			}
		}
	}
	var s silence
	s.connected(0, 300*time.Millisecond)
	if waited, pings := verdictAfter(&s, time.Hour); waited != deadAfter+600*time.Millisecond || pings != 1 {
		t.Errorf("on a long network: dead after %v and %d pings", waited, pings)
	}
	s.answered(0)
	if waited, _ := verdictAfter(&s, 0); waited <= deadAfter {
		t.Errorf("just after a slow start: dead after %v", waited)
	}
	// However much time passes between ticks, as when this process is paused, only ticks count.
	if waited, _ := verdictAfter(&s, time.Hour); waited != deadAfter {
		t.Errorf("on a short network: dead after %v", waited)
	}
}

func TestAnOverduePeerKeepsItsCallsButGetsNoMoreReads(t *testing.T) {
	p := newPeer(newPool(t), "slow")
	p.dialled.Store(true)
	p.watched = true // the test does the ticking
	p.silence.noteLag(now()+time.Hour, maxLag)
	send := func(req *pb.Request) *pb.Error {
		refusal, _ := p.send(req, req.SizeVT(), nil, func(resp *pb.Response) { t.Errorf("a call ended with %v", resp.Error) })
		return refusal
	}
	for waited := time.Duration(0); waited < deadAfter; waited += tick {
		if refusal := send(get([]byte("k"))); refusal != nil {
			t.Fatalf("after %v: %v", waited, refusal)
		}
		p.tick()
	}
	wantCode(t, &pb.Response{Error: send(get([]byte("k")))}, pb.Code_UNREACHABLE)
	if refusal := send(&pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}); refusal != nil {
		t.Errorf("a request that has no other node to go to: %v", refusal)
	}
	// With no call waiting there are no ticks, so nothing else would end the refusals.
	clear(p.calls)
	if refusal := send(get([]byte("k"))); refusal != nil {
		t.Errorf("once the calls had timed out: %v", refusal)
	}
}

func TestRequestsPastTheBudgetAreRefused(t *testing.T) {
	const memory = 2 << 20
	release := make(chan struct{})
	service, address := serve(t, memory, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		go func() {
			<-release
			done(&pb.Response{Id: req.Id})
		}()
	}})
	pool := newPool(t)
	var calls sync.WaitGroup
	var refused atomic.Int64
	for i := range 200 {
		calls.Add(1)
		pool.Send(address, get(make([]byte, 20_000+i%2*maxFrame)), func(resp *pb.Response) {
			if resp.Error.GetCode() == pb.Code_OVERLOADED {
				refused.Add(1)
			}
			calls.Done()
		})
	}
	eventually(t, "most calls are refused", func() bool { return refused.Load() > 150 })
	if held := service.Held(); held > memory {
		t.Errorf("%d bytes are held, past the budget of %d", held, memory)
	}
	close(release)
	calls.Wait()
	eventually(t, "all memory is given back", func() bool { return service.Held() == 0 })
}

func TestWaitingRequestsHoldOnlyTheirOwnMemory(t *testing.T) {
	const batches, each = 20, 200
	var waiting atomic.Int64
	service, address := serve(t, 2<<20, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		if string(req.GetGet().Keys[0]) == "locked" {
			waiting.Add(1)
		} else {
			echo(req, done)
		}
	}})
	pool := newPool(t)
	for range batches {
		var calls sync.WaitGroup
		pool.Send(address, get([]byte("locked")), func(*pb.Response) {})
		for range each {
			calls.Add(1)
			pool.Send(address, get([]byte("k")), func(*pb.Response) { calls.Done() })
		}
		calls.Wait()
	}
	if service.Refused() > 0 {
		t.Errorf("%d requests were refused while only %d waited", service.Refused(), waiting.Load())
	}
}

// The node may have a caller's reads in hand, all admitted, before it answers the first.
func TestAnswersToReadsAreDroppedWhenMemoryIsShort(t *testing.T) {
	const memory, asked = 16 << 20, 200
	page := func() *pb.Response {
		return &pb.Response{Result: &pb.Response_Page{Page: &pb.PageResult{Rows: make([]byte, 1<<20)}}}
	}
	wide := func() *pb.Response {
		return &pb.Response{Result: &pb.Response_Wide{Wide: &pb.WideResult{Parts: []*pb.WideResult_Part{{Response: page()}}}}}
	}
	for name, test := range map[string]struct {
		request *pb.Request
		answer  func() *pb.Response
		dropped bool
	}{
		"page":         {&pb.Request{Op: &pb.Request_Page{Page: &pb.Page{}}}, page, true},
		"wide page":    {&pb.Request{Wide: true, Op: &pb.Request_Page{Page: &pb.Page{}}}, wide, true},
		"wide resolve": {&pb.Request{Wide: true, Op: &pb.Request_Resolve{Resolve: &pb.Resolve{}}}, wide, false},
	} {
		var waiting []func(*pb.Response)
		s := newSession(NewMemory(memory), Caller{Handle: func(_ *pb.Request, done func(*pb.Response)) { waiting = append(waiting, done) }}, true)
		for range asked {
			if err := s.receive(marshal(test.request)); err != nil {
				t.Fatal(err)
			}
		}
		for _, done := range waiting {
			done(test.answer())
		}
		if held := s.memory.Held(); (held <= memory) != test.dropped || (s.memory.Refused() > 0) != test.dropped {
			t.Errorf("%s: %d MiB are held, and %d answers were dropped", name, held>>20, s.memory.Refused())
		}
	}
}

func TestCallerThatDoesNotReadCannotExhaustMemory(t *testing.T) {
	const memory, asked = 256 << 20, 1000
	value := make([]byte, 1<<20)
	var served atomic.Int64
	service, address := serve(t, memory, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		done(valueResponse(req.Id, value))
		served.Add(1)
	}})
	conn := greeted(t, address)
	for range 2 * asked {
		if err := writeFrame(conn, "", kindMessage, get([]byte("k"))); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "everything is served or refused", func() bool { return served.Load()+int64(service.Refused()) >= 2*asked })
	if held := service.Held(); held < maxBacklog/2 || held > memory {
		t.Errorf("%d MiB are held for a caller that asked for %d", held>>20, 2*asked)
	}
	answered(t, newPool(t), address, get([]byte("k")))
	conn.Close()
	eventually(t, "all memory is given back", func() bool { return service.Held() == 0 })
}

// Small answers are never dropped, so the node must stop reading, and in the end put the caller out.
func TestCallerThatDoesNotReadIsLeftUnreadAndThenEvicted(t *testing.T) {
	t.Parallel()
	value := make([]byte, SmallResponse/2)
	memory, address := serve(t, 8<<20, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) { done(valueResponse(req.Id, value)) }})
	conn, most := greeted(t, address), int64(0)
	if err := conn.SetDeadline(time.Now().Add(4 * evictAfter)); err != nil {
		t.Fatal(err)
	}
	var err error
	for ; err == nil; most = max(most, memory.Held()) {
		err = writeFrame(conn, "", kindMessage, get(make([]byte, 100)))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) || most < maxUnsent/2 || most > 2*maxUnsent {
		t.Errorf("%d MiB were held, and the caller ended with %v", most>>20, err)
	}
	eventually(t, "all memory is given back", func() bool { return memory.Held() == 0 })
}

func TestPagesOutliveTheBuffersThatCarriedThem(t *testing.T) {
	content := func(id int64) []byte { return bytes.Repeat([]byte{byte(id)}, 600<<10) }
	_, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		page := &pb.PageResult{At: req.GetPage().At, Rows: append(rows.Buffer(), content(req.GetPage().At)...)}
		done(&pb.Response{Id: req.Id, Result: &pb.Response_Page{Page: page}})
	}})
	pool := newPool(t)
	var pages [40]*pb.PageResult
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			for i := caller; i < len(pages); i += 4 {
				page := &pb.Page{At: int64(i), Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}
				pages[i] = answered(t, pool, address, &pb.Request{Op: &pb.Request_Page{Page: page}}).GetPage()
			}
		})
	}
	callers.Wait()
	for i, page := range pages {
		if !bytes.Equal(page.GetRows(), content(int64(i))) {
			t.Errorf("page %d has changed, or did not come", i)
		}
	}
}

func TestWaitingToConnectIsNotSilence(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: echo})
	pool := newPool(t)
	for range cap(pool.dialLimiter) {
		pool.dialLimiter <- struct{}{}
	}
	answer := make(chan *pb.Response, 1)
	pool.Send(address, get([]byte("k")), func(resp *pb.Response) { answer <- resp })
	select {
	case resp := <-answer:
		t.Fatalf("with the dialLimiter full, the call ended with %v", resp)
	case <-time.After(2 * deadAfter):
	}
	// A silent address takes the free place or waits for it, and in either case gives it up.
	pool.Send(listen(t).Addr().String(), get([]byte("k")), func(*pb.Response) {})
	<-pool.dialLimiter
	<-answer
	answered(t, pool, address, get([]byte("k")))
}
