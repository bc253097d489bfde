package keys

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxFeeds bounds a cluster's named feeds.
	MaxFeeds = 200
	// maxFeedSpanBytes bounds a named feed's spans, since its record is written again with each cursor.
	maxFeedSpanBytes = 16 << 10
	maxFeedName      = 128

	shortestMaxLag, longestMaxLag = time.Second, 10 * 365 * 24 * time.Hour
)

// CheckFeedName checks the name of a named feed.
func CheckFeedName(name string) error {
	if name == "" {
		return invalid("a named feed needs a name")
	}
	return checkText("the feed's name", name, maxFeedName)
}

// CheckAddFeed checks all of a new feed but its cursor.
func CheckAddFeed(add *pb.AddFeed) error {
	if err := cmp.Or(CheckFeedName(add.GetName()), CheckSpans(add.GetSpans())); err != nil {
		return err
	}
	if add.MaxLag < shortestMaxLag.Microseconds() || add.MaxLag > longestMaxLag.Microseconds() {
		return invalid("a feed's greatest lag must be from a second to 10 years")
	}
	return cmp.Or(
		CheckPartition(&pb.Partition{Count: add.Partitions}),
		within("the list of a named feed's spans", (&pb.Feed{Spans: add.Spans}).SizeVT(), "bytes", maxFeedSpanBytes),
	)
}
