package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

// The nodes' clocks.
func init() {
	define[pb.Request_GetClocks](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_StepClock](Kind{Sender: Operators, Service: Member, Effect: change, Check: checkedWhenServed})
	define[pb.Request_ReadClock](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
}
