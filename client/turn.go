package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Turn is a place in the queues that Update joins at busy keys. The zero value is none.
// Like [Over], it is for Ebb's own use: the HTTP API gives turns to callers that read and commit in separate requests.
type Turn struct {
	Owner uint64
	Age   Timestamp
}

// TakeTurn waits until other writers of some keys are held off, for a caller whose work takes about needs.
// A transaction with Txn.Turn ends that. Given an earlier turn, the caller keeps its place.
// There are no turns while the cluster has nodes of release 0.6.0.
func (c *Client) TakeTurn(ctx context.Context, keys [][]byte, earlier Turn, needs time.Duration) (Turn, error) {
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	if upgraded, err := c.reached(ctx, pb.GateTurns); !upgraded {
		return Turn{}, err
	}
	u := update{c: c, keys: keys, lost: 2, slowest: needs} // one that has lost twice claims every key
	if earlier.Owner != 0 {
		u.claim = &pb.Claim{Owner: earlier.Owner, Age: int64(earlier.Age)}
	}
	defer u.leave()
	if err := u.read(ctx); err != nil {
		u.withdraw()
		return Turn{}, err
	}
	return Turn{u.claim.Owner, Timestamp(u.claim.Age)}, nil
}
