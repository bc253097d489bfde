package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Fixes are previewed and started as rewinds are. These are their other requests.
func init() {
	// Storing a draft changes nothing that a user can see, and may be repeated.
	define[pb.Request_PutDraft](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckPutDraft(req.GetPutDraft()) },
	})
	define[pb.Request_CheckDraft](Kind{
		Sender: NodesOnly, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckDraft(req.GetCheckDraft().GetDraft()) },
	})
	define[pb.Request_FixWork](Kind{
		Sender: NodesOnly, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error { return keys.CheckFixWork(req.GetFixWork()) },
	})
}
