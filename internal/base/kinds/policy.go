package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Settings, pins and users.
func init() {
	define[pb.Request_GetPolicy](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_Configure](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkedWhenServed})

	define[pb.Request_PutPin](Kind{
		Sender: Users, Service: Member,
		Effect: func(req *pb.Request) Effect { return effectOnPin(req.GetPutPin().GetNoWait()) },
		Check:  func(req *pb.Request) error { return keys.CheckPin(req.GetPutPin()) },
	})
	define[pb.Request_DropPin](Kind{
		Sender: Users, Service: Member, Check: checkedWhenServed,
		Effect: func(req *pb.Request) Effect { return effectOnPin(req.GetDropPin().GetNoWait()) },
	})

	changeUser := Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkedWhenServed}
	define[pb.Request_PutUser](changeUser)
	define[pb.Request_ChangeUser](changeUser)
	define[pb.Request_DropUser](changeUser)
	define[pb.Request_ListUsers](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
}

// effectOnPin spares the pins that readers hold a receipt. Their names are used once, and they expire.
func effectOnPin(heldByReader bool) Effect {
	if heldByReader {
		return Change
	}
	return RecordChange
}
