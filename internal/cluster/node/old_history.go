package node

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func init() { register(service{run: (*member).denyOldHistory}) }

// denyOldHistory spares a cluster that began with release 0.3.0 the refusals that are meant for older ones. Once its settings have
// been changed, the meta range cannot tell it from an upgraded one. A founder can, since only 0.3.0 and later reserved their founders.
func (m *member) denyOldHistory() {
	reservation := &pb.Bootstrap{}
	if m.policy().OldHistoryUntil() == 0 || m.node.enteredNow.Load() || m.node.folder.read(reservedFile, reservation) != nil || reservation.Cluster != m.cluster {
		return
	}
	for {
		ctx, cancel := m.rt.WithTimeout(m.ctx, callTimeout)
		err := m.records.NoteNoOldHistory(ctx)
		if cancel(); err == nil || !sched.Sleep(m.ctx, m.rt, idlePoll) {
			return
		}
	}
}
