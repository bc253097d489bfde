package raftlog

import (
	"fmt"
	"sync"

	"github.com/ebbkv/ebb/internal/storage/blocking"
)

// keptBufferBytes is the largest buffer that is reused. A larger one served a burst, and is let go.
const keptBufferBytes = 4 << 20

// batch is a stretch of the stream that is not yet durable, with the changes to files that go with it.
type batch struct {
	start    uint64
	data     []byte     // whole frames
	begins   []*segment // to create; each starts at a frame of data
	retires  []*segment // to take out of the log once data is durable
	releases []*segment // to recycle or delete after that
}

func (b *batch) end() uint64 { return b.start + uint64(len(b.data)) }

// readAt fills p if the batch holds position.
func (b *batch) readAt(p []byte, position uint64) bool {
	if position < b.start || position >= b.end() {
		return false
	}
	copy(p, b.data[position-b.start:])
	return true
}

// moveTo empties b onto the end of next. If next is empty, the two only trade buffers.
func (b *batch) moveTo(next *batch) {
	end := b.end()
	if len(next.data) == 0 {
		*b, *next = *next, *b
	} else {
		next.data = append(next.data, b.data...)
		next.begins = append(next.begins, b.begins...)
		next.retires = append(next.retires, b.retires...)
		next.releases = append(next.releases, b.releases...)
	}
	b.reset(end)
}

func (b *batch) reset(start uint64) {
	if cap(b.data) > keptBufferBytes {
		b.data = nil
	}
	*b = batch{start: start, data: b.data[:0]}
}

// writer carries sealed frames to disk.
type writer struct {
	mu       sync.Mutex // never held during I/O
	sealed   batch
	writing  batch  // sync fills in its frame headers without the lock; the loop reads only entries
	sequence uint64 // of the last seal

	// The rest belongs to whoever is syncing.
	folder  *folder
	current *segment
	durable uint64 // the position where the synced stream ends
	buffer  []byte
	err     error
	// taken is the sequence number of writing. While begun, all that is left to do for that is plain.
	taken uint64
	begun bool
	plain blocking.Write
}

// take seals b and returns its sequence number.
func (w *writer) take(b *batch) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(b.data) > 0 {
		b.moveTo(&w.sealed)
		w.sequence++
	}
	return w.sequence
}

// readAt fills p if position is sealed and not yet durable.
func (w *writer) readAt(p []byte, position uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sealed.readAt(p, position) || w.writing.readAt(p, position)
}

// advance moves what is sealed on to writing.
func (w *writer) advance() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sealed.moveTo(&w.writing)
	w.taken = w.sequence
}

// begin makes no call to the disk. It returns nil if any is needed but those of one plain write.
func (w *writer) begin() *blocking.Write {
	b, s := &w.sealed, w.current // only the caller seals
	changesFiles := len(b.begins)+len(b.retires)+len(b.releases) > 0 || w.folder.frugal.Load() && len(w.folder.spares) > 0
	if w.err != nil || changesFiles || len(b.data) == 0 || int64(len(b.data)) > s.slots.room() || s.offset(b.end())+frameHeaderBytes > s.size {
		return nil
	}
	w.advance()
	w.prepare(w.writing.data)
	w.begun = true
	return &w.plain
}

// finish ends what begin began.
func (w *writer) finish() (uint64, error) {
	w.begun = false
	return w.end(w.plain.Finish())
}

func (w *writer) sync() (uint64, error) {
	if w.begun {
		_, _ = w.finish() // its error is kept
	}
	if w.err != nil {
		return 0, w.err
	}
	w.advance()
	return w.end(w.write(&w.writing))
}

func (w *writer) end(err error) (uint64, error) {
	if err != nil {
		w.err = fmt.Errorf("writing the Raft log in %s: %w", w.folder.Dir, err)
		return 0, w.err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writing.reset(w.durable)
	return w.taken, nil
}

// write makes b durable. A segment is synced before the next one exists, so only the last can be torn.
func (w *writer) write(b *batch) error {
	for _, next := range b.begins {
		if err := w.append(b.data[w.durable-b.start : next.start-b.start]); err != nil {
			return err
		}
		if err := w.folder.create(next); err != nil {
			return err
		}
		w.current = next
	}
	if err := w.append(b.data[w.durable-b.start:]); err != nil {
		return err
	}
	for _, s := range b.retires {
		if err := w.folder.retire(s); err != nil {
			return err
		}
	}
	for _, s := range b.releases {
		if err := w.folder.release(s); err != nil {
			return err
		}
	}
	if w.folder.frugal.Load() {
		return w.folder.dropSpares()
	}
	return nil
}

// append adds whole frames to the current segment, and syncs them and a note that vouches for them.
func (w *writer) append(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	s := w.current
	if int64(len(frames)) > s.slots.room() {
		return w.appendLarge(frames)
	}
	w.prepare(frames)
	if err := s.makeRoom(s.offset(w.durable)+frameHeaderBytes, len(frames), w.folder.SegmentBytes); err != nil {
		return err
	}
	return w.plain.Finish()
}

// prepare makes plain the write of frames that fit a slot.
func (w *writer) prepare(frames []byte) {
	s, start := w.current, w.durable
	s.finishFrames(frames, start)
	w.durable += uint64(len(frames))
	w.buffer = s.slots.encode(w.buffer[:0], note{start, frames})
	noted := s.slots.take(w.buffer)
	w.buffer = s.appendTrailer(w.buffer, w.durable)
	w.plain = blocking.Write{File: s.file, Pieces: [...]blocking.Piece{noted, {Data: w.buffer[noteHeaderBytes:], Offset: s.offset(start)}}}
}

// appendLarge is append for frames that fit no slot.
func (w *writer) appendLarge(frames []byte) error {
	s, start := w.current, w.durable
	s.finishFrames(frames, start)
	w.durable += uint64(len(frames))
	if _, err := s.file.WriteAt(frames, s.offset(start)); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(s.appendTrailer(w.buffer[:0], w.durable), s.offset(w.durable)); err != nil {
		return err
	}
	s.size = max(s.size, s.offset(w.durable)+frameHeaderBytes)
	if err := s.file.SyncData(); err != nil {
		return err
	}
	return s.slots.vouch(w.durable)
}
