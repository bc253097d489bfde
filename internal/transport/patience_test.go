package transport

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

type neglectedSocket struct {
	socket.Conn
	behind bool
}

func (s *neglectedSocket) Behind() bool { return s.behind }
func (s *neglectedSocket) Flush()       {}
func (s *neglectedSocket) FlushNow()    {}

func TestAPeerIsNotBlamedWhileThePollerIsBehind(t *testing.T) {
	p, s := newPeer(newPool(t), "sound"), &neglectedSocket{behind: true}
	p.dialled.Store(true)
	p.up, p.watched = true, true // the test does the ticking
	p.conn.socket.Store(new(socket.Conn(s)))
	req := get([]byte("k"))
	if refusal, _ := p.send(req, req.SizeVT(), nil, func(*pb.Response) {}); refusal != nil {
		t.Fatal(refusal)
	}
	for _, s.behind = range []bool{true, false} {
		for range deadAfter / tick {
			p.tick()
		}
		if blamed := p.down != nil; blamed == s.behind {
			t.Fatalf("behind: %v, blamed: %v", s.behind, blamed)
		}
	}
}
