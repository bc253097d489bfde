package node

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/kinds/kindstest"
)

func TestEveryKindIsServed(t *testing.T) {
	for _, req := range kindstest.Requests() {
		h := handlers.For(req)
		served := map[kinds.Service]bool{
			kinds.Range:   h.onAnyNode == nil,
			kinds.Member:  h.inline != nil || h.inTask != nil,
			kinds.AnyNode: h.onAnyNode != nil || req.GetHello() != nil,
		}
		if !served[kinds.Of(req).Service] {
			t.Errorf("%T has no handler that suits its service", req.Op)
		}
	}
}
