package transport

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Only requests are checked before they are decoded.
func TestNoPacketOrGreetingCanContainItself(t *testing.T) {
	var walk func(path []protoreflect.FullName, shape protoreflect.MessageDescriptor)
	walk = func(path []protoreflect.FullName, shape protoreflect.MessageDescriptor) {
		if slices.Contains(path, shape.FullName()) || len(path) == maxDepth {
			t.Fatalf("%v can contain %s", path, shape.FullName())
		}
		for i := range shape.Fields().Len() {
			if inner := shape.Fields().Get(i).Message(); inner != nil {
				walk(append(path, shape.FullName()), inner)
			}
		}
	}
	for _, m := range []protoreflect.ProtoMessage{new(pb.Packet), new(pb.Greeting)} {
		walk(nil, m.ProtoReflect().Descriptor())
	}
}

func TestATransferWhoseSizeMayNotFitAnIntIsRefused(t *testing.T) {
	c := newSession(NewMemory(plenty), Caller{}, false).conn
	if c.Receive(frames(kindOffer, &pb.Transfer{Id: 1, Size: 1 << 31})) == nil {
		t.Error("the offer was considered")
	}
}

func TestADeeplyNestedRequestIsNotDecoded(t *testing.T) {
	var field protoreflect.FieldDescriptor
	outcome := new(pb.Outcome)
	for i, shape := 0, outcome.ProtoReflect().Descriptor(); field == nil; i++ {
		if f := shape.Fields().Get(i); f.Message() == shape {
			field = f
		}
	}
	inner := pieces{}
	for range 5000 {
		inner = pieces{slices.Concat(pieces{}.with(field.Number(), inner...)...)}
	}
	if err := outcome.UnmarshalVT(inner[0]); err != nil {
		t.Fatal(err)
	}
	req := &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Outcome: outcome}}}
	caller := Caller{Handle: func(*pb.Request, func(*pb.Response)) { t.Error("it was served") }}
	if newSession(NewMemory(plenty), caller, false).conn.Receive(frames(kindMessage, req)) == nil {
		t.Error("it was taken")
	}
}
