package bulk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
)

// heldShare is the part of a pipe's rows so far that may wait for the next search. All the searches then read five times what the last one does.
const heldShare = 4

// ReadPipe is Read for rows that are written as they come. If keys must be unique, it yields no row before it knows that no earlier one had its key.
func ReadPipe(r io.Reader, opts ReadOptions) iter.Seq2[Row, error] {
	return readPipe(r, opts, waveBytes)
}

func readPipe(r io.Reader, opts ReadOptions, waveBytes int) iter.Seq2[Row, error] {
	if !opts.Unique {
		return Read(r, opts)
	}
	return func(yield func(Row, error) bool) {
		seen, held := newRepeats(opts, nil), &heldRows{room: waveBytes}
		defer seen.close()
		defer held.close()
		var passed int64
		for row, err := range readRows(r, opts, seen) {
			if err == nil {
				err = held.add(row)
			}
			due := held.bytes >= int64(waveBytes) && (!seen.unsorted || held.bytes >= passed/heldShare)
			if err == nil && due {
				err = seen.search()
			}
			if err != nil {
				yield(Row{}, err)
				return
			}
			if due {
				if passed += held.bytes; !held.release(yield) {
					return
				}
			}
		}
		held.release(yield)
	}
}

// heldRows keeps rows in order: as many as there is room for in memory, and the rest in a temporary file.
type heldRows struct {
	room  int
	bytes int64
	rows  []Row

	file   *os.File
	buffer *bufio.Writer
	// written counts the rows in the file. Each has its line, the sizes of its key and its value, and then those.
	written int
}

func (h *heldRows) add(row Row) (err error) {
	fits := h.bytes < int64(h.room)
	if h.bytes += int64(row.size()); fits {
		h.rows = append(h.rows, row)
		return nil
	}
	if h.file == nil {
		if h.file, err = namelessFile(); err != nil {
			return holdFailure(err)
		}
		h.buffer = bufio.NewWriterSize(h.file, chunkBytes)
	}
	entry := h.buffer.AvailableBuffer()
	for _, n := range [...]int{row.Line, len(row.Key), len(row.Value)} {
		entry = binary.AppendUvarint(entry, uint64(n))
	}
	_, err = h.buffer.Write(append(append(entry, row.Key...), row.Value...))
	h.written++
	return holdFailure(err)
}

func readHeldRow(in *bufio.Reader) (_ Row, err error) {
	var head [3]uint64
	for i := range head {
		if head[i], err = binary.ReadUvarint(in); err != nil {
			return Row{}, err
		}
	}
	both := make([]byte, head[1]+head[2])
	_, err = io.ReadFull(in, both)
	return Row{Key: both[:head[1]:head[1]], Value: both[head[1]:], Line: int(head[0])}, err
}

// release yields all the rows, and reports whether more are wanted.
func (h *heldRows) release(yield func(Row, error) bool) bool {
	defer h.close()
	for _, row := range h.rows {
		if !yield(row, nil) {
			return false
		}
	}
	if h.file == nil {
		return true
	}
	flushed := h.buffer.Flush()
	_, err := h.file.Seek(0, io.SeekStart)
	in := bufio.NewReaderSize(h.file, chunkBytes)
	for range h.written {
		row, failed := readHeldRow(in)
		if failed = cmp.Or(flushed, err, failed); failed != nil {
			yield(Row{}, holdFailure(failed))
			return false
		} else if !yield(row, nil) {
			return false
		}
	}
	return true
}

// close drops the rows.
func (h *heldRows) close() {
	if h.file != nil {
		_ = h.file.Close()
	}
	clear(h.rows)
	*h = heldRows{room: h.room, rows: h.rows[:0]}
}

func holdFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("while repeated keys are looked for, up to a fifth of an unsorted pipe's rows wait in a temporary file; set TMPDIR, or pass --allow-repeats: %w", err)
}
