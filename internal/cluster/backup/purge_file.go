package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A purge replaces a data file under its own name, which every store does atomically. It changes no manifest, and deletes no backup's file.
// Every form of a file gives the same to a reader that leaves out the erased keys. So readers, copies of the folder and other
// purges may each meet any form, in any order. test/models/purge has the steps:
//
//	write NAME.staged-DUE-RANDOM/file, and verify it; copy it to NAME, and verify that; remove it
//
// DUE counts the erasures that the staged file lacks. If the store alters the second write, the staged file is put back.

const (
	stagedMark, stagedFile = ".staged-", "/file"
	// replaceTries is how often a staged file is copied to a store that alters it.
	replaceTries = 3
	// largestIndex is far more than that of the largest file.
	largestIndex = 64 << 20
)

// writes has, for each file that the node is writing, how many erasures were due when it began.
type writes struct {
	mu  sync.Mutex
	due []uint64
}

// beginWrite returns the erasures, of which a new file must lack those that are due. The caller calls end once it has committed or aborted that.
func (j *Jobs) beginWrite() (_ keys.Erasures, end func()) {
	w := &j.writes
	w.mu.Lock()
	defer w.mu.Unlock()
	erasures := j.cfg.Erasures()
	w.due = append(w.due, erasures.GetDue())
	return erasures, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		i := slices.Index(w.due, erasures.GetDue())
		w.due = slices.Delete(w.due, i, i+1)
	}
}

// ConfirmWrites fails while the node may yet store a value of the erasures up to an id in a backup. Those are not purged until no node may,
// so a node that stalls in a write cannot put them back behind a purge.
func (j *Jobs) ConfirmWrites(id uint64) error {
	j.writes.mu.Lock()
	defer j.writes.mu.Unlock()
	if j.cfg.Erasures().GetDue() < id || slices.ContainsFunc(j.writes.due, func(due uint64) bool { return due < id }) {
		return pb.Errorf(pb.Code_CONFLICT, "is still writing a file of a backup")
	}
	return nil
}

// Purge serves PurgeBackup.
func (j *Jobs) Purge(ctx context.Context, req *pb.PurgeBackup) (*pb.PurgedFiles, error) {
	to, err := j.open(req.Url)
	if err != nil {
		return nil, err
	}
	erasures, end := j.beginWrite()
	defer end()
	if _, err = to.ownContents(ctx, j.cfg.Cluster); err != nil {
		return nil, err
	}
	listed, err := to.erasures(ctx, j.cfg.Cluster, 0)
	if err != nil {
		return nil, err
	} else if erasures.GetDue() < req.Erasures || len(keys.Subtract(erasures.Doomed, keys.OfErasures(listed))) > 0 {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the node or the destination has yet to hear of an erasure")
	}
	errs := make([]error, len(req.Files))
	sched.Parallel(j.rt, len(errs), filesAtOnce, func(i int) {
		p := &filePurge{Destination: to, ctx: ctx, due: erasures, work: j.cfg.Budget.Begin(budget.Backup)}
		errs[i] = p.run(req.Files[i], req.Erasures)
	})
	out := new(pb.PurgedFiles)
	for i, err := range errs {
		if isDamage(err) {
			out.Damaged = cmp.Or(out.Damaged, req.Files[i].Name)
		} else if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// filePurge is the purge of one file, of the erasures that are due.
type filePurge struct {
	Destination
	ctx  context.Context
	due  keys.Erasures
	work *budget.Work
	raw  []byte
}

// run also removes the leftovers that may have values of the erasures up to an id.
func (p *filePurge) run(f *pb.PurgeBackup_File, id uint64) error {
	var staged, stale []string
	for _, name := range f.Leftovers {
		var due uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, f.Name), stagedMark+"%d-", &due); err != nil {
			stale = append(stale, name)
		} else if due < id { // any other may still be in use
			stale = append(stale, path.Dir(name))
		}
		if strings.HasSuffix(name, stagedFile) {
			staged = append(staged, name)
		}
	}
	var err error
	if f.Size > 0 || len(staged) > 0 {
		if err = p.mend(f, staged); err == nil {
			err = p.purge(f)
		}
	}
	if err != nil && !isMissing(err) { // then its chain has expired
		return err
	}
	for _, name := range stale {
		if err := p.removeAll(p.ctx, name); err != nil {
			return err
		}
		// One that was copied from a folder into a bucket is out of RemoveAll's reach.
		if _, err := p.read(p.ctx, name, 0, 1); !isMissing(err) {
			return cmp.Or(err, p.damaged(name, "cannot be removed"))
		}
	}
	return nil
}

// mend puts a staged file back if the store has altered its copy, and whoever made that has crashed.
func (p *filePurge) mend(f *pb.PurgeBackup_File, staged []string) error {
	if len(staged) == 0 {
		return nil
	}
	_, err := p.verified(f.Name, f.Size)
	for _, name := range staged {
		if !isDamage(err) || isMissing(err) {
			break
		}
		if file, failure := p.verified(name, 0); failure == nil {
			err = p.replace(f.Name, file)
		} else if !isDamage(failure) {
			err = failure
		}
	}
	return err
}

func (p *filePurge) purge(f *pb.PurgeBackup_File) error {
	file, err := p.open(f.Name, f.Size)
	if err != nil {
		return err
	}
	// The head describes all that follows it, so the blocks that change are worked out twice.
	was, index, erased := file.head.PurgedFile, file.index.CloneVT(), file.head.GetErased()
	err = file.eachPacked(p.ctx, p.mayChange, func(i int, packed []byte) error {
		packed, dropped, err := p.repack(file, packed)
		index.Blocks[i].Size, index.Blocks[i].Checksum, erased = uint64(len(packed)), xxhash.Sum64(packed), keys.Union(erased, dropped)
		return err
	})
	if err != nil {
		return err
	} else if file.head.PurgedFile != was {
		return pb.Errorf(pb.Code_UNAVAILABLE, "another node is purging %s/%s", p.url, f.Name)
	} else if proto.Equal(index, file.index) {
		return nil
	} else if err := p.checkRemoves(f); err != nil {
		return err
	}
	folder := fmt.Sprintf("%s%s%d-%016x", f.Name, stagedMark, p.due.Due, p.rt.Uint64())
	var staged *fileReader
	if err = p.stage(folder+stagedFile, file, index, erased); err == nil {
		if staged, err = p.verified(folder+stagedFile, 0); err == nil {
			err = p.replace(f.Name, staged)
		}
		if isDamage(err) { // the store's fault, or another node's, and perhaps not for good
			err = pb.Errorf(pb.Code_UNAVAILABLE, "%v", err)
		}
	}
	if err != nil && staged != nil {
		if _, failure := p.verified(f.Name, f.Size); failure != nil {
			return err
		}
	}
	return cmp.Or(err, p.removeAll(p.ctx, folder))
}

// checkRemoves fails if earlier tries have left files, and the store removes none. A write-once store would otherwise gain a copy of the file at every try.
func (p *filePurge) checkRemoves(f *pb.PurgeBackup_File) error {
	if len(f.Leftovers) == 0 {
		return nil
	}
	folder := fmt.Sprintf("%s%s%d-probe", f.Name, stagedMark, p.due.Due)
	return p.writeFailure(folder, cmp.Or(object.Put(p.ctx, p.store, folder+"/empty", nil), p.store.RemoveAll(p.ctx, folder)))
}

func (p *filePurge) mayChange(e *pb.BackupIndex_Entry) bool {
	reach := e.Reach
	if e.Kind == pb.BackupIndex_RECEIPTS {
		reach = e.Span
	}
	return e.Kind != pb.BackupIndex_SPAN_DELETES && (reach == nil || len(keys.Overlapping(p.due.Doomed, reach)) > 0)
}

// reachOf returns BackupIndex.Entry.reach for some versions, whose keys are within a span.
func reachOf(span *pb.Span, versions []*pb.KeyVersion) *pb.Span {
	reach := span.CloneVT()
	for _, v := range versions {
		keys.EachQuoted(v.Premises, func(key []byte) {
			if bytes.Compare(key, reach.Start) < 0 {
				reach.Start = slices.Clone(key)
			} else if !keys.Below(key, reach.End) {
				reach.End = keys.Next(key)
			}
		})
	}
	return reach
}

// strip takes out of a block what a restore leaves out or blanks for the erasures that are due. dropped has those of their spans that lost anything.
func strip(block *pb.BackupBlock, e keys.Erasures) (dropped []*pb.Span, changed bool) {
	drops := func(set []*pb.Span, key []byte) bool {
		if !keys.Has(set, key) {
			return false
		} else if !keys.Has(dropped, key) {
			dropped = keys.Union(dropped, keys.Overlapping(e.Doomed, keys.Point(key)))
		}
		return true
	}
	if block.Versions = slices.DeleteFunc(block.Versions, func(v *pb.KeyVersion) bool { return drops(e.Doomed, v.Key) }); len(block.Receipts) > 0 {
		anchors := keys.ErasedReceipts(e.Doomed)
		block.Receipts = slices.DeleteFunc(block.Receipts, func(r *pb.KeyReceipt) bool { return drops(anchors, r.Anchor) })
	}
	for _, v := range block.Versions {
		changed = keys.BlankPremises(v.Premises, e.Doomed) || changed
	}
	for _, r := range block.Records {
		if value := rewind.Unquoted(r.Key, r.Value, e.GetEntries()[:e.GetDue()]); value != nil {
			r.Value, changed = value, true
		}
	}
	return dropped, changed || len(dropped) > 0
}

// repack strips a compressed block, and checks that a changed one decodes as it should.
func (p *filePurge) repack(file *fileReader, packed []byte) (_ []byte, dropped []*pb.Span, _ error) {
	p.work.Resume()
	defer p.work.Step()
	block, err := file.decode(packed, &p.raw)
	if err != nil {
		return nil, nil, err
	}
	dropped, changed := strip(block, p.due)
	if !changed {
		return packed, nil, nil
	}
	raw, again := encode(block), []byte(nil)
	packed = s2.Encode(nil, raw) //nolint:staticcheck // S2 is part of the format of backups
	if _, err := file.decode(packed, &again); err != nil || !bytes.Equal(again, raw) {
		return nil, nil, pb.Errorf(pb.Code_UNAVAILABLE, "a purged block of %s/%s does not decode as it should", p.url, file.Name)
	}
	return packed, dropped, nil
}

// stage writes the purged form of a file, which has a certain index.
func (p *filePurge) stage(name string, file *fileReader, index *pb.BackupIndex, erased []*pb.Span) error {
	tail := encode(index)
	rest := &pb.BackupFile{Size: uint64(len(tail)), IndexSize: uint64(len(tail)), IndexChecksum: xxhash.Sum64(tail)}
	for _, e := range index.Blocks {
		rest.Size += e.Size
	}
	h := &pb.PurgedFile{Replaces: file.IndexChecksum, Rest: rest, Erased: erased}
	return p.write(name, h, file, tail, func(i int, packed []byte) (_ []byte, err error) {
		if index.Blocks[i].Checksum != file.index.Blocks[i].Checksum {
			packed, _, err = p.repack(file, packed)
		}
		return packed, err
	})
}

// replace copies a staged file to its place, and verifies it there.
func (p *filePurge) replace(name string, staged *fileReader) (err error) {
	for range replaceTries {
		err = p.write(name, staged.head.PurgedFile, staged, encode(staged.index), func(_ int, packed []byte) ([]byte, error) { return packed, nil })
		if err != nil {
			return err
		} else if _, err = p.verified(name, 0); !isDamage(err) || isMissing(err) {
			break
		}
	}
	return err
}

// write stores a head, what change makes of a file's blocks, and an index. It commits only if it has read all of them.
func (p *filePurge) write(name string, h *pb.PurgedFile, file *fileReader, index []byte, change func(int, []byte) ([]byte, error)) error {
	out, err := p.store.Create(p.ctx, name)
	if err != nil {
		return p.writeFailure(name, err)
	}
	defer out.Abort()
	if err := out.Write(encodeHead(h)); err != nil {
		return p.writeFailure(name, err)
	}
	err = file.eachPacked(p.ctx, everyBlock, func(i int, packed []byte) error {
		packed, err := change(i, packed)
		if err != nil {
			return err
		}
		return p.writeFailure(name, out.Write(packed))
	})
	if err != nil {
		return err
	} else if err = out.Write(index); err == nil {
		err = out.Commit()
	}
	return p.writeFailure(name, err)
}

// verified is open for a file all of whose bytes are sound.
func (p *filePurge) verified(name string, size uint64) (*fileReader, error) {
	file, err := p.open(name, size)
	if err == nil {
		err = file.checkBlocks(p.ctx)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

// open opens a file without a manifest, since a backup that was given up has none. Only one that has never been purged needs its size.
func (p *filePurge) open(name string, size uint64) (*fileReader, error) {
	h, err := p.readHead(p.ctx, name)
	if err != nil {
		return nil, err
	} else if h.PurgedFile != nil {
		r := &fileReader{BackupFile: &pb.BackupFile{Name: name, IndexChecksum: h.Replaces}, from: p.Destination, head: h}
		return r, r.reopen(p.ctx, r.readIndex(p.ctx))
	}
	for length, read := uint64(smallFile), uint64(0); read < min(size, largestIndex); length *= 16 {
		read = min(length, size)
		tail, err := p.read(p.ctx, name, size-read, read)
		if err != nil {
			return nil, err
		} else if index := findIndex(tail, size-read); index != nil {
			return p.openFile(p.ctx, &pb.BackupFile{Name: name, Size: size, IndexSize: uint64(len(index)), IndexChecksum: xxhash.Sum64(index)})
		}
	}
	if h, err := p.readHead(p.ctx, name); err != nil {
		return nil, err
	} else if h.PurgedFile != nil { // another node has just purged it
		return p.open(name, 0)
	}
	return nil, p.damaged(name, "has been cut short or altered")
}

// findIndex returns the index among the last bytes of a file, which begin at an offset, or nil. It is the entries whose blocks just fill the bytes before them.
func findIndex(tail []byte, offset uint64) []byte {
	const entryTag = 1<<3 | byte(protowire.BytesType)
	// blockBytes has, for each place from which whole entries run to the end, the size of their blocks.
	blockBytes := map[int]uint64{len(tail): 0}
	for i := bytes.LastIndexByte(tail, entryTag); i >= 0; i = bytes.LastIndexByte(tail[:i], entryTag) {
		data, n := protowire.ConsumeBytes(tail[i+1:])
		var e pb.BackupIndex_Entry
		if later, ok := blockBytes[i+1+n]; n > 0 && ok && e.UnmarshalVTUnsafe(data) == nil && e.Size > 0 {
			if blockBytes[i] = later + e.Size; blockBytes[i] == offset+uint64(i) {
				return tail[i:]
			}
		}
	}
	return nil
}
