package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A backup has a version for every change to a key, even one made by a rewind or a span delete, and an add's version has the sum.
// So a key's row as of a moment is simply its newest version up to that moment, in any file of the chain.

const (
	// pageBytes is about the size of one answer. Each key counts for rowOverhead more than its bytes, even if it is deleted.
	pageBytes, simulatedPageBytes = 4 << 20, 200
	rowOverhead                   = 64
)

// Read serves ReadBackup.
func (j *Jobs) Read(ctx context.Context, req *pb.ReadBackup) (*pb.BackupRows, error) {
	from, p, erased, err := j.readPage(ctx, req)
	if err != nil {
		return nil, err
	}
	return j.rowsOf(ctx, from, req, p, erased)
}

// ReadSeeingErased is Read, but it does not leave out the keys that this cluster has erased. It returns those apart. A live restore
// has to know what it had counted them as. No request is served by it.
func (j *Jobs) ReadSeeingErased(ctx context.Context, req *pb.ReadBackup) (_ *pb.BackupRows, seen []*pb.Span, _ error) {
	from, erased, err := j.openForRows(ctx, req)
	if err != nil {
		return nil, nil, err
	}
	own, err := j.cfg.Meta.Erasures(ctx, 0) // This comes second, since the backups may hear of an erasure meanwhile.
	if err != nil {
		return nil, nil, err
	}
	seen = keys.Common(keys.OfErasures(own), req.Spans)
	erased = keys.Subtract(erased, seen)
	p, err := j.readRows(ctx, from, req, erased)
	if err != nil {
		return nil, nil, err
	}
	out, err := j.rowsOf(ctx, from, req, p, erased)
	return out, seen, err
}

func (j *Jobs) rowsOf(ctx context.Context, from Destination, req *pb.ReadBackup, p *rowPage, erased []*pb.Span) (*pb.BackupRows, error) {
	out := &pb.BackupRows{Resume: p.end, Erased: keys.Common(erased, req.Spans)}
	if req.Later != nil {
		if err := j.readLater(ctx, from, req, out); err != nil {
			return nil, err
		}
	}
	for _, v := range p.versions {
		if v.exists && keys.Below(v.key, out.Resume) {
			out.Rows = rows.Append(out.Rows, v.key, v.at, "", v.value)
		}
	}
	return out, nil
}

// DeletedCounters returns the first of the counters that were deleted at a moment, each with the number that it kept.
// If resume is set, the keys from that one on have not been read.
func (j *Jobs) DeletedCounters(ctx context.Context, req *pb.ReadBackup) (found []*pb.KeyVersion, resume []byte, _ error) {
	_, p, _, err := j.readPage(ctx, req)
	if err != nil {
		return nil, nil, err
	}
	for _, v := range p.versions {
		if keys.Remembers(v.exists, v.value) {
			found = append(found, &pb.KeyVersion{Key: v.key, At: v.at, Value: v.value})
		}
	}
	return found, p.end, nil
}

// readPage reads the first keys of a request that have not been erased.
func (j *Jobs) readPage(ctx context.Context, req *pb.ReadBackup) (from Destination, p *rowPage, erased []*pb.Span, err error) {
	if from, erased, err = j.openForRows(ctx, req); err == nil {
		p, err = j.readRows(ctx, from, req, erased)
	}
	return from, p, erased, err
}

func (j *Jobs) openForRows(ctx context.Context, req *pb.ReadBackup) (from Destination, erased []*pb.Span, err error) {
	if from, err = j.open(req.Url); err != nil {
		return from, nil, err
	}
	// A chain that has expired since it was found is read for as long as its files last. They never change, so the rows are right.
	if _, err = j.holdForRead(ctx, from.url, req.At); err != nil {
		return from, nil, err
	}
	erased, err = j.erasedFrom(ctx, from)
	return from, erased, err
}

func (j *Jobs) readRows(ctx context.Context, from Destination, req *pb.ReadBackup, without []*pb.Span) (*rowPage, error) {
	p := &rowPage{spans: keys.Subtract(req.Spans, without), at: req.At, room: j.pageRoom()}
	return p, p.addFiles(ctx, from, req.Files)
}

func (j *Jobs) pageRoom() int {
	if j.cfg.Simulated {
		return simulatedPageBytes
	}
	return pageBytes
}

// erasedFrom returns the keys that this cluster has erased, and those that the cluster of some backups has.
func (j *Jobs) erasedFrom(ctx context.Context, from Destination) ([]*pb.Span, error) {
	erasures, err := j.cfg.Meta.Erasures(ctx, 0)
	if err != nil {
		return nil, err
	}
	more, err := from.ownersErasures(ctx)
	return keys.OfErasures(slices.Concat(erasures, more)), err
}

// rowPage gathers the first keys of some spans from files that come in any order, in bounded memory.
// Whenever it has too much it drops its last keys, and wants no more of those from any file.
type rowPage struct {
	spans []*pb.Span
	at    int64
	// If after is set, the page has who changed the keys and spans since then, in place of values.
	after int64
	room  int

	mu       sync.Mutex
	versions []version
	deleted  []*pb.KeyChange
	// unmerged is the size of those added since the last merge.
	unmerged int
	// end is the first key that was dropped, or nil.
	end []byte
}

type version struct {
	key, value []byte
	at         int64
	exists     bool
	// by has the newest changes first.
	by []*pb.Writing
}

func (v version) size() int { return len(v.key) + len(v.value) + rowOverhead*max(len(v.by), 1) }

func (p *rowPage) addFiles(ctx context.Context, from Destination, files []*pb.BackupFile) error {
	// The first file is usually the full backup's. It fills the page, so the others are read only as far as that reaches.
	errs := make([]error, len(files))
	if len(errs) > 0 {
		if errs[0] = p.addFile(ctx, from, files[0]); errs[0] == nil {
			sched.Parallel(from.rt, len(errs)-1, readWidth, func(i int) { errs[i+1] = p.addFile(ctx, from, files[i+1]) })
		}
	}
	p.merge()
	return cmp.Or(errs...)
}

func (p *rowPage) addFile(ctx context.Context, from Destination, f *pb.BackupFile) error {
	if !p.reaches(f.Span) {
		return nil
	}
	file, err := from.openFile(ctx, f)
	if err != nil {
		return err
	}
	return file.eachBlock(ctx, p.wants, func(block *pb.BackupBlock, _ int) error {
		p.add(block.Versions)
		p.addDeleted(f.Span, block.SpanDeletes)
		return ctx.Err()
	})
}

func (p *rowPage) wants(e *pb.BackupIndex_Entry) bool {
	return e.Kind == pb.BackupIndex_VERSIONS && p.reaches(e.Span) || e.Kind == pb.BackupIndex_SPAN_DELETES && p.after != 0
}

func (p *rowPage) reaches(s *pb.Span) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return keys.Below(s.GetStart(), p.end) && len(keys.Overlapping(p.spans, s)) > 0
}

func (p *rowPage) add(versions []*pb.KeyVersion) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var last version
	for _, v := range versions { // by key, and newest first
		again := bytes.Equal(v.Key, last.key)
		switch {
		case v.At > p.at || v.At <= p.after || again && (p.after == 0 || len(last.by) > pb.MostEarlier) || !keys.Below(v.Key, p.end) || !keys.Has(p.spans, v.Key):
			continue
		case again:
			last.by = append(last.by, writingOf(v))
			p.versions[len(p.versions)-1], p.unmerged = last, p.unmerged+rowOverhead
			continue
		case p.after != 0:
			last = version{key: bytes.Clone(v.Key), at: v.At, by: []*pb.Writing{writingOf(v)}}
		default:
			both := slices.Concat(v.Key, v.Value)
			last = version{key: both[:len(v.Key)], value: both[len(v.Key):], at: v.At, exists: v.Exists}
		}
		p.versions, p.unmerged = append(p.versions, last), p.unmerged+last.size()
	}
	if p.unmerged > p.room {
		p.merge()
	}
}

// merge keeps the newest version of each key, for as many keys as there is room for, and at least one.
func (p *rowPage) merge() {
	slices.SortFunc(p.versions, func(a, b version) int { return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.at, a.at)) })
	for i := len(p.versions) - 1; i > 0 && p.after != 0; i-- {
		if newer, older := &p.versions[i-1], p.versions[i]; bytes.Equal(newer.key, older.key) {
			newer.by = newestChanges(append(newer.by, older.by...))
		}
	}
	p.versions, p.unmerged = slices.CompactFunc(p.versions, func(a, b version) bool { return bytes.Equal(a.key, b.key) }), 0
	size := 0
	for i, v := range p.versions {
		if size += v.size(); size > p.room && i > 0 {
			p.versions, p.end = slices.Delete(p.versions, i, len(p.versions)), v.key
			return
		}
	}
}

// newestChanges sorts a key's changes, and keeps as many as a pb.KeyChange has. Of two copies it keeps one that says what it switched.
func newestChanges(all []*pb.Writing) []*pb.Writing {
	slices.SortFunc(all, func(a, b *pb.Writing) int {
		return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(b.RewoundTo, a.RewoundTo))
	})
	all = slices.CompactFunc(all, func(a, b *pb.Writing) bool { return a.At == b.At })
	return all[:min(len(all), 1+pb.MostEarlier)]
}
