package etcdapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// FuzzTxn runs any bytes as a transaction, which can hold every other call on keys, against a cluster in which each key exists.
func FuzzTxn(f *testing.F) {
	key, end := []byte("a"), []byte("b")
	ops := []*etcd.RequestOp{
		{Request: &etcd.RequestOp_RequestPut{RequestPut: &etcd.PutRequest{Key: end, Value: key, PrevKv: true}}},
		{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: key, RangeEnd: []byte{0}, Limit: 1, SortOrder: etcd.RangeRequest_DESCEND}}},
		{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: key, Revision: 5, KeysOnly: true}}},
		{Request: &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcd.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: true}}},
	}
	compare := &etcd.Compare{Key: key, Target: etcd.Compare_VERSION, TargetUnion: &etcd.Compare_Version{Version: 9000}}
	seed, _ := proto.Marshal(&etcd.TxnRequest{Compare: []*etcd.Compare{compare}, Success: ops, Failure: ops[1:]})
	f.Add(seed)
	f.Add(nested(20))
	cluster := script(func(req *pb.Request) *pb.Response {
		switch op := req.Op.(type) {
		case *pb.Request_Txn:
			return &pb.Response{Result: &pb.Response_Txn{Txn: &pb.TxnResult{Succeeded: len(op.Txn.Conditions) != 2, At: 10, ReadAt: 9}}}
		case *pb.Request_Get:
			versions := slices.Repeat([]*pb.Version{{Exists: true, At: 1}}, len(op.Get.Keys))
			return &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{At: 9, Versions: versions}}}
		case *pb.Request_Page:
			return &pb.Response{Result: &pb.Response_Page{Page: &pb.PageResult{At: 9}}}
		}
		return &pb.Response{At: 9}
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		req := new(etcd.TxnRequest)
		if decode(data, req) != nil {
			return
		}
		resp, err := cluster.call(t, time.Second).txn(req)
		if err != nil {
			return
		}
		branch := req.Failure
		if resp.Succeeded {
			branch = req.Success
		}
		if len(resp.Responses) != len(branch) {
			t.Errorf("%d answers to %d operations", len(resp.Responses), len(branch))
		}
	})
}

type recordingConn struct {
	net.Conn
	bytes.Buffer
}

func (c *recordingConn) Read(buf []byte) (int, error)   { return c.Buffer.Read(buf) }
func (c *recordingConn) Write(data []byte) (int, error) { return c.Buffer.Write(data) }

// FuzzFrames cuts any bytes anywhere. A ping must go in at the first place between frames, and only an answer to it may count.
func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x01\x00\x00\x00\x00\x01h"+"\x00\x00\x00\x09\x04\x00\x00\x00\x01"+pingAck), uint8(2), uint8(1))
	f.Add([]byte("\x00\x00\x11\x00\x00\x00\x00\x00\x01"+pingAck+ping), uint8(6), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, cut, pieces uint8) {
		size := int(cut) + 1
		due, acked := min(size*int(pieces), len(data)), false
		var places []int
		for at, open := 0, true; ; {
			if !open && at >= due {
				places = append(places, at)
			}
			if len(data)-at < frameHeaderBytes || len(data)-at < frameHeaderBytes+int(binary.BigEndian.Uint32(data[at:])>>8) {
				break
			}
			frame := data[at:][:frameHeaderBytes+binary.BigEndian.Uint32(data[at:])>>8]
			open = (frame[3] == frameHeaders || frame[3] == frameContinuation) && frame[4]&flagEndHeaders == 0
			at, acked = at+len(frame), acked || string(frame) == pingAck
		}
		want := data
		if len(places) > 0 {
			want = slices.Concat(data[:places[0]], []byte(ping), data[places[0]:])
		}

		wire := new(recordingConn)
		c := Accepted(context.Background(), wire).(*acceptedConn)
		_, _ = c.Write(data[:due])
		c.insert(ping)
		for piece := range slices.Chunk(data[due:], size) {
			if n, _ := c.Write(piece); n != len(piece) {
				t.Fatalf("wrote %d of %d bytes", n, len(piece))
			}
		}
		if !bytes.Equal(wire.Bytes(), want) {
			t.Errorf("sent %x, want %x", wire.Bytes(), want)
		}

		wire.Reset()
		_, _ = wire.Write(append(make([]byte, clientPrefaceBytes), data...))
		c.answered, c.asked = make(chan struct{}), 1
		for err := error(nil); err == nil; {
			_, err = c.Read(make([]byte, size))
		}
		if acked != (c.heard.Load() == 1) {
			t.Errorf("an answer is there: %t", acked)
		}
	})
}
