package kinds

import (
	"reflect"
	"testing"

	"github.com/ebbkv/ebb/internal/base/kinds/kindstest"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestEveryKindIsDefined(t *testing.T) {
	for _, req := range kindstest.Requests() {
		switch k := Of(req); {
		case k == undefined:
			t.Errorf("%T is not defined", req.Op)
		case k.Sender == 0 || k.Service == 0 || k.Effect == nil || k.Check == nil:
			t.Errorf("%T lacks one of Sender, Service, Effect and Check", req.Op)
		case (k.Service == Range) != (k.Key != nil || k.Spans != nil):
			t.Errorf("%T must name its keys exactly if a range serves it", req.Op)
		}
	}
}

// A node looks for a request's range as soon as the request has passed Check.
func TestEmptyRequestIsRefusedOrHasARange(t *testing.T) {
	for _, empty := range kindstest.Requests() {
		bare := new(pb.Request) // its operation's message is nil
		reflect.ValueOf(&bare.Op).Elem().Set(reflect.New(reflect.TypeOf(empty.Op).Elem()))
		for _, req := range []*pb.Request{empty, bare} {
			if _, err := ExtentOf(req); Check(req) == nil && Of(req).Service == Range && (err != nil || len(Spans(req)) == 0) {
				t.Errorf("an empty %T passes, and has no range: %v", req.Op, err)
			}
		}
	}
}

func TestKindCannotBeClaimedTwice(t *testing.T) {
	var names Table[string]
	Set[pb.Request_Hold](&names, "first")
	defer func() {
		if recover() == nil {
			t.Error("the second claim passed")
		}
	}()
	Set[pb.Request_Hold](&names, "second")
}

func TestAnUnansweredSplitMayHaveBeenMade(t *testing.T) {
	if EffectOf(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}) != Change {
		t.Error("a split that times out would be reported as not made")
	}
}
