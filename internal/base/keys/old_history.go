package keys

import (
	"math"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// OldHistoryRisk says what can go wrong in a repair or an undo of writes from before cluster version 3.
const OldHistoryRisk = "releases before 0.3.0 did not record every span delete, so it could bring back a key that one erased, or leave such a transaction half in force"

// OldHistoryRefusal refuses a rewind that reaches before until, which is pb.Policy.OldHistoryUntil.
func OldHistoryRefusal(until int64) *pb.Error {
	when := "at " + hlc.Format(until)
	if until == math.MaxInt64 {
		when = "which waits for every node to run this release (see `ebb status`)"
	}
	return pb.Errorf(pb.Code_REFUSED, "it reaches back to before the end of the cluster's upgrade, %s; %s: check the keys in its preview, and accept that risk with --accept-old-history",
		when, OldHistoryRisk)
}
