package transport

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestGreetingsThatAreRefused(t *testing.T) {
	_, address := serve(t, plenty, Caller{})
	newest := pb.BuildVersions().Newest
	for greeting, want := range map[*pb.Greeting]string{
		{Versions: pb.BuildVersions()}:                                              "",
		{Versions: &pb.Versions{Oldest: newest, Newest: newest + 1}}:                "",
		{Versions: &pb.Versions{Oldest: newest + 1, Newest: newest + 2}}:            "upgrade the older",
		{Versions: &pb.Versions{Oldest: 3, Newest: 4}}:                              "to release 0.5.0 or later",
		{Versions: &pb.Versions{Oldest: 3, Newest: 5}}:                              "",
		{Versions: &pb.Versions{Oldest: 4, Newest: 4}, Role: pb.Greeting_PEER}:      "upgrade the older",
		{Versions: &pb.Versions{Oldest: 4, Newest: 5}, Role: pb.Greeting_PEER}:      "",
		{Versions: &pb.Versions{Oldest: 4, Newest: 4}, Role: pb.Greeting_NEIGHBOUR}: "upgrade the older",
		{}:                                       "upgrade the older",
		{Versions: pb.BuildVersions(), Role: 99}: "does not know the role",
		{Versions: pb.BuildVersions(), Token: strings.Repeat("x", maxGreeting)}: "broke the protocol",
	} {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		answer := new(pb.Welcome)
		if err = writeFrame(conn, Preface+prefaceEnd, kindGreeting, greeting); err == nil {
			err = readFrame(conn, kindWelcome, answer)
		}
		if conn.Close(); err != nil || (answer.Refusal == nil) != (want == "") || !strings.Contains(answer.Refusal.GetMessage(), want) {
			t.Errorf("%.60v: got %v, %v", greeting, answer, err)
		}
	}
}

func TestNodeOfTheLastReleaseIsLetInOnlyAtItsVersion(t *testing.T) {
	pool, last := newPool(t), &pb.Versions{Oldest: 4, Newest: 5}
	for version, want := range map[uint32]bool{0: true, 1: false, 4: false, 5: true, 6: false} {
		pool.SetClusterVersion(version)
		for _, role := range []pb.Greeting_Role{pb.Greeting_PEER, pb.Greeting_NEIGHBOUR} {
			if stated := pool.statedVersions(role); stated.Meets(last) != want || !stated.Meets(pb.BuildVersions()) {
				t.Errorf("at cluster version %d a %v states %s", version, role, stated.Format())
			}
		}
		if !pool.statedVersions(pb.Greeting_CLIENT).Meets(last) {
			t.Errorf("at cluster version %d its clients are refused", version)
		}
	}
}

func TestNodesOfOtherBuildsAreNamed(t *testing.T) {
	// Release 0.1.0 gives whatever is not gRPC to its HTTP server.
	first, later := listen(t), listen(t)
	go http.Serve(first, nil) //nolint:errcheck,gosec // it ends with the test
	go func() {
		for conn, err := later.Accept(); err == nil; conn, err = later.Accept() {
			_ = writeFrame(conn, "", kindWelcome, &pb.Welcome{Versions: &pb.Versions{Oldest: 99, Newest: 99}})
			defer conn.Close()
		}
	}()
	for l, want := range map[net.Listener]string{first: "the node has release 0.1.0", later: "the node has cluster versions 99 to 99"} {
		if err := do(newPool(t), l.Addr().String(), get([]byte("k"))).Error; err.GetCode() != pb.Code_INVALID || !strings.Contains(err.Message, want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Played to a second copy of a node, they would be served there although the first had refused them.
func TestAConnectionsBytesAreRefusedOnAnother(t *testing.T) {
	_, address := serve(t, plenty, Caller{})
	var conns [2]net.Conn
	for i := range conns {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conns[i] = conn
	}
	var tape bytes.Buffer
	taped := struct {
		io.Reader
		io.Writer
	}{conns[0], io.MultiWriter(conns[0], &tape)}
	if err := greet(taped, &pb.Greeting{Versions: pb.BuildVersions()}, new(pb.Welcome)); err != nil {
		t.Fatal(err)
	}
	_ = conns[1].SetDeadline(time.Now().Add(2 * time.Second))
	_, _ = conns[1].Write(tape.Bytes())
	if _, err := io.ReadAll(conns[1]); err != nil {
		t.Errorf("the node kept the second connection: %v", err)
	}
}
