package recovery

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// edgeMargin keeps a search ahead of the retention window's edge.
const edgeMargin = int64(time.Second / time.Microsecond)

// prepareRewinds cancels the rewinds whose plans may rest on writes that are about to go, and returns their ids.
//
// A range from a backup lacks erased keys. Repairs allow for that only once an erasure is due, so it becomes due now, hidden or not.
func (r *run) prepareRewinds(ctx context.Context, p *plan) ([]uint64, error) {
	records, err := r.Meta.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	entries, was := records.Erased.GetEntries(), records.Erased.GetDue()
	due := was
	for i, e := range entries {
		if slices.ContainsFunc(p.parts, func(part *pb.Rebuild_Part) bool {
			return part.From.Source == pb.RecoveredRange_BACKUP && len(keys.Overlapping(e.Spans, part.From.Gap.Span)) > 0
		}) {
			due = max(due, uint64(i+1))
		}
	}
	cancelled, err := r.Rewinds.CancelIn(ctx, keys.Union(p.dead, keys.OfErasures(entries[was:due])))
	if err == nil && due > was {
		err = r.Meta.NoteDue(ctx, due)
	}
	return cancelled, err
}

// findForgottenRewinds records the rewinds and fixes that the meta range has lost, and that are too far back for their ranges to remember.
// Their versions still name them.
func (r *run) findForgottenRewinds(record *pb.Recovery, s *survey) error {
	if record.Meta == nil {
		return nil
	}
	var spans []*pb.Span
	from, until := max(record.Meta.Gap.After, 1), int64(0)
	for _, replica := range s.replicas {
		if replica.ForgotUntil > from {
			spans, until = append(spans, replica.Range.Span.CloneVT()), max(until, min(replica.ForgotUntil, record.Meta.Gap.Until))
		}
	}
	spans = keys.Normalize(spans)
	for margin := edgeMargin; from < until; margin *= 2 {
		err := r.noteRewindsIn(record, spans, from, until)
		if !pb.Is(err, pb.Code_TOO_OLD) {
			return err
		}
		from = max(from, pb.AsError(err).Earliest) + margin
	}
	return nil
}

func (r *run) noteRewindsIn(record *pb.Recovery, spans []*pb.Span, from, until int64) error {
	seen := map[uint64]bool{}
	for page, err := range r.Router.Versions(r.ctx, spans, until, &pb.VersionsQuery{From: from, NoValues: true, AcrossGaps: true}) {
		if err != nil {
			return err
		}
		for _, v := range page.GetKeyVersions().GetVersions() {
			id, isFix := pb.FixOfTag(v.Tag), true
			if digits, isRewind := strings.CutPrefix(v.Tag, pb.RewindTagPrefix); isRewind {
				if id, err = strconv.ParseUint(digits, 10, 64); err != nil {
					return err
				}
				isFix = false
			}
			if id == 0 || seen[id] || isFix && v.Client != pb.FixClient { // before cluster version 6, anybody could use such a tag
				continue
			}
			seen[id] = true
			if err := r.Rewinds.NoteFound(r.ctx, &pb.RewindCommit{Job: id, At: v.At, To: v.RewoundTo, Fix: isFix}, record); err != nil {
				return err
			}
		}
	}
	return nil
}
