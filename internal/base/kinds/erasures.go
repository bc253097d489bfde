package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Erasures.
func init() {
	define[pb.Request_Erase](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckErase(req.GetErase()) },
	})
	define[pb.Request_ListErasures](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ConfirmErasures](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ForgetBackups](Kind{
		Sender: Operators, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return require(req, req.GetForgetBackups().GetUrl() != "") },
	})
}
