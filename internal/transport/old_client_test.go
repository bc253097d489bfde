package transport

import (
	"net"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAClientThatCannotNameErasedKeysIsRefused(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: func(req *pb.Request, done func(*pb.Response)) {
		done(&pb.Response{Id: req.Id, Erased: []*pb.Span{{Start: []byte("t/4/"), End: []byte("t/40")}}})
	}})
	for newest, refused := range map[uint32]bool{pb.Version3: true, pb.Version4: false} {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		nonce, resp := new(pb.Transfer), new(pb.Response)
		for _, err := range []error{
			writeFrame(conn, Preface+prefaceEnd, kindGreeting, &pb.Greeting{Versions: &pb.Versions{Oldest: pb.Version1, Newest: newest}}),
			readFrame(conn, kindWelcome, new(pb.Welcome)),
			readFrame(conn, kindChallenge, nonce),
			writeFrame(conn, "", kindChallenge, nonce),
			writeFrame(conn, "", kindMessage, get([]byte("k"))),
			readFrame(conn, kindMessage, resp),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if strings.Contains(resp.Error.GetMessage(), "t/4/") != refused || (len(resp.Erased) == 0) != refused {
			t.Errorf("a client of version %d got %v", newest, resp)
		}
	}
}
