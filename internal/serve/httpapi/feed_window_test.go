//go:build integration

package httpapi_test

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestFeedTakesTheLargestWindow(t *testing.T) {
	t.Parallel()
	db, err := client.Open(client.Options{Endpoints: start(t, false, devcluster.Options{Nodes: 1}).Endpoints()})
	check(t, err)
	defer db.Close()
	at, err := db.Put(t.Context(), []byte("a"), nil)
	check(t, err)
	writes := 0
	for e, err := range db.Feed(t.Context(), []client.Span{client.All()}, client.FeedOptions{From: at - 1, Until: at, WindowBytes: math.MaxInt}) {
		check(t, err)
		writes += len(e.Writes)
	}
	if writes != 1 {
		t.Errorf("the feed listed %d writes", writes)
	}
}
