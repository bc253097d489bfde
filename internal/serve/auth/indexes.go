package auth

import "github.com/ebbkv/ebb/internal/base/pb"

// An index costs every write to its keys, so adding and dropping one take the admin right there. A lookup is a scan, and needs a scan's rights.
func init() {
	allow[pb.Request_AddIndex](rule{check: func(u *User, req *pb.Request) error {
		return u.Need(pb.Grant_ADMIN, req.GetAddIndex().GetIndex().GetSpans()...)
	}})
	allow[pb.Request_DropIndex](rule{check: setIndexRights})
	allow[pb.Request_ListIndexes](rule{check: setIndexRights})
}

func setIndexRights(u *User, req *pb.Request) error {
	rights := &pb.IndexRights{Read: u.spans[pb.Grant_READ], Administers: u.spans[pb.Grant_ADMIN]}
	switch {
	case req.GetDropIndex() != nil:
		req.GetDropIndex().Rights = rights
	case req.GetListIndexes() != nil:
		req.GetListIndexes().Rights = rights
	default:
		return pb.Errorf(pb.Code_INVALID, "the request about an index is empty")
	}
	return nil
}
