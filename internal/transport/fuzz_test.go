package transport

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/credit"
)

// output returns all that a connection has to send.
func output(c *conn) (all []byte) {
	for n := -1; n < len(all); {
		n, all = len(all), c.Output(all)
	}
	return all
}

func frames(k kind, bodies ...message) (data []byte) {
	for _, body := range bodies {
		data = append(appendHeader(data, k, body.SizeVT()), marshal(body)...)
	}
	return data
}

func addSeeds(f *testing.F) {
	chunked := func(m message) []byte {
		c, t := newConn(nil), transferOf(m, m.SizeVT())
		t.Id = 1
		c.sendChunked(t)
		return output(c)
	}
	large := &pb.Transfer{Id: 1, Size: maxUnasked + 1, Head: &pb.Request{Serial: 1}}
	for _, m := range []message{get([]byte("k")), valueResponse(1, []byte("v")), &pb.Packet{Messages: []*pb.RangeMessage{appendOf(1, 1, 5)}}} {
		f.Add(slices.Concat(frames(kindMessage, m, m), frames(kindPing, new(pb.Transfer)), chunked(m)), uint8(7))
	}
	f.Add(appendMark(nil, credit.Mark{Sent: 1, Seen: 7, Within: time.Millisecond}), uint8(3))
	f.Add(slices.Concat(frames(kindOffer, large), frames(kindBegin, large), frames(kindWithdraw, large)), uint8(1))
	f.Add(slices.Concat(frames(kindGrant, large), frames(kindDone, large), appendHeader(nil, kindCredit, creditBytes), make([]byte, creditBytes)), uint8(200))
}

// FuzzReceive gives any bytes, cut anywhere, to each kind of end. None may panic, or keep memory once it has closed.
func FuzzReceive(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte, cut uint8) {
		synctest.Test(t, func(t *testing.T) {
			memory, pool := NewMemory(16<<20), NewPool(Config{})
			caller := Caller{
				Handle: func(req *pb.Request, done func(*pb.Response)) {
					done(valueResponse(req.Id, make([]byte, req.Id%3*maxFrame)))
				},
				Deliver: func(*pb.Packet) {}, DeliverLarge: func(context.Context, *pb.Packet) {},
			}
			// The ends that send have messages under way, for the bytes to refer to.
			peer, link := newPeer(pool, "fuzz"), newLink(memory, caller)
			peer.watched = true
			long := get(make([]byte, maxFrame))
			_, _ = peer.send(long, long.SizeVT(), requestTransfer(long, long.SizeVT()), func(*pb.Response) {})
			link.conn.sendChunked(&transfer{Transfer: &pb.Transfer{Id: 1}, body: pieces{make([]byte, 2*chunkBytes)}, offered: true, order: 1})
			for _, c := range []*conn{newSession(memory, caller, false).conn, peer.conn, link.conn} {
				c.useCredits(0, "", nil, nil)
				for piece := range slices.Chunk(data, int(cut)+1) {
					if output(c); c.Receive(piece) != nil {
						break
					}
				}
				c.Closed(io.EOF)
			}
			if synctest.Wait(); memory.Held() != 0 {
				t.Fatalf("%d bytes are still held", memory.Held())
			}
		})
	})
}

// FuzzSplit checks that the frames are the same wherever the bytes are cut, and that they are the bytes.
func FuzzSplit(f *testing.F) {
	addSeeds(f)
	f.Fuzz(func(t *testing.T, data []byte, cut uint8) {
		rejoin := func(size int) (got []byte) {
			var s splitter
			for piece := range slices.Chunk(data, size) {
				if s.split(piece, func(k kind, body []byte) error {
					got = append(appendHeader(got, k, len(body)), body...)
					return nil
				}) != nil {
					break
				}
			}
			return got
		}
		if whole, cut := rejoin(len(data)+1), rejoin(int(cut)+1); !bytes.Equal(whole, cut) || !bytes.HasPrefix(data, whole) {
			t.Errorf("whole: %x; cut: %x", whole, cut)
		}
	})
}

// FuzzWelcome gives any bytes to the handshake, which strangers can reach.
func FuzzWelcome(f *testing.F) {
	f.Add(append([]byte(prefaceEnd), frames(kindGreeting, &pb.Greeting{Versions: pb.BuildVersions(), Token: "t"})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		admitted := false
		err := welcome(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(data), io.Discard}, nil, func(g *pb.Greeting) error {
			admitted = g.Versions.Meets(pb.BuildVersions())
			return nil
		})
		if admitted != (err == nil) {
			t.Errorf("admitted is %t, with %v", admitted, err)
		}
	})
}
