package query_test

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAPageOfWritesHasOnlyTheOldestOfABusyKey(t *testing.T) {
	const versions = 70_000
	run := loaded(t, versions, oneKey)
	for _, filter := range []*pb.Filter{nil, {Tags: []string{"none"}}} {
		page, err := run(&pb.Page{At: versions, Query: &pb.Page_WritesIn{WritesIn: &pb.WritesInQuery{After: 1, UpTo: versions, Filter: filter}}})
		if err != nil || page.FirstWrite <= 2 || page.SizeVT() > 5<<20 {
			t.Fatalf("a page of %d bytes is whole until %d: %v", page.SizeVT(), page.GetFirstWrite(), err)
		}
		if filter == nil && len(page.Writes) != int(page.FirstWrite-2) {
			t.Errorf("it has %d writes, and is whole until %d", len(page.Writes), page.FirstWrite)
		}
	}
}
