package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestOnlyAKeyedWriteThatHasWaitedLongKeepsItsPlace(t *testing.T) {
	for _, idempotency := range []*pb.Idempotency{nil, {Key: []byte("k")}} {
		for _, waited := range []time.Duration{keptAfter / 2, keptAfter} {
			run(t, 1, 1, func(f *fake) {
				f.succeeds(f.put(f.ctx, key(0)))
				f.latency = 10 * time.Second
				ctx, cancel := f.rt.WithCancel(f.ctx)
				f.rt.After(waited, cancel)
				_, _ = f.r.Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: key(0)}}, Idempotency: idempotency})
				f.rt.Sleep(f.latency)
				kept := count(f, (*pb.Request).GetCancelTxn) == 0
				f.require(kept == (idempotency != nil && waited == keptAfter), "with %v, after %v, kept: %v", idempotency, waited, kept)
			})
		}
	}
}
