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

// Readable returns a time near the start of the retention window that will still be in it when someone has
// typed it back. earliest itself will not, since the window moves on.
func Readable(earliest, now client.Timestamp) client.Timestamp {
	return earliest.Add(min(time.Minute, max(now.Time().Sub(earliest.Time())/2, 0)))
}
