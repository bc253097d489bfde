package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const slowLink = 1 << 20 // bytes a second

func TestAnswersThatKeepArrivingDoNotTimeOut(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		w := newCable(t, Config{}, plenty, slowLink, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			if string(req.GetGet().Keys[0]) == "k" {
				done(valueResponse(req.Id, make([]byte, slowLink)))
			}
		}})
		read := func(key string) *pb.Response {
			req := get([]byte(key))
			req.TimeoutMs = 1500
			return w.do(req)
		}
		var readers sync.WaitGroup
		var stop atomic.Bool
		for range 4 {
			readers.Go(func() {
				for ok := true; ok; ok = !stop.Load() {
					if err := read("k").Error; err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		// The link stays full, but what it carries is soon all from later calls.
		failure := read("stuck").Error
		stop.Store(true)
		readers.Wait()
		if failure.GetCode() != pb.Code_INTERRUPTED {
			t.Errorf("a read that the node never answers: %v", failure)
		}
	})
}

func TestAnyAnswerThatHasBegunMayFinish(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		w := newCable(t, Config{}, plenty, slowLink, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			resp := &pb.Response{Id: req.Id}
			if req.GetPreviewRewind() != nil {
				resp.Result = &pb.Response_Preview{Preview: &pb.PreviewResult{Page: &pb.PageResult{Resume: make([]byte, 4*slowLink)}}}
			}
			done(resp)
		}})
		resp := w.do(&pb.Request{TimeoutMs: 2000, Op: &pb.Request_PreviewRewind{PreviewRewind: new(pb.PreviewRewind)}})
		if size := len(resp.GetPreview().GetPage().GetResume()); size != 4*slowLink {
			t.Errorf("got %d bytes, and the error %v", size, resp.Error)
		}
	})
}

func TestALongWriteIsTimedAndDatedFromItsEnd(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		served := make(chan *pb.Request, 2)
		w := newCable(t, Config{}, plenty, slowLink, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
			if req.GetTxn() != nil {
				served <- req.CloneVT()
			}
			done(&pb.Response{Id: req.Id})
		}})
		put := func(date func() int64) *pb.Error {
			answer := make(chan *pb.Response, 1)
			txn := &pb.Txn{Sent: 1, Tag: "kept", Then: []*pb.Write{{Key: []byte("k"), Value: make([]byte, 4*slowLink)}}}
			w.pool.Upload(w.address, &pb.Request{Clock: 1, TimeoutMs: 2000, Op: &pb.Request_Txn{Txn: txn}}, date, func(resp *pb.Response) { answer <- resp })
			return (<-answer).Error
		}

		var chunks atomic.Int64
		if put(func() int64 { return max(0, 10-chunks.Add(1)) }) == nil || len(served) > 0 {
			t.Fatal("a write was served after its caller had gone")
		}
		began := time.Now()
		if err := put(func() int64 { return time.Now().UnixMicro() }); err != nil {
			t.Fatal(err)
		}
		req := <-served
		if txn := req.GetTxn(); req.Clock < began.Add(2*time.Second).UnixMicro() || txn.Sent != req.Clock || req.TimeoutMs < 500 || txn.Tag != "kept" || len(txn.Then) != 1 {
			t.Errorf("dated %d and %d, %v after it began, with %d ms", req.Clock, txn.Sent, time.UnixMicro(req.Clock).Sub(began), req.TimeoutMs)
		}
	})
}
