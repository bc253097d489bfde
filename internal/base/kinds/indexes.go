package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Secondary indexes. A lookup in one is a page of rows.
func init() {
	define[pb.Request_AddIndex](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckIndex(req.GetAddIndex().GetIndex()) },
	})
	define[pb.Request_DropIndex](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckIndexName(req.GetDropIndex().GetName()) },
	})
	define[pb.Request_ListIndexes](Kind{
		Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed,
		Duration: func(req *pb.Request) Duration {
			if req.GetListIndexes().GetProgress() {
				return AsksEveryNode
			}
			return Brief
		},
	})
	define[pb.Request_GetPostings](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
}
