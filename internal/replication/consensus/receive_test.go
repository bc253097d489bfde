package consensus

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The node led, was removed, and has been added again, all unbeknown to a follower.
func TestNewMemberResignsForTheOneThatItReplaced(t *testing.T) {
	desc := voters(8, 1, 2, 3)
	desc.Members[0].Since = 8
	r := restart(t, desc, 0)
	r.wire = nil
	r.deliver(&pb.RangeMessage{Kind: pb.RangeMessage_POKE, From: member(2), To: member(1), Term: 2})
	if len(r.wire) == 0 || r.wire[0].Kind != pb.RangeMessage_RESIGNED || r.wire[0].From != member(1) || r.wire[0].Term != 2 {
		t.Errorf("the follower is told %v", r.wire)
	}
}
