package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// refuseUntraced is for a transaction that has no receipt, and whose traces are about to be looked for. If the gap reaches back to
// before there were traces, an earlier copy may have left writes in other ranges and no sign of itself. That holds for as long
// as its receipt would have lasted.
func (d *dedup) refuseUntraced(t *pb.Txn, check *pb.CheckNoTrace) error {
	beyond := func(s *pb.Span) bool { return !keys.Encloses(d.r.desc.Span, s) }
	if t.AtReceiptKey || !slices.ContainsFunc(keys.Written(t), beyond) {
		return nil
	}
	policy := d.r.env.Window.Policy
	if err := policy.Require(pb.GateUntraced, "after a recovery, a transaction across ranges with an idempotency key"); err != nil {
		return err
	}
	if until := policy.Settings.UntracedUntil; until <= check.After || until < min(d.r.receiptsFrom(), d.r.thresholds().OfKey(keys.Anchor(t))) {
		return nil
	}
	return &pb.Error{Code: pb.Code_UNKNOWN_OUTCOME, Settled: true, Message: "a recovery may have lost the receipt of this idempotency key, from before an upgrade, " +
		"so the transaction was not run; complete the cut transactions in `ebb ranges recoveries`, see that none is sent again, and run `ebb ranges confirm resends`"}
}
