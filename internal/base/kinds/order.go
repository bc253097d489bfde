package kinds

import "github.com/ebbkv/ebb/internal/base/pb"

// The order of writes.
func init() {
	define[pb.Request_Now](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed, Duration: always(AsksEveryNode)})
}
