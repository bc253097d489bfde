//go:build integration

package main

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestAnotherTransactionWithTheSameDigestIsNoCopy(t *testing.T) {
	t.Parallel()
	_, cluster := startCluster(t)
	pool := transport.NewClientPool(transport.Config{})
	defer pool.Close()
	router := route.New(route.Config{Runtime: sched.Real, Network: pool, Seeds: cluster.Endpoints(), Timeout: time.Minute})
	add := func(key string) *pb.Write { return &pb.Write{Kind: pb.Write_ADD, Key: []byte(key), Amount: 1} }
	first := &pb.Txn{Then: []*pb.Write{add("a")}}
	first.Idempotency = &pb.Idempotency{Key: []byte("k"), Digest: keys.Digest(first)}
	if _, err := router.Txn(t.Context(), first); err != nil {
		t.Fatal(err)
	}
	if result, err := router.Txn(t.Context(), &pb.Txn{Then: []*pb.Write{add("a"), add("b")}, Idempotency: first.Idempotency}); !pb.Is(err, pb.Code_KEY_REUSED) {
		t.Errorf("it got %v and %v", result, err)
	}
}
