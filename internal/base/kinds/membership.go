package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

// Founding a cluster, its membership and its status.
func init() {
	define[pb.Request_Hello](Kind{Sender: Users, Service: AnyNode, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Init](Kind{Sender: Operators, Service: AnyNode, Effect: change, Check: checkedWhenServed, Duration: always(Long)})
	define[pb.Request_Bootstrap](Kind{Sender: NodesOnly, Service: AnyNode, Effect: noEffect, Check: checkedWhenServed, Duration: always(Long)})

	define[pb.Request_Join](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Report](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Control](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: checkedWhenServed})

	define[pb.Request_SetNode](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkedWhenServed})
	define[pb.Request_Trust](Kind{Sender: Operators, Service: Member, Effect: change, Check: checkedWhenServed})
	define[pb.Request_GetStatus](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_GetNodeStatus](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
}
