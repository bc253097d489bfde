package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	allow[pb.Request_Erase](rule{check: checkErase, vet: vetErasures})
	allow[pb.Request_ListErasures](rule{check: anyUser, vet: vetErasures})
	allow[pb.Request_ForgetBackups](rule{check: admin})
}

func checkErase(u *User, req *pb.Request) error {
	return u.Need(pb.Grant_ERASE, req.GetErase().GetSpans()...)
}

// vetErasures shows the erasures as far as they lie in keys that u may read or erase. A reason may be about any of an erasure's keys.
func vetErasures(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	if list := resp.GetErasures(); list != nil {
		own := keys.Union(u.spans[pb.Grant_READ], u.spans[pb.Grant_ERASE])
		list.Erasures = slices.DeleteFunc(list.Erasures, func(e *pb.Erasure) bool {
			if e.Partial = len(keys.Subtract(e.Spans, own)) > 0; e.Partial {
				e.Spans, e.Reason = keys.Common(e.Spans, own), ""
			}
			return len(e.Spans) == 0
		})
	}
	return resp, err
}
