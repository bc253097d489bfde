package txn

import (
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// complete adds to the result of an earlier try what its anchor does not know: the sums of its adds and, if it was found
// by its idempotency key, whether it has since been taken back. Neither is stored, since the history of its keys has both.
func (c *Coordinator) complete(t *pb.Txn, earlier *pb.TxnResult, deadline time.Duration) error {
	ctx, cancel := c.until(deadline)
	defer cancel()
	branch := keys.Branch(t, earlier.Succeeded)
	var err error
	if earlier.Replayed && len(branch) > 0 {
		err = c.checkRewound(ctx, branch, earlier)
	}
	if err == nil && !earlier.Rewound {
		err = c.readSums(ctx, branch, earlier)
	}
	switch {
	case earlier.Replayed && (pb.Is(err, pb.Code_TOO_OLD) || pb.Is(err, pb.Code_LIMIT)):
		earlier.Untraceable = true
	case earlier.Replayed && pb.Is(err, pb.Code_ERASED):
		return err
	case err != nil:
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try committed, but what became of its writes cannot be read: %v", err)
	}
	return nil
}

// checkRewound asks every range that the transaction wrote. The anchor alone would not do, since a rewind may have left that key.
func (c *Coordinator) checkRewound(ctx context.Context, branch []*pb.Write, earlier *pb.TxnResult) error {
	var mu sync.Mutex
	var untraceable error
	err := c.router.Each(ctx, keys.Written(&pb.Txn{Then: branch}), width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		response, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_TakenBack{TakenBack: &pb.TakenBack{Spans: spans, At: earlier.At}}})
		mu.Lock()
		defer mu.Unlock()
		if earlier.Rewound = earlier.Rewound || response.GetTakenBack(); pb.Is(err, pb.Code_TOO_OLD) || pb.Is(err, pb.Code_LIMIT) {
			untraceable, err = err, nil // another range may still know that it was taken back
		}
		return err
	})
	if earlier.Rewound {
		return nil
	} else if err != nil {
		return err
	}
	return untraceable
}

func (c *Coordinator) readSums(ctx context.Context, branch []*pb.Write, earlier *pb.TxnResult) error {
	added := keys.Added(branch)
	if len(added) == 0 {
		return nil
	}
	read, err := c.router.Get(ctx, added, earlier.At, route.ReadOptions{Pinned: true})
	earlier.Sums = make([]int64, len(read.GetVersions()))
	for i, v := range read.GetVersions() {
		earlier.Sums[i], _ = keys.Number(v.Exists, v.Value)
	}
	return err
}
