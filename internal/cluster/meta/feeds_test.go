package meta_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

func TestFeedDoesNotTakeAnOldPinForItsOwn(t *testing.T) {
	db, ctx := metatest.New(t), t.Context()
	_, err := db.PutPin(ctx, &pb.Pin{Name: meta.FeedPinPrefix + "copy", Spans: prefix("a"), Owner: "ann"}, 0, nil)
	must(t, err)
	add := func() error {
		start := feed.Cursor{Cluster: 1, Position: feed.Watermark(time.Now().UnixMicro())}
		_, err := db.AddFeed(ctx, &pb.AddFeed{Name: "copy", Spans: prefix("b"), Partitions: 1, MaxLag: time.Hour.Microseconds()}, start, "bob")
		return err
	}
	remove := func(user string) error {
		return db.RemoveFeed(ctx, &pb.RemoveFeed{Name: "copy", Rights: &pb.FeedRights{User: user}})
	}
	wantCode(t, add(), pb.Code_CONFLICT)
	wantCode(t, remove("bob"), pb.Code_NOT_FOUND)
	must(t, remove("ann"))
	must(t, add())
}
