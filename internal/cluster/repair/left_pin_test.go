package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The named pin under which a job was recorded has been released, and its left keys have no history.
func TestAJobsOwnPinStandsForAReleasedOne(t *testing.T) {
	spans, leave := []*pb.Span{keys.Prefix([]byte("a"))}, []*pb.Span{keys.Prefix([]byte("b"))}
	for name, want := range map[string]bool{"rewind/4": true, "scan/0000000000000004": false} {
		policy := &pb.Policy{Pins: []*pb.Pin{{Name: name, Spans: spans, At: 10}}}
		p := &Plan{Spec: Spec{Spans: spans, Leave: leave, To: 10}, env: &Env{Policy: func() *pb.Policy { return policy }}}
		if got := len(keys.Subtract(spans, p.pinned())) == 0; got != want {
			t.Errorf("under %s, whether the spans count as pinned is %t", name, got)
		}
	}
}

func TestNoOtherPinOfAJobStandsForANamedOne(t *testing.T) {
	spans, leave := []*pb.Span{keys.Prefix([]byte("a"))}, []*pb.Span{keys.Prefix([]byte("b"))}
	for name, pin := range map[string]*pb.Pin{
		"from a later time":    {Spans: spans, At: 11},
		"of the left keys too": {Spans: everything, At: 10},
		"of part of the spans": {Spans: []*pb.Span{keys.Prefix([]byte("a/"))}, At: 10},
	} {
		pin.Name = "rewind/4"
		p := &Plan{Spec: Spec{Spans: spans, Leave: leave, To: 10}, env: &Env{Policy: func() *pb.Policy { return &pb.Policy{Pins: []*pb.Pin{pin}} }}}
		if held := p.pinned(); len(held) > 0 {
			t.Errorf("under one %s, %v count as pinned", name, held)
		}
	}
}
