package backup

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func TestRepeatOfALostErasureDoesNotCountAsLost(t *testing.T) {
	spans := []*pb.Span{keys.Prefix([]byte("tenant/"))}
	listed, changed := unite([]*pb.Erasure{{Spans: spans, RequestedAt: 10}}, []*pb.Erasure{{Spans: spans, RequestedAt: 30}})
	if !changed || len(meta.UnheardErasures(listed, &pb.Known{RulesAt: 20}, 20)) != 1 {
		t.Errorf("the list is %v, and is written again: %t", listed, changed)
	}
}
