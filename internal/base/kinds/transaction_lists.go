package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	// Storing a list changes nothing that a user can see, and may be repeated.
	define[pb.Request_PutTransactionList](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckPutTransactionList(req.GetPutTransactionList()) },
	})
}
