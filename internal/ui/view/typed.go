package view

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
)

// CheckTyped returns an error if what someone has typed may not mean the timestamp at, because cluster time is or was wrong.
// An age counts back in cluster time, so only a time that has been put right since can mislead it.
func CheckTyped(ctx context.Context, db *client.Client, typed string, at client.Timestamp) error {
	if when.IsDated(typed) {
		return db.CheckDate(ctx, at)
	}
	if !when.IsAge(typed) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	policy, err := db.Policy(ctx)
	for _, d := range policy.Doubts {
		if d.To != 0 && d.Has(at) {
			return d.Err()
		}
	}
	return err
}
