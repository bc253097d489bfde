package auth

import (
	"crypto/tls"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestSettingsNameOnlyTheLeftPrefixesThatAUserHasRightsIn(t *testing.T) {
	settings := &pb.Settings{AlwaysLeave: [][]byte{[]byte("a"), []byte("a/next"), []byte("b/next")}}
	c := newCluster(t)
	c.users = []*pb.User{record("u", "a/", write)}
	session, err := c.guard.Login(new(tls.ConnectionState), "u")
	if err != nil {
		t.Fatal(err)
	}
	answer := make(chan *pb.Response, 1)
	session.Restrict(func(_ *pb.Request, done func(*pb.Response)) {
		done(&pb.Response{Result: &pb.Response_Policy{Policy: &pb.Policy{Settings: settings}}})
	})(request(new(pb.GetPolicy)), func(resp *pb.Response) { answer <- resp })
	if shown := fmt.Sprintf("%s", (<-answer).GetPolicy().Settings.AlwaysLeave); shown != "[a a/next]" {
		t.Errorf("the user is shown %s", shown)
	}
}

func TestOnlyThoseWhoMayRepairAreToldWhatIsLeft(t *testing.T) {
	for right, want := range map[pb.Grant_Right]bool{read: false, write: false, pb.Grant_AUDIT: false, history: true, rewind: true, adminOf: true} {
		if err := newCluster(t).as(record("u", "a/", right))(request(&pb.GetLeftKeys{Spans: prefixes("a/")})).Error; (err == nil) != want {
			t.Errorf("with the right %v: got %v", right, err)
		}
	}
}
