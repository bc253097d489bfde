package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// BootstrapRestored is Bootstrap for a range that has been filled with a backup's data as of a timestamp.
// The thresholds say where that history starts. They, the freezes and the erased keys may reach beyond the range.
func BootstrapRestored(b *mvcc.Batch, desc *pb.Range, data *mvcc.Restorer, at int64, t mvcc.Thresholds, freezes []*pb.Freeze, erased []*pb.Span) {
	s := newState(desc)
	a := s.applied
	a.Stamp, a.Threshold, a.Collected = at, t.Highest, t.Highest
	a.Bytes, a.LastWrite, a.Rewound, a.Unsurveyed = data.Bytes, data.LastWrite, data.Rewound, data.Deletions > 0
	if a.LastWrite > a.Threshold {
		a.FirstWrite = a.Threshold
	}
	s.setRange(b, desc)
	s.pinned.set(s.writer(b), t.Pinned)
	s.erasures.set(s.writer(b), erased, erased)
	s.saveApplied(b)
	for _, f := range freezes {
		if spans := keys.Clip(f.Spans, desc.Span); len(spans) > 0 {
			s.freezes.add(s.writer(b), &pb.Freeze{Name: f.Name, Added: f.Added, Spans: spans, Filter: f.Filter, Expires: f.Expires})
		}
	}
}
