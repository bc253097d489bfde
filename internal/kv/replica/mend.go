package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// mend logs mislaid records of span deletes even if the leader has them, since another replica may not.
func (r *Replica) mend(q *Request, m *pb.Mend) (answered bool) {
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Mend: m}, q, &pb.Response{})
	return true
}

func (r *Replica) applyMend(m *pb.Mend) {
	r.env.Host.AwaitCommits() // the replica's own records are read from the engine
	r.env.FinishDivision(r.desc.Id)
	view := mvcc.View{Range: r.desc.Id, Markers: r.markers, Threshold: r.applied.Threshold, Pinned: r.pinned, Rewound: r.applied.Rewound}
	for _, d := range m.Records {
		r.env.Batch.MendSpanDelete(view, m.Span, d)
	}
	r.Maintenance.epoch++ // a step under way has read the records as they were
}
