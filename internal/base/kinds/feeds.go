package kinds

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Named change feeds.
func init() {
	define[pb.Request_AddFeed](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckAddFeed(req.GetAddFeed()) },
	})
	define[pb.Request_RemoveFeed](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error { return keys.CheckFeedName(req.GetRemoveFeed().GetName()) },
	})
	define[pb.Request_ListFeeds](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ClaimFeed](Kind{
		Sender: Users, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error {
			return cmp.Or(keys.CheckFeedName(req.GetClaimFeed().GetName()), require(req, req.GetClaimFeed().GetConsumer() != 0))
		},
	})
	define[pb.Request_SaveFeed](Kind{
		Sender: Users, Service: Member, Effect: change,
		Check: func(req *pb.Request) error {
			return cmp.Or(keys.CheckFeedName(req.GetSaveFeed().GetName()), require(req, req.GetSaveFeed().GetConsumer() != 0))
		},
	})
}
