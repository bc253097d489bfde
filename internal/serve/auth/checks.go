package auth

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A check reads its keys' history, and may freeze them, in its owner's name. What a check is about can be known for sure
// only as its record is read, so the requests carry the user's rights there.
func init() {
	allow[pb.Request_AddCheck](rule{check: func(u *User, req *pb.Request) error {
		c := req.GetAddCheck().GetCheck()
		err := u.Need(pb.Grant_HISTORY, c.GetSpans()...)
		if err == nil && c.GetFreezeAfter() > 0 {
			err = u.Need(pb.Grant_REWIND, c.Spans...)
		}
		return cmp.Or(err, setCheckRights(u, req))
	}})
	allow[pb.Request_RemoveCheck](rule{check: setCheckRights})
	allow[pb.Request_ClearCheck](rule{check: setCheckRights})
	allow[pb.Request_ListChecks](rule{check: setCheckRights})
	allow[pb.Request_ListBreaks](rule{check: setCheckRights})
}

func setCheckRights(u *User, req *pb.Request) error {
	rights := &pb.CheckRights{User: u.Name, History: u.spans[pb.Grant_HISTORY], Rewinds: u.spans[pb.Grant_REWIND], Administers: u.spans[pb.Grant_ADMIN]}
	switch {
	case req.GetAddCheck() != nil:
		req.GetAddCheck().Rights = rights
	case req.GetRemoveCheck() != nil:
		req.GetRemoveCheck().Rights = rights
	case req.GetClearCheck() != nil:
		req.GetClearCheck().Rights = rights
	case req.GetListChecks() != nil:
		req.GetListChecks().Rights = rights
	case req.GetListBreaks() != nil:
		req.GetListBreaks().Rights = rights
	default:
		return pb.Errorf(pb.Code_INVALID, "the request about a check is empty")
	}
	return nil
}
