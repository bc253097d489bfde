package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// BootstrapRestored is Bootstrap for a range that has been filled with a backup's data as of a timestamp.
// The thresholds say where that history starts. They, the freezes, the erased keys and the gaps may reach beyond the range.
func BootstrapRestored(b *mvcc.Batch, desc *pb.Range, data *mvcc.Restorer, t mvcc.Thresholds, from *pb.RestoreSource) {
	s := newState(desc)
	a := s.applied
	a.Stamp, a.Threshold, a.Collected = from.At, t.Highest, t.Highest
	a.Bytes, a.LastWrite, a.Rewound, a.Unsurveyed = data.Bytes, data.LastWrite, data.Rewound, data.Deletions > 0
	if a.LastWrite > a.Threshold {
		a.FirstWrite = a.Threshold
	}
	s.setRange(b, desc)
	s.pinned.set(s.writer(b), t.Pinned)
	s.erasures.set(s.writer(b), from.Erased, from.Erased)
	s.inherit(b, from.Freezes, from.Counters, from.Gaps)
}

// inherit completes the records of a range that is born with data.
func (s *state) inherit(b *mvcc.Batch, freezes []*pb.Freeze, counters *pb.CounterRules, gaps []*pb.Gap) {
	if keys.CountersBy(counters).Meet(s.desc.Span) {
		s.counters.take(s.writer(b), counters)
	}
	s.gaps.set(s.writer(b), append(s.gaps, gaps...))
	for _, gap := range s.gaps {
		s.applied.Stamp = max(s.applied.Stamp, gap.Until)
	}
	s.saveApplied(b)
	for _, f := range freezes {
		if spans := keys.Clip(f.Spans, s.desc.Span); len(spans) > 0 && !f.Released {
			s.freezes.add(s.writer(b), f.Part(spans))
		}
	}
}
