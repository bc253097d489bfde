package transport

import (
	"errors"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestCheckVersions(t *testing.T) {
	newest := pb.BuildVersions().Newest
	for _, c := range []struct {
		header []string
		meets  bool
	}{
		{nil, false},
		{[]string{ownVersions}, true},
		{[]string{(&pb.Versions{Oldest: newest, Newest: newest + 1}).Format()}, true},
		{[]string{(&pb.Versions{Oldest: newest + 1, Newest: newest + 2}).Format()}, false},
		{[]string{"two"}, false},
	} {
		if err := checkVersions(c.header, "node"); errors.Is(err, errOtherBuild) == c.meets {
			t.Errorf("%q: got %v", c.header, err)
		}
	}
}

// The first release opens and accepts streams without saying its versions.
func TestFirstReleaseIsRefusedAtEitherEnd(t *testing.T) {
	_, address := serve(t, plenty, Caller{Handle: func(*pb.Request, func(*pb.Response)) { t.Error("a request was served") }})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := pb.NewEbbClient(conn).Call(t.Context(), get([]byte("k"))); err == nil || !strings.Contains(err.Error(), "the caller has the first release") {
		t.Errorf("its call ended with %v", err)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	old := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		return errors.Join(stream.SendMsg(new(pb.Responses)), stream.RecvMsg(new(pb.Requests)))
	}))
	go func() { _ = old.Serve(listener) }()
	defer old.Stop()
	answer := make(chan *pb.Error, 1)
	newPool(t).Send(listener.Addr().String(), get([]byte("k")), func(resp *pb.Response) { answer <- resp.Error })
	if err := <-answer; err.GetCode() != pb.Code_INVALID || !strings.Contains(err.Message, "the node has the first release") {
		t.Errorf("a call to it ended with %v", err)
	}
}
