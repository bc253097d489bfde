package rewind

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A recovery of the meta range can find that a job has committed, though its record and its token are lost. Any start whose token
// is not on record may then be that job's, sent again. Such starts are refused until an operator says that none will come.

// lostTokenPrefix + id is an empty record for each such job.
const lostTokenPrefix = "rewind/lost-token/"

// checkUnsent refuses a start whose token is not on record, unless it is sure not to have started a job before.
//
// A token that was made for the request's ticket has been sent with no other, and a recovery voids every ticket.
func checkUnsent(tx *meta.Tx, req *pb.StartRewind) error {
	if len(req.Token) == 0 || pb.IsTokenFor(req.Token, req.Ticket) {
		return nil
	}
	const advice = "Nothing was started now. If this is a new repair, start it with the ebb command, which needs no idempotency key"
	last, err := tx.LastRecovery()
	if err != nil {
		return err
	} else if last.Meta != nil && !last.Finished {
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "recovery %d has yet to find the repairs whose records were lost, and this request may have started one. "+
			"%s, or finish the recovery with `ebb ranges recover`", last.Id, advice)
	}
	lost, err := tx.List(lostTokenPrefix)
	if err != nil || len(lost) == 0 {
		return err
	}
	id, _ := strconv.ParseUint(strings.TrimPrefix(lost[0].Key, lostTokenPrefix), 10, 64)
	which := fmt.Sprint("rewind or fix ", id)
	if len(lost) > 1 {
		which += fmt.Sprintf(", or one of %d later ones,", len(lost)-1)
	}
	return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "this request may be the one that committed as %s before a recovery lost its idempotency key. "+
		"%s, or see that no earlier one is sent again and run `ebb ranges confirm resends`", which, advice)
}

// ConfirmResends takes an operator's word that no start from before a recovery will be sent again.
func ConfirmResends(tx *meta.Tx) error {
	lost, err := tx.List(lostTokenPrefix)
	for _, e := range lost {
		tx.Delete(e.Key)
	}
	return err
}
