package backup

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// copySpanDeletes writes those of a page, and then the later ones over the same keys for which it had no room.
func (j *Jobs) copySpanDeletes(ctx context.Context, w *fileWriter, req *pb.WriteBackup, found *pb.VersionsResult) error {
	if pieces := found.GetDeletedSpans(); len(pieces) > 0 {
		found.DeletedSpans = nil // so that the calls below do not hold them
		if err := w.add(pb.BackupIndex_SPAN_DELETES, nil, &pb.BackupBlock{SpanDeletes: pieces}); err != nil {
			return err
		}
	}
	if found.GetUnfinishedDeletesFrom() == 0 {
		return nil
	}
	rest := &pb.VersionsQuery{From: req.From, Copy: true, PagesSpanDeletes: true, SpanDeletesFrom: found.UnfinishedDeletesFrom}
	for page, err := range j.cfg.Router.Versions(ctx, []*pb.Span{{Start: found.UnfinishedDeletesStart, End: found.UnfinishedDeletesEnd}}, req.Id.At, rest, pinned) {
		if err == nil {
			err = j.copySpanDeletes(ctx, w, req, page.GetKeyVersions())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
