package rewind

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

func TestFencingNamesTheRefusalAndNotTheCallsThatItCutShort(t *testing.T) {
	r := new(fencing)
	_ = r.take(route.Answer{Range: &pb.Range{Id: 9}, Ranges: 1, Err: pb.Errorf(pb.Code_CONFLICT, "an older rewind has a fence here")})
	_ = r.take(route.Answer{Range: &pb.Range{Id: 2}, Ranges: 1, Err: pb.Errorf(pb.Code_UNAVAILABLE, "no answer in time")})
	if r.rangeID != 9 || r.answered() != 0 || !hasPriority(&pb.Job{Priority: true}, r.trouble) {
		t.Errorf("%d ranges answered, and the cause is %q", r.answered(), r.detail())
	}
}
