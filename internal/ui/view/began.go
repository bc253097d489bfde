package view

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/client"
)

// BeganAfter returns when the cluster began if that is after at, and otherwise 0. It is 0 too if no node
// says so promptly, since the past can be read while the cluster's records cannot.
func BeganAfter(ctx context.Context, db *client.Client, at client.Timestamp) client.Timestamp {
	if at <= 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if policy, err := db.Policy(ctx); err == nil && at < policy.Began {
		return policy.Began
	}
	return 0
}
