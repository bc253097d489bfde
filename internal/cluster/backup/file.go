package backup

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// A data file is blocks and then their index:
//
//	S2(pb.BackupBlock) ... | pb.BackupIndex
//
// The manifest has the file's size and the index's checksum, and the index has each block's. So every byte is covered,
// and a node can read and check only the blocks of its own ranges.

const (
	// readBytes is how much of a file one call to the store fetches.
	readBytes = 4 << 20
	// smallFile is the size up to which a file is fetched whole along with its index.
	smallFile = 256 << 10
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
			return w.to.failure(w.name, err)
		}
		w.out = out
	}
	w.work.Resume()
	size := block.SizeVT()
	w.raw = slices.Grow(w.raw[:0], size)[:size]
	_, _ = block.MarshalToSizedBufferVT(w.raw)            // generated marshalling has no failing path
	w.packed = s2.Encode(w.packed[:cap(w.packed)], w.raw) //nolint:staticcheck // S2 is part of the format of backups
	w.index.Blocks = append(w.index.Blocks, &pb.BackupIndex_Entry{Kind: kind, Size: uint64(len(w.packed)), Checksum: xxhash.Sum64(w.packed), Span: span.CloneVT()})
	w.size, w.plain = w.size+uint64(len(w.packed)), w.plain+uint64(size)
	w.work.Step()
	return w.to.failure(w.name, w.out.Write(w.packed))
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
	return &pb.BackupFile{Name: w.name, Span: span, Size: w.size + size, IndexSize: size, IndexChecksum: xxhash.Sum64(index)}, w.to.failure(w.name, err)
}

func (w *fileWriter) abort() {
	if w.out != nil {
		w.out.Abort()
	}
}

// fileReader is a data file whose size and index have been checked.
type fileReader struct {
	*pb.BackupFile
	from  Destination
	index pb.BackupIndex
	// whole is set if the file is small.
	whole []byte
	// work, if set, pays for decoding and visiting each block.
	work *budget.Work
}

func (d Destination) openFile(ctx context.Context, f *pb.BackupFile) (*fileReader, error) {
	r := &fileReader{BackupFile: f, from: d}
	if f.GetName() == "" {
		return r, nil
	}
	if f.IndexSize == 0 || f.IndexSize > min(f.Size, largestSealed) || int64(f.Size) < 0 {
		return nil, d.damaged(f.Name, "is described wrongly")
	}
	start := f.Size - f.IndexSize
	if f.Size <= smallFile {
		start = 0
	}
	tail, err := d.read(ctx, f.Name, start, f.Size-start+1) // one byte more shows whether it has grown
	switch end := start + uint64(len(tail)); {
	case err != nil:
		return nil, err
	case end < f.Size:
		return nil, d.damaged(f.Name, "has been cut short")
	case end > f.Size:
		return nil, d.damaged(f.Name, "has been added to")
	case start == 0:
		r.whole = tail
	}
	index := tail[uint64(len(tail))-f.IndexSize:]
	if xxhash.Sum64(index) != f.IndexChecksum {
		return nil, d.damaged(f.Name, "has been altered")
	}
	return r, d.undecodable(f.Name, pb.DecodeStored(&r.index, index))
}

func everyBlock(*pb.BackupIndex_Entry) bool { return true }

// packedBlocks yields the wanted blocks in order, checked but still compressed. It fetches neighbours together.
func (r *fileReader) packedBlocks(ctx context.Context, wanted func(*pb.BackupIndex_Entry) bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		fetched, fetchedAt, end := r.whole, uint64(0), uint64(0)
		for i, entry := range r.index.Blocks {
			start := end
			if end += entry.Size; !wanted(entry) {
				continue
			}
			var err error
			if end > fetchedAt+uint64(len(fetched)) {
				length := entry.Size
				for _, next := range r.index.Blocks[i+1:] {
					if length+next.Size > readBytes || !wanted(next) {
						break
					}
					length += next.Size
				}
				fetchedAt = start
				fetched, err = r.from.read(ctx, r.Name, start, length)
			}
			if err == nil && (end > fetchedAt+uint64(len(fetched)) || xxhash.Sum64(fetched[start-fetchedAt:end-fetchedAt]) != entry.Checksum) {
				err = r.from.damaged(r.Name, "has been altered")
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(fetched[start-fetchedAt:end-fetchedAt], nil) {
				return
			}
		}
	}
}

// eachBlock decodes and visits the wanted blocks, with their sizes in the file. A block is valid only during its visit.
func (r *fileReader) eachBlock(ctx context.Context, wanted func(*pb.BackupIndex_Entry) bool, visit func(block *pb.BackupBlock, size int) error) error {
	var raw []byte
	for packed, err := range r.packedBlocks(ctx, wanted) {
		if err != nil {
			return err
		}
		r.work.Resume()
		block := new(pb.BackupBlock)
		if raw, err = s2.Decode(raw[:cap(raw)], packed); err == nil {
			err = pb.CheckKnown(block, raw)
		}
		if err == nil {
			err = block.UnmarshalVTUnsafe(raw)
		}
		if err != nil {
			return r.from.undecodable(r.Name, err)
		}
		if err := visit(block, len(packed)); err != nil {
			return err
		}
		r.work.Step()
	}
	return nil
}
