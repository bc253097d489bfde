package route

import (
	"context"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A revocation is repeated until its time is up, and its last tries are too short for the node to ask the others.
func TestLastTryDoesNotHideTheCauseBeforeIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), lastTry/2)
	defer cancel()
	c := call{r: &Router{rt: sched.Real}, ctx: ctx}
	c.note(target{node: 1}, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "node 3 has not confirmed it"))
	c.note(target{node: 1}, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the meta range did not answer in time"))
	if err := c.expire("the cluster"); !strings.Contains(err.Error(), "node 3") {
		t.Error(err)
	}
}
