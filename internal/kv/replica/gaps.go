package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// gapSet has the intervals in which recoveries may have lost writes to the range's keys. It is stored as one record.
type gapSet []*pb.Gap

// checkRead refuses a read as of a time in a gap, since the lost replicas may have given another answer.
// It also refuses a feed that would pass over one, whose consumer may have seen writes that are gone.
func (s *gapSet) checkRead(q *Request, at int64) error {
	for _, gap := range *s {
		from := at
		switch v := q.GetPage().GetVersions(); {
		case v.GetAcrossGaps():
			return nil
		case v != nil && !v.Copy:
			from = v.From
		}
		if from < gap.Until && at > gap.After && len(keys.Overlapping(q.keys(), gap.Span)) > 0 {
			return keys.InGap(gap)
		}
	}
	return nil
}

// mayHaveLost reports whether an earlier try of a transaction may have committed in a gap. Its writes in other ranges would still be there.
func (s *gapSet) mayHaveLost(t *pb.Txn) bool {
	return slices.ContainsFunc(*s, func(gap *pb.Gap) bool { return t.Start < gap.Until && keys.Contains(gap.Span, keys.Anchor(t)) })
}

// set keeps the parts of gaps that are within the writer's range.
func (s *gapSet) set(w recordWriter, gaps []*pb.Gap) {
	had := len(*s) > 0
	*s = nil
	for _, gap := range gaps {
		if keys.Overlap(gap.Span, w.desc.Span) {
			*s = append(*s, &pb.Gap{Span: keys.Intersect(gap.Span, w.desc.Span), After: gap.After, Until: gap.Until})
		}
	}
	if len(*s) > 0 {
		w.set(gapsKey, &pb.Gaps{Gaps: *s})
	} else if had {
		w.delete(gapsKey)
	}
}

func (s *gapSet) load(value []byte) error {
	stored := new(pb.Gaps)
	err := pb.DecodeStored(stored, value)
	*s = stored.Gaps
	return err
}

func (s *gapSet) split(right *gapSet, toLeft, toRight recordWriter) {
	right.set(toRight, *s)
	s.set(toLeft, *s)
}
