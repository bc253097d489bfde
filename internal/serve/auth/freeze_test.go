package auth

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// withFreezes is a node that has one freeze within a/, one partly in it and one outside.
func withFreezes(t *testing.T, u *pb.User) (ask func(*pb.Request) *pb.Response, released *[]*pb.ReleaseFreeze) {
	released = new([]*pb.ReleaseFreeze)
	node := func(req *pb.Request, done func(*pb.Response)) {
		if release := req.GetReleaseFreeze(); release != nil {
			*released = append(*released, release)
		}
		done(&pb.Response{Result: &pb.Response_Freezes{Freezes: &pb.FreezeList{Freezes: []*pb.Freeze{
			{Name: "in", Added: 1, Spans: prefixes("a/1")}, {Name: "both", Added: 2, Spans: prefixes("a/2", "b/")}, {Name: "out", Added: 3, Spans: prefixes("b/")},
		}}}})
	}
	return func(req *pb.Request) *pb.Response {
		answer := make(chan *pb.Response, 1)
		if err := newUser(u, nil).serve(req, node, func(resp *pb.Response) { answer <- resp }); err != nil {
			return pb.Failure(err)
		}
		return <-answer
	}, released
}

func TestFreezesNeedTheRightToRewind(t *testing.T) {
	for right := range adminOf {
		ask, released := withFreezes(t, record("u", "a/", right))
		for req, allowed := range map[*pb.Request]bool{
			request(&pb.AddFreeze{Spans: prefixes("a/1")}):       right == rewind,
			request(&pb.AddFreeze{Spans: prefixes("a/1", "b/")}): false,
			request(&pb.ReleaseFreeze{Name: "in"}):               right == rewind,
			request(&pb.ReleaseFreeze{Name: "both"}):             false,
		} {
			if err := ask(req).Error; (err == nil) != allowed {
				t.Errorf("%v with the right %v: %v", req, right, err)
			}
		}
		if right == rewind && (len(*released) != 1 || (*released)[0].Added != 1) {
			t.Errorf("the release is not tied to the freeze that was checked: %v", *released)
		}
		err := ask(request(&pb.ReleaseFreeze{Name: "in", Added: 9})).Error
		if (err == nil) != (right == rewind) || err == nil && (*released)[1].Added != -1 {
			t.Errorf("with the right %v, the release of a freeze that was not checked gave %v and %v", right, err, *released)
		}
	}
}

func TestFreezesAreListedAsFarAsRightsGo(t *testing.T) {
	ask, _ := withFreezes(t, record("u", "a/", write))
	seen := ask(request(&pb.ListFreezes{})).GetFreezes().GetFreezes()
	if len(seen) != 2 || len(seen[1].Spans) != 1 || !keys.Encloses(keys.Prefix([]byte("a/")), seen[1].Spans[0]) {
		t.Errorf("a writer of a/ sees %v", seen)
	}
}
