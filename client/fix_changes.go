package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Changes lists what a fix that has committed wrote, and what it left, in key order.
//
// The writes are read from its versions. The conflicts must be worked out again, from the history since its To, and from its
// expressions, its draft or its backup. Once one of those is gone, the listing has the writes, and then ends in an error if the fix left anything.
func (f Fixes) Changes(ctx context.Context, id uint64, opts FixChangeOptions) *Listing[FixChange] {
	return &Listing[FixChange]{unpack: unpackList((*pb.PageResult).GetChanges, fixChangeOf), pages: func(yield func(*pb.PageResult, error) bool) {
		job, err := f.committed(ctx, id)
		var fromVersions bool
		if err == nil {
			fromVersions, err = f.c.reached(ctx, pb.GateFixWrites)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		question := rewindingOf(job).question(Timestamp(job.At))
		switch question.Fix = job.Fix; {
		case opts.ConflictsOnly && job.FixAccount.GetKept() == 0:
			yield(&pb.PageResult{At: job.At}, nil)
		case opts.ConflictsOnly || !fromVersions || opts.Limit < 0:
			f.planned(ctx, question, opts)(yield)
		default:
			l := &fixListing{fixes: f, question: question, opts: opts, yield: yield, next: opts.Start, more: job.FixAccount.GetKept() > 0}
			l.run(ctx)
		}
	}}
}

func (f Fixes) committed(ctx context.Context, id uint64) (*pb.Job, error) {
	resp, err := f.c.ask(ctx, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, AllSpans: true}}})
	switch job := resp.GetJob(); {
	case err != nil:
		return nil, err
	case job.Fix == nil:
		return nil, errorf(ErrInvalid, "%d is a rewind, and not a fix", id)
	case job.Partial:
		return nil, errorf(ErrDenied, "the user has rights over only some of the keys of fix %d", id)
	case job.At == 0:
		return nil, errorf(ErrConflict, "fix %d has not committed: it is %v", id, Phase(job.Phase))
	default:
		return job, nil
	}
}

// fixListing merges the writes of a fix that has committed with its conflicts.
type fixListing struct {
	fixes    Fixes
	question *pb.PreviewRewind
	opts     FixChangeOptions
	yield    func(*pb.PageResult, error) bool
	listed   int
	// conflicts have been read and not yet listed. If more is set, those from next on have yet to be read. begun says that some page has been.
	conflicts   []*pb.Change
	next        []byte
	more, begun bool
	// gone is why the conflicts can no longer be worked out, if so.
	gone error
}

func (l *fixListing) run(ctx context.Context) {
	q := l.question
	if spans := keys.Clip(q.Spans, &pb.Span{Start: l.opts.Start}); len(spans) > 0 {
		written := &pb.FixQuery{Fix: &pb.Fix{Job: q.Fix.Job}, To: q.At - 1, Changes: &pb.ChangesQuery{Written: true}}
		for page, err := range l.fixes.c.pages(ctx, query{spans: spansOf(spans), at: Timestamp(q.At), limit: l.opts.Limit, kind: &pb.Page{Query: &pb.Page_Fix{Fix: written}}}) {
			if err != nil {
				l.yield(nil, err)
				return
			} else if !l.list(nil, page.Erased) || len(page.Changes) > 0 && !l.merge(ctx, page.Changes, keys.Next(page.Changes[len(page.Changes)-1].Key)) {
				return
			}
		}
	}
	if l.merge(ctx, nil, nil) && l.gone != nil {
		l.yield(nil, fmt.Errorf("the fix's writes end here, and what it left cannot be listed: %w", l.gone))
	}
}

// merge lists some writes, and the conflicts below a key, or all of them if that is nil. It reports whether to go on.
func (l *fixListing) merge(ctx context.Context, writes []*pb.Change, end []byte) bool {
	for l.more && keys.Below(l.next, end) {
		if len(l.next) > 0 && !l.list(l.take(&writes, l.next), nil) || !l.readConflicts(ctx) {
			return false
		}
	}
	return l.list(l.take(&writes, end), nil)
}

// take removes the writes and the conflicts below a key, and returns them in order. If a key has both, its conflict shows the write too.
func (l *fixListing) take(writes *[]*pb.Change, end []byte) (changes []*pb.Change) {
	for _, from := range []*[]*pb.Change{&l.conflicts, writes} {
		n := 0
		for n < len(*from) && keys.Below((*from)[n].Key, end) {
			n++
		}
		changes, *from = append(changes, (*from)[:n]...), (*from)[n:]
	}
	slices.SortStableFunc(changes, func(a, b *pb.Change) int { return bytes.Compare(a.Key, b.Key) })
	return slices.CompactFunc(changes, func(a, b *pb.Change) bool { return bytes.Equal(a.Key, b.Key) })
}

func (l *fixListing) readConflicts(ctx context.Context) bool {
	l.more = false
	for page, err := range l.fixes.planned(ctx, l.question, FixChangeOptions{ConflictsOnly: true, Start: l.next, Limit: l.opts.Limit}) {
		if err != nil {
			isGone := slices.ContainsFunc([]error{ErrRefused, ErrNotFound, ErrTooOld, ErrConflict}, func(kind error) bool { return errors.Is(err, kind) })
			if l.begun || !isGone {
				l.yield(nil, err)
				return false
			}
			l.gone = err
			break
		}
		l.conflicts, l.next, l.more, l.begun = append(l.conflicts, page.Changes...), page.Resume, page.More, true
		return l.list(nil, page.Erased)
	}
	return true
}

// list yields a page, and reports whether to go on.
func (l *fixListing) list(changes []*pb.Change, erased []*pb.Span) bool {
	limit := l.opts.Limit
	if limit > 0 {
		changes = changes[:min(len(changes), limit-l.listed)]
	}
	l.listed += len(changes)
	return l.yield(&pb.PageResult{At: l.question.At, Changes: changes, Erased: erased}, nil) && (limit == 0 || l.listed < limit)
}
