package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/kinds/kindstest"
)

func TestEveryKindForARangeHasOneHandler(t *testing.T) {
	for _, req := range kindstest.Requests() {
		if req.GetFindLeader() != nil {
			continue // holding the lease is its answer
		}
		handled := (handlersDuringHandover.For(req) != nil) != (changeHandlers.For(req) != nil)
		if want := kinds.Of(req).Service == kinds.Range; handled != want {
			t.Errorf("%T: has one handler = %v, is for a range = %v", req.Op, handled, want)
		}
	}
}
