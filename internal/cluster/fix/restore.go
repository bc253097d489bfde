package fix

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A restore is a fix whose keys are each decided alone, by comparing the range's row with the backup's. The coordinator finds the files,
// and the node that leads a range reads them. It watches all of its spans, since a key that needs no write now may need one later.

// Backups reads them, as the requests of those names do.
type Backups interface {
	Find(context.Context, *pb.FindBackup) (*pb.FoundBackup, error)
	Read(context.Context, *pb.ReadBackup) (*pb.BackupRows, error)
	ReadSeeingErased(context.Context, *pb.ReadBackup) (_ *pb.BackupRows, seen []*pb.Span, _ error)
	DeletedCounters(context.Context, *pb.ReadBackup) (found []*pb.KeyVersion, resume []byte, _ error)
	NumbersSince(ctx context.Context, url string, spans []*pb.Span, after int64, limit uint64, saw func(*pb.KeyVersion)) (upTo int64, _ error)
}

// asFinal makes an error final if the backups lack something.
func asFinal(err error) error {
	if pb.Is(err, pb.Code_CONFLICT) {
		return pb.Errorf(pb.Code_NOT_FOUND, "%s", pb.AsError(err).Message)
	}
	return err
}

// source is the chain from which a restore reads. A nil one, as other fixes have, does nothing. It is safe for concurrent use.
type source struct {
	backups Backups
	wanted  *pb.FindBackup

	mu    sync.Mutex
	found *pb.FoundBackup
}

func (e *Env) newSource(s Spec) *source {
	r := s.Fix.GetRestore()
	if r == nil {
		return nil
	}
	wanted := &pb.FindBackup{Url: r.Url, At: r.At, Spans: s.Spans}
	if r.Until != 0 && r.Until < s.To {
		wanted.Later = &pb.LaterWrites{After: r.Until, UpTo: s.To}
	}
	return &source{backups: e.Backups(), wanted: wanted}
}

func (s *source) chain() *pb.FoundBackup {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.found
}

// next moves on to the first chain after one, which may be nil, that holds the moment.
func (s *source) next(ctx context.Context, after *pb.FoundBackup) error {
	if s == nil || s.chain() != after {
		return nil
	}
	found, err := s.backups.Find(ctx, &pb.FindBackup{Url: s.wanted.Url, At: s.wanted.At, Spans: s.wanted.Spans, Later: s.wanted.Later, AfterChain: after.GetChain()})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.found == after {
		s.found = found
	}
	return asFinal(err)
}

// read gives f the files of some spans. If one is damaged, it tries those of later chains.
func (s *source) read(ctx context.Context, spans []*pb.Span, f func(*pb.FoundBackup) error) error {
	if s == nil {
		return f(nil)
	}
	for {
		found := s.chain()
		err := f(filesOf(found, spans))
		if !pb.Is(err, pb.Code_NOT_FOUND) {
			return err
		} else if none := s.next(ctx, found); none != nil && isFinal(none) {
			return err
		} else if none != nil {
			return none
		}
	}
}

func filesOf(found *pb.FoundBackup, spans []*pb.Span) *pb.FoundBackup {
	within := func(files []*pb.BackupFile) (some []*pb.BackupFile) {
		for _, f := range files {
			if len(keys.Overlapping(spans, f.Span)) > 0 {
				some = append(some, f)
			}
		}
		return some
	}
	part := &pb.FoundBackup{Files: within(found.Files)}
	if l := found.Later; l != nil {
		part.Later = &pb.LaterWrites{After: l.After, UpTo: l.UpTo, Files: within(l.Files)}
	}
	return part
}

// difference is a key that is not as in the backup.
type difference struct {
	key []byte
	// now is nil if the range knows nothing of the key, and backedUp if the backup lacks it.
	now      *pb.KeyChange
	backedUp *rows.Row
	// held is the change after the damage for which it stays.
	held *pb.Writing
}

func (d difference) value() []byte {
	if d.backedUp == nil {
		return nil
	}
	return d.backedUp.Value
}

func (d difference) why() *pb.FixConflict {
	return &pb.FixConflict{Reason: pb.FixReason_OVERWRITTEN, ByAt: d.held.At, ByTag: d.held.Tag, ByUser: d.held.User}
}

// compare gives differs the keys of the first page of some spans, in order. The result has the count of the others, and where the page ends.
func (e *Env) compare(ctx context.Context, q *pb.FixQuery, files *pb.FoundBackup, spans []*pb.Span, at int64, differs func(difference)) (*pb.PageResult, error) {
	backup, err := e.readBackup(ctx, q, files, spans)
	if err != nil {
		return nil, err
	}
	var end []byte
	if unread := keys.Subtract(spans, backup.covered); len(unread) > 0 {
		end = unread[0].Start
	}
	until := q.Fix.GetRestore().Until
	asked := &pb.FixQuery{Fix: &pb.Fix{Job: q.Fix.Job}, To: q.To, Fenced: q.Fenced, SeesErased: q.SeesErased, Changes: &pb.ChangesQuery{All: until == 0, Values: true, Switches: true}}
	page, err := e.page(ctx, &pb.Page{Spans: keys.Clip(spans, &pb.Span{End: end}), At: at, Query: &pb.Page_Fix{Fix: asked}})
	if err != nil {
		return nil, err
	} else if page.More {
		end = page.Resume
	}
	result := &pb.PageResult{More: end != nil, Resume: end, Erased: page.Erased}
	spans = keys.Subtract(keys.Clip(spans, &pb.Span{End: end}), backup.Erased)
	if erased := keys.Union(page.Erased, keys.Common(backup.seen, spans)); q.SeesErased {
		result.Erased = erased
	} else {
		spans = keys.Subtract(spans, erased)
	}
	live, deleted := page.KeyChanges, slices.Clone(backup.LaterSpans)
	if i := slices.IndexFunc(live, (*pb.KeyChange).GetSpan); i >= 0 { // they come last
		live, deleted = live[:i], append(deleted, live[i:]...)
	}
	later := newLaterChanges(backup.LaterKeys, standingSpans(deleted, until))
	for d := range pairs(spans, live, backup.rows) {
		if d.now.GetExists() == (d.backedUp != nil) && bytes.Equal(d.now.GetValue(), d.value()) {
			if d.backedUp != nil {
				result.FixUnchanged++
			}
			continue
		}
		if until != 0 {
			d.held = later.of(d.key, d.now, until)
		}
		differs(d)
	}
	return result, nil
}

// pairs yields the keys of some spans that either of two sorted lists has.
func pairs(spans []*pb.Span, live []*pb.KeyChange, backedUp []rows.Row) func(yield func(difference) bool) {
	return func(yield func(difference) bool) {
		for _, span := range spans {
			i, _ := slices.BinarySearchFunc(live, span.Start, func(c *pb.KeyChange, key []byte) int { return bytes.Compare(c.Key, key) })
			j, _ := slices.BinarySearchFunc(backedUp, span.Start, func(r rows.Row, key []byte) int { return bytes.Compare(r.Key, key) })
			for {
				var d difference
				if i < len(live) {
					d.key = live[i].Key
				}
				if j < len(backedUp) && keys.Below(backedUp[j].Key, d.key) {
					d.key = backedUp[j].Key
				}
				if d.key == nil || !keys.Contains(span, d.key) {
					break
				}
				if i < len(live) && bytes.Equal(live[i].Key, d.key) {
					d.now, i = live[i], i+1
				}
				if j < len(backedUp) && bytes.Equal(backedUp[j].Key, d.key) {
					d.backedUp, j = &backedUp[j], j+1
				}
				if !yield(d) {
					return
				}
			}
		}
	}
}

// restoredPage stands in for a range's answer to a query.
func (w *worker) restoredPage(ctx context.Context, spans []*pb.Span, at int64, q *pb.FixQuery) (*pb.PageResult, error) {
	var found []*pb.FixKey
	page, err := w.compare(ctx, q, w.Backup, spans, at, func(d difference) {
		claim := &pb.FixClaim{Transaction: chain.Alone(0, d.key), Count: 1}
		if d.held != nil {
			claim.State, claim.Why = pb.FixClaim_SKIPPED, d.why()
		}
		found = append(found, &pb.FixKey{Key: d.key, Claims: []*pb.FixClaim{claim}, Exists: d.backedUp != nil, Value: d.value()})
	})
	if err == nil {
		page.FixKeys = found
	}
	return page, err
}

// restoredChanges lists the first keys that a restore writes or leaves.
func (p *Plan) restoredChanges(ctx context.Context, spans []*pb.Span, listing *pb.Page) (page *pb.PageResult, _ error) {
	tag := pb.PreviewTag
	if p.spec.Fix.Job != 0 {
		tag = pb.FixTag(p.spec.Fix.Job)
	}
	var changes []*pb.Change
	err := p.source.read(ctx, spans, func(files *pb.FoundBackup) (err error) {
		page, err = p.env.compare(ctx, p.spec.query(), files, spans, p.spec.readAt(p.at), func(d difference) {
			by := d.now.GetLast()
			change := &pb.Change{Key: d.key, Before: &pb.Version{At: by.GetAt(), Tag: by.GetTag(), User: by.GetUser(), Exists: d.now.GetExists(), Value: d.now.GetValue()}}
			if d.held != nil {
				change.Conflict, change.Why, change.After = true, d.why(), change.Before
			} else if change.Rewound, change.After = true, (&pb.Version{At: p.at, Tag: tag, Exists: d.backedUp != nil, Value: d.value()}); listing.GetPlan().GetConflictsOnly() {
				return
			}
			changes = append(changes, change)
		})
		return err
	})
	if err != nil {
		return nil, err
	} else if n := int(listing.Limit); n > 0 && len(changes) > n {
		page.More, page.Resume, changes = true, changes[n].Key, changes[:n]
	}
	page.At, page.Changes, page.Count = p.at, changes, uint64(len(changes))
	return page, nil
}
