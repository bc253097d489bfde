package transport

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLargeRequestsTakeTurnsAndLeaveRoomForSmallOnes(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const waiting = 5
		arrived, release := make(chan byte, waiting+1), make(chan struct{})
		w := newCable(t, Config{}, 4<<20, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			if key := req.GetGet().Keys[0]; len(key) > maxUnasked {
				arrived <- key[0]
				<-release
			}
			done(&pb.Response{Id: req.Id})
		}})
		answers := make(chan *pb.Response, waiting+1)
		large := func(n byte) *pb.Request { return get(bytes.Repeat([]byte{n}, maxUnasked+1)) }
		for n := range byte(waiting + 1) {
			w.pool.Send(w.address, large(n), func(resp *pb.Response) { answers <- resp })
			eventually(t, "one is served and the others wait unsent", func() bool {
				return len(arrived) == 1 && w.memory.clientGate.waiting.used.Load() == int64(n)*offerBytes
			})
		}
		if resp := w.do(get([]byte("k"))); resp.Error != nil {
			t.Error(resp.Error)
		}
		hurried := large(0)
		hurried.TimeoutMs = 1500
		wantCode(t, w.do(hurried), pb.Code_OVERLOADED)

		for n := range byte(waiting + 1) {
			if got := <-arrived; got != n {
				t.Errorf("request %d had turn %d", got, n)
			}
			release <- struct{}{}
			if resp := <-answers; resp.Error != nil {
				t.Error(resp.Error)
			}
		}
		eventually(t, "all memory is given back", func() bool { return w.memory.Held() == 0 })
	})
}

func TestLargePacketIsEncodedWithoutACopy(t *testing.T) {
	data := bytes.Repeat([]byte("entry"), maxUnasked/4)
	sent := &pb.Packet{From: 1, To: 2, Heartbeat: &pb.Heartbeat{Swamped: true}, Messages: []*pb.RangeMessage{
		{Range: 3, Context: []byte("c")},
		{},
		{Range: 4, Entries: []*pb.LogEntry{{Index: 5, Data: []byte("small")}, {Index: 6, Data: data}, {Index: 7}}},
	}}
	encoded, got := packetPieces(sent), new(pb.Packet)
	if err := got.UnmarshalVT(slices.Concat(encoded...)); err != nil || !proto.Equal(got, sent) {
		t.Fatalf("the packet changed on its way (%v)", err)
	}
	for _, piece := range encoded {
		if len(piece) >= len(data) && &piece[0] != &data[0] {
			t.Error("the entry was copied")
		}
	}
}

// The cable's buffers would take the whole of each long message, were it not for the window.
func TestShortMessagesPassLongOnes(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		const size, rate = 4 << 20, 2 << 20
		w := newCable(t, Config{}, plenty, rate, Caller{Handle: echo})
		var long atomic.Pointer[pb.Response]
		w.pool.Send(w.address, get(make([]byte, size)), long.Store)
		var slowest time.Duration
		for long.Load() == nil {
			began := time.Now()
			answered(t, w.pool, w.address, get([]byte("k")))
			slowest = max(slowest, time.Since(began))
		}
		if resp := long.Load(); len(resp.GetGet().GetVersions()) == 0 || len(resp.GetGet().Versions[0].Value) != size {
			t.Fatalf("the long call ended with %v", resp.Error)
		}
		if whole := size / rate * time.Second; slowest > whole/2 {
			t.Errorf("a short call took %v, beside a long one that needs %v each way", slowest, whole)
		}
	})
}

// A client waits for an answer that has begun in time, so it gets its answer late. A node does not, and gets its at once.
func TestCallsThatTimeOutAreNotCarriedOn(t *testing.T) {
	const long = 16 << 20
	for name, node := range map[string]bool{"client": false, "node": true} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(t *testing.T) {
				mayAnswer, queued := make(chan struct{}), make(chan struct{})
				letAnswer := sync.OnceFunc(func() { close(mayAnswer) })
				w := newCable(t, Config{Node: node}, plenty, 1<<19, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
					if key := req.GetGet().Keys[0]; string(key) != "long answer" {
						echo(req, done)
						return
					}
					go func(id uint64) {
						<-mayAnswer
						done(valueResponse(id, make([]byte, long)))
						close(queued)
					}(req.Id)
				}})
				if node {
					letAnswer()
				}
				for _, key := range [][]byte{[]byte("long answer"), make([]byte, maxUnasked/2), make([]byte, long)} {
					req := get(key)
					req.TimeoutMs = 200
					wantCode(t, w.do(req), pb.Code_INTERRUPTED)
				}
				letAnswer()
				<-queued
				// Those would take a minute, and this is behind them both ways.
				req := get(make([]byte, maxFrame))
				req.TimeoutMs = 15_000
				if resp := w.do(req); resp.Error != nil {
					t.Errorf("the next long call ended with %v", resp.Error)
				}
				if carried := w.carried.Load(); carried > long/4 {
					t.Errorf("the link carried %d KiB", carried>>10)
				}
				eventually(t, "all memory is given back", func() bool { return w.memory.Held() == 0 })
			})
		})
	}
}

func TestWindowFollowsTheNetwork(t *testing.T) {
	var w congestionWindow
	// carry sends for a while over a link, and returns the share of its rate that is used, and the queue at the end.
	carry := func(perSecond int, roundTrip time.Duration) (share float64, queue time.Duration) {
		const length = 20 * time.Second
		type chunk struct{ sent, credited time.Duration }
		var flying []chunk
		var at, free time.Duration
		carried, each := 0, chunkBytes*time.Second/time.Duration(perSecond)
		for ; at < length || len(flying) > 0; flying = flying[1:] {
			for at < length && w.take(chunkBytes) {
				free, queue = max(free, at)+each, max(free, at)-at
				flying = append(flying, chunk{at, free + roundTrip})
			}
			at, carried = flying[0].credited, carried+chunkBytes
			w.credit(at-flying[0].sent, chunkBytes)
		}
		return float64(carried) / float64(perSecond) / at.Seconds(), queue
	}
	for _, link := range []struct {
		perSecond int
		roundTrip time.Duration
	}{{1 << 30, 100 * time.Microsecond}, {1 << 20, time.Millisecond}, {100 << 20, 100 * time.Millisecond}, {10 << 20, 30 * time.Millisecond}} {
		if share, queue := carry(link.perSecond, link.roundTrip); share < 0.7 || queue > 3*queueTarget {
			t.Errorf("%+v: %.0f%% of the rate, with a queue of %v", link, 100*share, queue)
		}
	}
}
