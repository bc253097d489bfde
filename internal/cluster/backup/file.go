package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A data file is blocks and then their index:
//
//	S2(pb.BackupBlock) ... | pb.BackupIndex
//
// The manifest has the file's size and the index's checksum, and the index has each block's. So every byte is covered,
// and a node can read and check only the blocks of its own ranges.
//
// A file that has been purged of erased keys has a head before that, which takes the place of its entry in the manifest:
//
//	purgedMagic | length (4 bytes, big-endian) | a sealed pb.PurgedFile

const (
	// readBytes is how much of a file one call to the store fetches.
	readBytes = 4 << 20
	// smallFile is the size up to which a file is fetched whole along with its index.
	smallFile = 256 << 10

	purgedMagic = "ebb purged\n"
	// headRead is how much is fetched in the hope of a whole head.
	headRead = 4 << 10
)

// fileWriter writes one data file. It creates none unless it is given a block.
type fileWriter struct {
	ctx         context.Context
	to          Destination
	name        string
	out         object.Writer
	index       pb.BackupIndex
	size, plain uint64 // of the blocks, after and before compression
	raw, packed []byte
	// work, if set, pays for encoding and compressing each block, and not for the waits between them.
	work *budget.Work
	// notesReach lets a purge pass over most blocks unread.
	notesReach bool
}

// newFile names a file for one try at writing it. The caller must call abort, even after finish.
func (d Destination) newFile(ctx context.Context, id *pb.BackupID, node uint32, now int64) *fileWriter {
	// A machine that is reverted with its memory draws the same random numbers again, but at another time.
	return &fileWriter{ctx: ctx, to: d, name: fmt.Sprintf("%s/%d-%016x", backupPath(dataFolder, id), node, d.rt.Uint64()^uint64(now))}
}

// add writes a block. Unless span is nil, it encloses the block's keys.
func (w *fileWriter) add(kind pb.BackupIndex_Kind, span *pb.Span, block *pb.BackupBlock) error {
	if w.out == nil {
		out, err := w.to.store.Create(w.ctx, w.name)
		if err != nil {
			return w.to.writeFailure(w.name, err)
		}
		w.out = out
	}
	w.work.Resume()
	size := block.SizeVT()
	w.raw = slices.Grow(w.raw[:0], size)[:size]
	_, _ = block.MarshalToSizedBufferVT(w.raw)            // generated marshalling has no failing path
	w.packed = s2.Encode(w.packed[:cap(w.packed)], w.raw) //nolint:staticcheck // S2 is part of the format of backups
	entry := &pb.BackupIndex_Entry{Kind: kind, Size: uint64(len(w.packed)), Checksum: xxhash.Sum64(w.packed), Span: span.CloneVT()}
	if w.index.Blocks = append(w.index.Blocks, entry); w.notesReach && kind == pb.BackupIndex_VERSIONS {
		entry.Reach = reachOf(span, block.Versions)
	}
	w.size, w.plain = w.size+uint64(len(w.packed)), w.plain+uint64(size)
	w.work.Step()
	return w.to.writeFailure(w.name, w.out.Write(w.packed))
}

// finish commits the file, and returns its entry in the manifest.
func (w *fileWriter) finish(span *pb.Span) (*pb.BackupFile, error) {
	if w.out == nil {
		return &pb.BackupFile{Span: span}, nil
	}
	index := encode(&w.index)
	err := w.out.Write(index)
	if err == nil {
		err = w.out.Commit()
	}
	size := uint64(len(index))
	return &pb.BackupFile{Name: w.name, Span: span, Size: w.size + size, IndexSize: size, IndexChecksum: xxhash.Sum64(index)}, w.to.writeFailure(w.name, err)
}

func (w *fileWriter) abort() {
	if w.out != nil {
		w.out.Abort()
	}
}

// head is the start of a purged file, and its size in bytes. Any other file has the zero value.
type head struct {
	*pb.PurgedFile
	size uint64
}

func encodeHead(h *pb.PurgedFile) []byte {
	sealed := seal(h)
	return append(binary.BigEndian.AppendUint32([]byte(purgedMagic), uint32(len(sealed))), sealed...)
}

// readHead takes all of a head from one call to the store, since the file may be replaced between two.
func (d Destination) readHead(ctx context.Context, name string) (head, error) {
	for length := uint64(headRead); ; {
		data, err := d.read(ctx, name, 0, length)
		rest, purged := bytes.CutPrefix(data, []byte(purgedMagic))
		if err != nil || !purged || len(rest) < 4 {
			return head{}, err
		}
		size := uint64(len(purgedMagic)) + 4 + uint64(binary.BigEndian.Uint32(rest))
		if size <= length {
			h := head{new(pb.PurgedFile), size}
			return h, d.unseal(name, data[len(purgedMagic)+4:min(size, uint64(len(data)))], h.PurgedFile)
		}
		length = size
	}
}

// fileReader is a data file whose size and index have been checked.
type fileReader struct {
	*pb.BackupFile
	from  Destination
	head  head
	index *pb.BackupIndex
	// whole is all that follows the head, if that is small.
	whole []byte
	// work, if set, pays for decoding and visiting each block.
	work *budget.Work
}

func (d Destination) openFile(ctx context.Context, f *pb.BackupFile) (*fileReader, error) {
	r := &fileReader{BackupFile: f, from: d, index: new(pb.BackupIndex)}
	if f.GetName() == "" {
		return r, nil
	}
	return r, r.reopen(ctx, r.readIndex(ctx))
}

// reopen is given the outcome of a read. If that looks like damage only because a purge has replaced the file, it opens the new one and returns nil.
func (r *fileReader) reopen(ctx context.Context, outcome error) error {
	for isDamage(outcome) && !isMissing(outcome) {
		h, err := r.from.readHead(ctx, r.Name)
		if err != nil {
			return err
		} else if h.PurgedFile == nil || h.Replaces != r.IndexChecksum || proto.Equal(h.PurgedFile, r.head.PurgedFile) {
			break
		}
		r.head = h
		outcome = r.readIndex(ctx)
	}
	return outcome
}

func (r *fileReader) readIndex(ctx context.Context) error {
	d, f := r.from, cmp.Or(r.head.GetRest(), r.BackupFile)
	if f.IndexSize == 0 || f.IndexSize > min(f.Size, largestSealed) || int64(r.head.size+f.Size) < 0 {
		return d.damaged(r.Name, "is described wrongly")
	}
	start := f.Size - f.IndexSize
	if r.whole = nil; f.Size <= smallFile {
		start = 0
	}
	tail, err := d.read(ctx, r.Name, r.head.size+start, f.Size-start+1) // one byte more shows whether it has grown
	switch end := start + uint64(len(tail)); {
	case err != nil:
		return err
	case end < f.Size:
		return d.damaged(r.Name, "has been cut short")
	case end > f.Size:
		return d.damaged(r.Name, "has been added to")
	case start == 0:
		r.whole = tail
	}
	index := tail[uint64(len(tail))-f.IndexSize:]
	if xxhash.Sum64(index) != f.IndexChecksum {
		return d.damaged(r.Name, "has been altered")
	}
	r.index = new(pb.BackupIndex)
	return d.undecodable(r.Name, pb.DecodeStored(r.index, index))
}

func everyBlock(*pb.BackupIndex_Entry) bool { return true }

// eachPacked visits the wanted blocks in order, with their numbers, checked but still compressed. If a purge replaces the file, it goes on in the new one.
func (r *fileReader) eachPacked(ctx context.Context, wanted func(*pb.BackupIndex_Entry) bool, visit func(i int, packed []byte) error) error {
	fetched, fetchedAt, end := r.whole, uint64(0), uint64(0)
	for i, next := 0, 0; i < len(r.index.Blocks); i++ {
		entry, start := r.index.Blocks[i], end
		if end += entry.Size; i < next || !wanted(entry) {
			continue
		}
		var err error
		if end > fetchedAt+uint64(len(fetched)) {
			fetchedAt = start
			fetched, err = r.from.read(ctx, r.Name, r.head.size+start, r.withNeighbours(i, wanted))
		}
		if err == nil && (end > fetchedAt+uint64(len(fetched)) || xxhash.Sum64(fetched[start-fetchedAt:end-fetchedAt]) != entry.Checksum) {
			err = r.reopen(ctx, r.from.damaged(r.Name, "has been altered"))
			next, i, fetched, fetchedAt, end = i, -1, r.whole, 0, 0
		} else if err == nil {
			err = visit(i, fetched[start-fetchedAt:end-fetchedAt])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// withNeighbours returns the size of a block and of those that are to be fetched with it.
func (r *fileReader) withNeighbours(i int, wanted func(*pb.BackupIndex_Entry) bool) uint64 {
	length := r.index.Blocks[i].Size
	for _, next := range r.index.Blocks[i+1:] {
		if length+next.Size > readBytes || !wanted(next) {
			break
		}
		length += next.Size
	}
	return length
}

// checkBlocks reads every block, and checks it against its checksum.
func (r *fileReader) checkBlocks(ctx context.Context) error {
	return r.eachPacked(ctx, everyBlock, func(int, []byte) error { return nil })
}

// eachBlock decodes and visits the wanted blocks, with their sizes in the file. A block is valid only during its visit.
func (r *fileReader) eachBlock(ctx context.Context, wanted func(*pb.BackupIndex_Entry) bool, visit func(block *pb.BackupBlock, size int) error) error {
	var raw []byte
	return r.eachPacked(ctx, wanted, func(_ int, packed []byte) error {
		if r.lacksMoreThan(r.from.erased) { // it could give a key's old version from one file, and miss the new one in another
			return pb.Errorf(pb.Code_CONFLICT, "%s/%s has been purged of keys that were not listed as erased when this read began; begin again, and if this is a copy, first copy erasures/ once more", r.from.url, r.Name)
		}
		r.work.Resume()
		block, err := r.decode(packed, &raw)
		if err == nil {
			err = visit(block, len(packed))
		}
		r.work.Step()
		return err
	})
}

func (r *fileReader) lacksMoreThan(erased []*pb.Span) bool {
	return slices.ContainsFunc(r.head.GetErased(), func(s *pb.Span) bool { return !keys.Covers(erased, s) })
}

// decode returns a block that refers to a buffer.
func (r *fileReader) decode(packed []byte, buffer *[]byte) (block *pb.BackupBlock, err error) {
	block = new(pb.BackupBlock)
	if *buffer, err = s2.Decode((*buffer)[:cap(*buffer)], packed); err == nil {
		err = pb.CheckKnown(block, *buffer)
	}
	if err == nil {
		err = block.UnmarshalVTUnsafe(*buffer)
	}
	return block, r.from.undecodable(r.Name, err)
}
