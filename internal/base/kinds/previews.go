package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	// Saving a preview changes no data, and may be repeated.
	define[pb.Request_SavePreview](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckSavePreview(req.GetSavePreview()) },
	})
	define[pb.Request_GetPreview](Kind{
		Sender: Users, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return keys.CheckPreviewID(req.GetGetPreview().GetId()) },
	})
}
