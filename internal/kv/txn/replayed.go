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
	} else if len(branch) > 0 && c.clock.Now()-earlier.At > route.TryLife.Microseconds() { // which a recovery takes at least
		err = c.checkNotLost(ctx, branch, earlier.At)
	}
	if err == nil && !earlier.Rewound && !earlier.Erased {
		err = c.readSums(ctx, branch, earlier)
	}
	switch {
	case earlier.Replayed && (pb.Is(err, pb.Code_TOO_OLD) || pb.Is(err, pb.Code_LIMIT)):
		earlier.Untraceable = true
	case earlier.Replayed && pb.Is(err, pb.Code_ERASED):
		earlier.Erased, earlier.Untraceable = true, true
	case err != nil:
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try committed, but what became of its writes cannot be read: %v", err)
	}
	return nil
}

// checkNotLost fails if a recovery may have lost some of the writes. Whether a rewind has taken them back does not matter.
func (c *Coordinator) checkNotLost(ctx context.Context, branch []*pb.Write, at int64) error {
	if err := c.checkRewound(ctx, branch, &pb.TxnResult{At: at}); !pb.Is(err, pb.Code_TOO_OLD) && !pb.Is(err, pb.Code_LIMIT) && !pb.Is(err, pb.Code_ERASED) {
		return err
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

// CheckNoTrace puts check to every range that a transaction may write, since a recovery may have lost its receipt. It never blocks.
func (c *Coordinator) CheckNoTrace(t *pb.Txn, check *pb.CheckNoTrace, deadline time.Duration, done func(*pb.Response)) {
	m, ok := c.admit(t, deadline, done)
	if !ok {
		return
	}
	c.aside([]*member{m}, func() {
		ctx, cancel := c.until(deadline)
		defer cancel()
		m.answer(respond(nil, c.router.Each(ctx, keys.Written(t), width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
			part := check.CloneVT()
			part.Spans = spans
			_, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_CheckNoTrace{CheckNoTrace: part}})
			return err
		})))
	})
}
