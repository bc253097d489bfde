package rewind

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A recovery of the meta range may lose a job that has committed, with its token, and one that changed nothing leaves no trace.
// So any start whose token is not on record may be such a job's, sent again. It is refused until an operator says that none will come.

// lostTokensKey is an empty record, from such a recovery until then.
const lostTokensKey = "rewind/lost-tokens"

// checkUnsent refuses a start whose token is not on record, unless it is sure not to have started a job before.
//
// A token that was made for the request's ticket has been sent with no other, and a recovery voids every ticket.
func checkUnsent(tx *meta.Tx, req *pb.StartRewind) error {
	if len(req.Token) == 0 || pb.IsTokenFor(req.Token, req.Ticket) {
		return nil
	}
	if lost, err := tx.Get(lostTokensKey); err != nil || lost.At == 0 {
		return err
	}
	return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "this request may have committed before a recovery lost its idempotency key. Nothing was started now. "+
		"If it is a new repair, start it with the ebb command, which needs no such key, or see that no earlier one is sent again and run `ebb ranges confirm resends`")
}

// ConfirmResends takes an operator's word that no start from before a recovery will be sent again.
func ConfirmResends(tx *meta.Tx) { tx.Delete(lostTokensKey) }
