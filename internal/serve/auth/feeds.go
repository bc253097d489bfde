package auth

import "github.com/ebbkv/ebb/internal/base/pb"

// A named feed holds history, so adding one takes the right to read it. Whose a feed is can be known for sure only
// as a change to it commits, so the requests carry the user's rights there. Each page of changes is checked by checkPage.
func init() {
	allow[pb.Request_AddFeed](rule{check: func(u *User, req *pb.Request) error {
		if err := u.Need(pb.Grant_HISTORY, req.GetAddFeed().GetSpans()...); err != nil {
			return err
		}
		return setFeedRights(u, req)
	}})
	allow[pb.Request_RemoveFeed](rule{check: setFeedRights})
	allow[pb.Request_ListFeeds](rule{check: setFeedRights})
	allow[pb.Request_ClaimFeed](rule{check: setFeedRights})
	allow[pb.Request_SaveFeed](rule{check: setFeedRights})
}

func setFeedRights(u *User, req *pb.Request) error {
	rights := &pb.FeedRights{User: u.Name, Administers: u.spans[pb.Grant_ADMIN]}
	switch {
	case req.GetAddFeed() != nil:
		req.GetAddFeed().Rights = rights
	case req.GetRemoveFeed() != nil:
		req.GetRemoveFeed().Rights = rights
	case req.GetListFeeds() != nil:
		req.GetListFeeds().Rights = rights
	case req.GetClaimFeed() != nil:
		req.GetClaimFeed().Rights = rights
	case req.GetSaveFeed() != nil:
		req.GetSaveFeed().Rights = rights
	default:
		return pb.Errorf(pb.Code_INVALID, "the request about a feed is empty")
	}
	return nil
}
