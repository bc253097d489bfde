package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// part is a run of a checked file's rows that can be read by itself.
type part struct {
	file File
	// number is its place among the parts of all the files.
	number int
	keys   Extent
	sum    seal
	order  ordered
	bytes  int // of its rows

	// A part of a UTF-8 file is one wave, and is read from where it lies.
	syntax                   syntax
	line                     int
	offset, length, fileSize int64

	// Any other file, and a JSON array, can be read only from its start. It is a single part, which has these instead.
	blocks []uint64 // Rereader.sums
	opts   ReadOptions
}

func (p *part) add(c *chunk, keys Extent, size int) {
	p.syntax, p.line, p.length, p.bytes = c.syntax, cmp.Or(p.line, c.line), p.length+int64(c.length), p.bytes+size
	p.keys.merge(keys)
	p.sum.merge(c.audit.read)
	if len(c.rows) > 0 {
		p.order.add(uint64(c.order))
	}
}

// ordered is a checksum of checksums. Unlike a seal it changes with the order of rows, which decides between two with one key.
type ordered uint64

func (o *ordered) add(sum uint64) {
	const odd = 0x9e3779b97f4a7c15
	*o = ordered(bits.RotateLeft64((uint64(*o)+sum)*odd, 31))
}

// joinParts returns the single part of a file that has been read through in.
func joinParts(parts []*part, in *Rereader, opts ReadOptions) *part {
	whole := parts[0]
	for _, p := range parts[1:] {
		whole.bytes += p.bytes
		whole.keys.merge(p.keys)
		whole.sum.merge(p.sum)
		whole.order.add(uint64(p.order))
	}
	opts.Note, opts.Unique = nil, false
	whole.blocks, whole.opts = in.sums, opts
	return whole
}

// read returns the part's rows, if they are still those that were checked.
func (p *part) read() ([]Row, error) {
	raw, closeFile, err := p.file.Open()
	if err != nil {
		return nil, err
	}
	defer closeFile()
	rows, sum := make([]Row, 0, p.sum.rows), seal{}
	for c, err := range chunks(io.NewSectionReader(raw, p.offset, p.length), p.syntax, p.line, maxLine) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, c.rows...)
		sum.merge(c.audit.read)
	}
	last, err := raw.ReadAt(make([]byte, 2), p.fileSize-1)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if sum != p.sum || last != 1 {
		return nil, &InputError{Err: errChanged}
	}
	return rows, nil
}

// start has the part written, and then calls done.
func (p *part) start(w *pipeline, done func()) error {
	if p.blocks != nil {
		return p.stream(w, done)
	}
	_, err := w.start(p.bytes, func() wave {
		rows, err := p.read()
		if err != nil {
			return wave{err: p.file.blame(err)}
		}
		return newWave(rows)
	}, done)
	return err
}

// eachWave reads the part again, and visits its rows a wave at a time.
func (p *part) eachWave(waveBytes int, visit func(wave) error) error {
	if p.blocks == nil {
		rows, err := p.read()
		if err != nil || len(rows) == 0 {
			return p.file.blame(err)
		}
		return visit(newWave(rows))
	}
	raw, closeFile, err := p.file.Open()
	if err != nil {
		return p.file.blame(err)
	}
	defer closeFile()
	in, err := NewRereader(io.NewSectionReader(raw, 0, math.MaxInt64))
	in.sums = p.blocks
	if err = cmp.Or(err, in.Restart()); err != nil {
		return p.file.blame(err)
	}
	for next := range gather(Read(in, p.opts), waveBytes) {
		if next.err != nil {
			return p.file.blame(next.err)
		}
		if err := visit(next); err != nil {
			return err
		}
	}
	return nil
}

// stream is start for a file that is read from its start. It returns once the file is written.
func (p *part) stream(w *pipeline, done func()) error {
	if err := p.eachWave(w.loader.waveBytes, func(next wave) error {
		_, err := w.start(next.size(), func() wave { return next }, func() {})
		return err
	}); err != nil {
		return err
	}
	if w.running.Wait(); w.ctx.Err() == nil {
		done()
	}
	return w.ctx.Err()
}

// LoadFiles writes the rows of checked files, or stops at the first failure. It leaves out the parts that progress has, and adds those that it writes.
func (l *Loader) LoadFiles(ctx context.Context, c *Contents, progress *Progress) error {
	if c.Rows == 0 {
		return nil
	}
	var left []*part
	for _, p := range c.parts {
		if progress.earlier[p.number] {
			l.Rows.Add(int64(p.sum.rows))
			l.Keys.merge(p.keys)
		} else if p.bytes > 0 {
			left = append(left, p)
		}
	}
	l.start(c.firstWave, c.sum.sum)
	w := l.newPipeline(ctx)
	for _, p := range spread(left) {
		if err := p.start(w, func() { progress.add(p.number) }); err != nil {
			return cmp.Or(w.wait(), err)
		}
	}
	return w.wait()
}

// spread orders parts so that any few in a row lie far apart among the keys, and so keep many ranges busy.
// Two that may share a key stay in the order that they had.
func spread(parts []*part) (order []*part) {
	for _, layer := range layers(parts) {
		slices.SortFunc(layer, func(a, b *part) int { return bytes.Compare(a.keys.First, b.keys.First) })
		// Counting with the bits reversed visits the middle, then the quarters, then the eighths.
		width := bits.Len(uint(len(layer)))
		for n := range uint(1) << width {
			if i := int(bits.Reverse(n) >> (bits.UintSize - width)); i < len(layer) {
				order = append(order, layer[i])
			}
		}
	}
	return order
}

// layers drops each part in turn onto those before it, like bricks. The parts of one layer do not overlap.
func layers(parts []*part) (layers [][]*part) {
	type step struct {
		from   []byte
		height int
	}
	skyline := []step{{}}
	find := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(skyline, key, func(s step, key []byte) int { return bytes.Compare(s.from, key) })
	}
	stepAt := func(key []byte) int {
		i, found := find(key)
		if !found {
			skyline = slices.Insert(skyline, i, step{key, skyline[i-1].height})
		}
		return i
	}
	for _, p := range parts {
		from, to := stepAt(p.keys.First), stepAt(keys.Next(p.keys.Last))
		height := slices.MaxFunc(skyline[from:to], func(a, b step) int { return a.height - b.height }).height
		skyline = slices.Replace(skyline, from, to, step{p.keys.First, height + 1})
		if height == len(layers) {
			layers = append(layers, nil)
		}
		layers[height] = append(layers[height], p)
	}
	return layers
}
