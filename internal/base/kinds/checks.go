package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Checks.
func init() {
	define[pb.Request_AddCheck](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckDeclaration(req.GetAddCheck().GetCheck()) },
	})
	define[pb.Request_RemoveCheck](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckCheckName(req.GetRemoveCheck().GetName()) },
	})
	define[pb.Request_ClearCheck](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckCheckName(req.GetClearCheck().GetName()) },
	})
	define[pb.Request_ListChecks](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ListBreaks](Kind{
		Sender: Users, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error { return keys.CheckCheckName(req.GetListBreaks().GetName()) },
	})
	define[pb.Request_RunCheck](Kind{
		Sender: NodesOnly, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckCheckName(req.GetRunCheck().GetName()) },
	})
}
