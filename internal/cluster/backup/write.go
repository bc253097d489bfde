package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A node ends a file at the next key once it has worked on it for fileTime, or put fileBytes in it. So a request that takes
// much longer has stalled, and a crash loses little work.
const (
	fileTime           = 5 * time.Second
	fileBytes          = 1 << 30
	simulatedFileBytes = 2 << 10
)

var pinned = route.ReadOptions{Pinned: true}

// Write serves WriteBackup. It reads through the router, so a range may split, move or change leader meanwhile.
func (j *Jobs) Write(ctx context.Context, req *pb.WriteBackup) (*pb.BackupFile, error) {
	to, err := j.open(req.Url)
	if err != nil {
		return nil, err
	}
	if req.Probe != "" {
		return nil, to.checkShared(ctx, req.Probe)
	}
	w := to.newFile(ctx, req.Id, j.cfg.Node, j.cfg.Clock.Now())
	defer w.abort()
	if req.Id.IsFull() {
		w.work = j.cfg.Budget.Begin(budget.Backup)
	}
	span, err := j.copyVersions(ctx, w, req)
	if err == nil {
		err = j.copyReceipts(ctx, w, req, span, nil)
	}
	if err != nil {
		return nil, err
	}
	return w.finish(span)
}

// checkShared checks that this node sees a file that another has written.
func (d Destination) checkShared(ctx context.Context, name string) error {
	d.store = object.Requiring(d.store, name) // the folder may not have been claimed yet
	_, err := d.read(ctx, name, 0, 1)
	if isMissing(err) || isAway(err) {
		return pb.Errorf(pb.Code_CONFLICT, "a file that one node wrote to %s is not there for another; all nodes must share that folder or bucket", d.url)
	}
	return err
}

// copyVersions writes the versions and span deletes of the keys at the start of the request's span, and returns which those are.
func (j *Jobs) copyVersions(ctx context.Context, w *fileWriter, req *pb.WriteBackup) (*pb.Span, error) {
	query, began := &pb.VersionsQuery{From: req.From, Copy: true, Unchanged: req.Id.IsFull(), PagesSpanDeletes: true}, j.rt.Mono()
	for page, err := range j.cfg.Router.Versions(ctx, []*pb.Span{req.Span}, req.Id.At, query, pinned) {
		found := page.GetKeyVersions()
		if err == nil {
			err = j.copySpanDeletes(ctx, w, req, found)
		}
		if err != nil {
			return nil, err
		}
		versions := found.GetVersions()
		if len(versions) == 0 {
			continue
		}
		erased := j.cfg.Erasures().Hidden
		for _, v := range versions {
			keys.BlankPremises(v.Premises, erased)
		}
		hull := &pb.Span{Start: versions[0].Key, End: keys.Next(versions[len(versions)-1].Key)}
		if err := w.add(pb.BackupIndex_VERSIONS, hull, &pb.BackupBlock{Versions: versions}); err != nil {
			return nil, err
		}
		if found.UnfinishedAt == 0 && (w.plain >= j.fileBytes || j.rt.Mono()-began >= fileTime) {
			return &pb.Span{Start: req.Span.Start, End: hull.End}, nil
		}
	}
	return req.Span, nil
}

// copyReceipts writes the receipts of the idempotency keys that are anchored in a span, from one of them if that is not nil.
func (j *Jobs) copyReceipts(ctx context.Context, w *fileWriter, req *pb.WriteBackup, span *pb.Span, from *pb.KeyReceipt) error {
	query := &pb.VersionsQuery{From: req.From, Copy: true, Unchanged: req.Id.IsFull(), Receipts: true, FromReceipt: from}
	for page, err := range j.cfg.Router.Versions(ctx, []*pb.Span{span}, req.Id.At, query, pinned) {
		found := cmp.Or(page.GetKeyVersions(), new(pb.VersionsResult))
		if receipts := found.Receipts; len(receipts) > 0 {
			hull := &pb.Span{Start: receipts[0].Anchor, End: keys.Next(receipts[len(receipts)-1].Anchor)}
			found.Receipts, err = nil, w.add(pb.BackupIndex_RECEIPTS, hull, &pb.BackupBlock{Receipts: receipts})
		}
		if next := found.UnfinishedReceipt; err == nil && next != nil {
			err = j.copyReceipts(ctx, w, req, keys.Point(next.Anchor), next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
