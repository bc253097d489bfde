package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

// Named change feeds are records in the meta range. A node runs nothing for them.
func init() {
	serveInTask[pb.Request_AddFeed]((*member).addFeed)
	serveInTask[pb.Request_RemoveFeed](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.publish(ctx, m.records.For(req.Call).RemoveFeed(ctx, req.GetRemoveFeed()))
	})
	serveInTask[pb.Request_ListFeeds](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return feedsResponse(m.records.Feeds(ctx, req.GetListFeeds().GetRights()))
	})
	serveInTask[pb.Request_ClaimFeed](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return feedsResponse(m.records.For(req.Call).ClaimFeed(ctx, req.GetClaimFeed()))
	})
	serveInTask[pb.Request_SaveFeed](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		cursor, err := m.feedCursor(req.GetSaveFeed().Cursor)
		if err != nil {
			return nil, err
		}
		return &pb.Response{}, m.records.SaveFeed(ctx, req.GetSaveFeed(), cursor)
	})
}

func (m *member) addFeed(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	start, err := m.feedCursor(req.GetAddFeed().Cursor)
	if err != nil {
		return nil, err
	}
	added, err := m.records.For(req.Call).AddFeed(ctx, req.GetAddFeed(), start, req.User)
	return feedsResponse(added, m.publish(ctx, err))
}

func (m *member) feedCursor(text string) (feed.Cursor, error) {
	cursor, err := feed.ParseCursor(text)
	if err == nil {
		err = cursor.CheckCluster(m.router.Directory().Cluster())
	}
	return cursor, err
}

func feedsResponse(list *pb.FeedList, err error) (*pb.Response, error) {
	return &pb.Response{Result: &pb.Response_Feeds{Feeds: list}}, err
}
