package route

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnUnansweredSplitMayHaveBeenMade(t *testing.T) {
	c := call{req: pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}}
	if !c.hasEffect() {
		t.Error("a split that times out would be reported as not made")
	}
}
