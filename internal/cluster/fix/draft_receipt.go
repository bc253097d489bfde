package fix

import (
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Each of a draft's transactions has an idempotency key, made of its own contents and how many equal ones precede it. The receipt
// belongs to no user. It answers a coordinator that has taken over, and any later fix or preview whose draft has the same transaction.
//
// One that puts a key would also fail its own condition the second time. One that only adds has nothing but its receipt, so it is
// refused once that may have expired.

// needsReceipt reports whether a transaction's conditions may still hold after it has added. A deletion may find no key.
func (t *draftTxn) needsReceipt() bool {
	has := func(kind pb.Write_Kind) bool {
		return slices.ContainsFunc(t.Writes, func(w *pb.Write) bool { return w.Kind == kind })
	}
	return has(pb.Write_ADD) && !has(pb.Write_PUT)
}

func (t *draftTxn) idempotency(wire *pb.Txn) *pb.Idempotency {
	i := &pb.Idempotency{Key: fmt.Appendf(nil, "draft/%x/%d", t.digest, t.repeats), Digest: keys.Digest(wire)}
	if t.needsReceipt() {
		i.FirstSent = t.ReadAt
	}
	return i
}

// committedAt returns when any fix committed the ith transaction of a draft, or 0. It uses that one's key for a transaction that
// can only fail, and is then forgotten.
func (e *Env) committedAt(ctx context.Context, i int, t *draftTxn) (int64, error) {
	probe := &pb.Txn{Conditions: []*pb.Condition{{Target: pb.Condition_WRITTEN_AT, Comparison: pb.Condition_LESS, Key: t.Writes[0].Key}}}
	probe.Idempotency = t.idempotency(probe)
	probe.Idempotency.ForgetFailure = true
	ctx, cancel := e.Runtime.WithTimeout(ctx, WorkTimeout)
	defer cancel()
	switch _, err := e.Router.Txn(ctx, probe); {
	case pb.Is(err, pb.Code_KEY_REUSED) && pb.AsError(err).FirstUse.GetSucceeded():
		return pb.AsError(err).FirstUse.At, nil
	case err == nil, pb.Is(err, pb.Code_KEY_REUSED), pb.Is(err, pb.Code_ERASED):
		return 0, nil
	default:
		return 0, explainExpiry(i, t, err)
	}
}

func explainExpiry(i int, t *draftTxn, err error) error {
	if !pb.Is(err, pb.Code_TOO_OLD) || !t.needsReceipt() {
		return err
	}
	return pb.Errorf(pb.Code_TOO_OLD, "transaction %d of the draft adds but puts no key, and was read before the retention window, "+
		"so nothing would show that it has been applied already: check whether its amounts are still wrong, and draft it again", i+1)
}
