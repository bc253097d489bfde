package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The new half stores nothing more until it has a leader. If it forgot its last rewind in a crash before that,
// it would collect the history that an undo needs.
func TestACrashJustAfterASplitLosesNoState(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.applied.Threshold, r.applied.Collected, r.applied.FirstWrite, r.applied.LastWrite, r.applied.Rewound = 2, 1, 3, 5, 4
	r.Submit(&Request{
		Request: &pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}, RightID: 3, Deadline: 2 * h.mono, Done: func(*pb.Response) {},
	})
	for h.turn(); len(h.replicas) == 1; {
		h.syncOnce()
	}
	h.start()
	left, right := h.replicas[0].applied, h.replicas[1].applied
	if right.Index != 1 || !keys.Contains(h.replicas[1].desc.Span, []byte("m")) {
		t.Fatalf("the new half has applied %v", right)
	}
	if right.Index, right.Term = left.Index, left.Term; right.String() != left.String() || right.Rewound != 4 {
		t.Errorf("the new half has %v, and the old %v", right, left)
	}
}
