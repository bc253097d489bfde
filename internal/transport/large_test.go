package transport

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLargeRequestsTakeTurnsAndLeaveRoomForSmallOnes(t *testing.T) {
	const waiting = 5
	arrived, release := make(chan byte, waiting+1), make(chan struct{})
	service, address := serve(t, 4<<20, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		if key := req.GetGet().Keys[0]; len(key) > largeRequest {
			arrived <- key[0]
			<-release
		}
		done(&pb.Response{Id: req.Id})
	}})
	pool, answers := newPool(t), make(chan *pb.Response, waiting+1)
	answered(t, pool, address, get([]byte("k")))
	large := func(n byte) *pb.Request { return get(bytes.Repeat([]byte{n}, largeRequest+1)) }
	for n := range byte(waiting + 1) {
		pool.Send(address, large(n), func(resp *pb.Response) { answers <- resp })
		eventually(t, "one is served and the others wait unsent", func() bool {
			return len(arrived) == 1 && service.clientGate.buffered.used.Load() == int64(n)*idleStream
		})
	}
	if resp := do(pool, address, get([]byte("k"))); resp.Error != nil {
		t.Error(resp.Error)
	}
	hurried := large(0)
	hurried.TimeoutMs = 1500
	wantCode(t, do(pool, address, hurried), pb.Code_OVERLOADED)

	for n := range byte(waiting + 1) {
		if got := <-arrived; got != n {
			t.Errorf("request %d had turn %d", got, n)
		}
		release <- struct{}{}
		if resp := <-answers; resp.Error != nil {
			t.Error(resp.Error)
		}
	}
	eventually(t, "all memory is given back", func() bool { return service.Held() == 0 })
}

func TestLargePacketIsEncodedWithoutACopy(t *testing.T) {
	data := bytes.Repeat([]byte("entry"), largeMessage/4)
	sent := &pb.Packet{From: 1, To: 2, Heartbeat: &pb.Heartbeat{Swamped: true}, Messages: []*pb.RangeMessage{
		{Range: 3, Context: []byte("c")},
		{},
		{Range: 4, Entries: []*pb.LogEntry{{Index: 5, Data: []byte("small")}, {Index: 6, Data: data}, {Index: 7}}},
	}}
	encoded, err := codec{}.Marshal(sent)
	got := new(pb.Packet)
	if err != nil || (codec{}).Unmarshal(encoded, got) != nil || !proto.Equal(got, sent) {
		t.Fatalf("the packet changed on its way (%v)", err)
	}
	for _, piece := range encoded {
		if piece.Len() >= len(data) && &piece.ReadOnlyData()[0] != &data[0] {
			t.Error("the entry was copied")
		}
	}
}
