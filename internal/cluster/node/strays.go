package node

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A node that was given up may still run, and so may the original of a clone. Such a stray hears of no erasure, and gives
// history until its lease runs out: see replica/erasure_doubt.go. So a node confirms no erasure before then.

// strayWait allows for clocks that run at different rates, and for the neighbours to turn to a new incarnation.
const strayWait = replica.HistoryLease + replica.HistoryLease/5

// noteStray says that a node has just been given up, or that this one has begun an incarnation beside which the last may run on.
func (m *member) noteStray() { m.straysUntil.Store(int64(m.rt.Mono() + strayWait)) }

func (m *member) noteLosses(before, after []*pb.Node) {
	for _, n := range after {
		if n.Gone() && !meta.FindNode(before, n.Id).Gone() {
			m.noteStray()
		}
	}
}

func (m *member) checkNoStrays() error {
	if m.rt.Mono() < time.Duration(m.straysUntil.Load()) {
		return pb.Errorf(pb.Code_CONFLICT, "waits %v after its start or another node's removal, in case an old process still runs", strayWait)
	}
	return nil
}
