package bulk

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// mostSamples bounds the keys that are kept of one file, for choosing where to split.
const mostSamples = 1 << 16

// File is something to import that can be read more than once.
type File struct {
	Name string
	// Partition is added to each row that is stored whole.
	Partition Partition
	// Open returns the contents, and a function that closes them. It may be called many times, also at once.
	Open func() (io.ReaderAt, func(), error)
}

// Contents is what checking some files has shown.
type Contents struct {
	Rows int64
	Keys Extent

	// sum is the checksum of all the rows, and firstWave that of the first wave that a pipe would give.
	sum       seal
	firstWave uint64
	bytes     int
	parts     []*part // in the order of the files
	samples   []sample
}

// sample is a key that stands for so many bytes of rows.
type sample struct {
	key   []byte
	bytes int
}

// Check reads files side by side, and counts their rows in checked as it goes. none is an extent of no keys.
func Check(ctx context.Context, files []File, opts ReadOptions, none Extent, checked *atomic.Int64) (*Contents, error) {
	return checker{opts, none, checked, waveBytes}.all(ctx, files)
}

type checker struct {
	opts      ReadOptions
	none      Extent
	checked   *atomic.Int64
	waveBytes int
}

func (k checker) all(ctx context.Context, files []File) (*Contents, error) {
	each, first := make([]Contents, len(files)), &head{room: k.waveBytes}
	seen := newRepeats(k.opts, files)
	defer seen.close()
	if k.opts.Documents != nil || k.opts.Format == Decoded {
		if err := typePartitions(files, k.opts); err != nil {
			return nil, err
		}
	}
	if k.opts.Documents != nil { // the first file's rows give the types
		if err := eachRow(files[:1], k.opts, func(Row) bool { return false }); err != nil {
			return nil, err
		}
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(1 + runtime.GOMAXPROCS(0)/4)
	for i, f := range files {
		kept := first
		if i > 0 {
			kept = &head{}
		}
		unique := func(rows []Row) error {
			_, err := seen.add(i, rows)
			return err
		}
		g.Go(func() error { return f.blame(k.file(ctx, f, &each[i], kept, unique)) })
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	if err := seen.search(); err != nil {
		return nil, err
	}
	all := &Contents{Keys: k.none}
	// Other imports may begin with the same small file, so the wave goes on into the next.
	if first.room > 0 {
		// A row would keep alive a whole buffer of each small file.
		keep := func(row Row) bool { return first.add(Row{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value)}) }
		if err := eachRow(files[1:], k.opts.quiet(), keep); err != nil {
			return nil, err
		}
	}
	if len(first.rows) > 0 {
		all.firstWave = newWave(first.rows).sum()
	}
	for _, c := range each {
		all.parts, all.samples = append(all.parts, c.parts...), append(all.samples, c.samples...)
	}
	for i, p := range all.parts {
		p.number, all.bytes = i, all.bytes+p.bytes
		all.sum.merge(p.sum)
		all.Keys.merge(p.keys)
	}
	all.Rows = int64(all.sum.rows)
	return all, nil
}

// head gathers the rows of the first wave.
type head struct {
	rows []Row
	room int
}

func (h *head) add(row Row) (wantsMore bool) {
	if h.room > 0 {
		h.rows, h.room = append(h.rows, row), h.room-row.size()
	}
	return h.room > 0
}

// eachRow reads files in order, until visit returns false.
func eachRow(files []File, opts ReadOptions, visit func(Row) bool) error {
	more := true
	for i := 0; more && i < len(files); i++ {
		opts.partition = files[i].Partition
		raw, closeFile, err := files[i].Open()
		if err == nil {
			err = readChunks(io.NewSectionReader(raw, 0, math.MaxInt64), opts, func(c *chunk) bool {
				for _, row := range c.rows {
					more = more && visit(row)
				}
				return more
			})
			closeFile()
		}
		if err != nil {
			return files[i].blame(err)
		}
	}
	return nil
}

func (f File) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.Name, err)
}

// file fills in the parts and samples of one file.
func (k checker) file(ctx context.Context, f File, out *Contents, first *head, unique func([]Row) error) error {
	k.opts.partition = f.Partition
	raw, closeFile, err := f.Open()
	if err != nil {
		return err
	}
	defer closeFile()
	whole := io.NewSectionReader(raw, 0, math.MaxInt64)
	in, err := NewRereader(whole)
	if err != nil {
		return err
	}
	p, samples := &part{file: f, keys: k.none}, sampler{}
	out.parts = append(out.parts, p)
	var refused error
	err = readChunks(in, k.opts, func(c *chunk) bool {
		if refused = unique(c.rows); refused != nil {
			return false
		}
		keys, size := k.none, 0
		for _, row := range c.rows {
			if refused = keys.Admit(row); refused != nil {
				return false
			}
			keys.Add(row.Key)
			first.add(row)
			size += row.size()
		}
		// Sorted rows fill their batches however few they are, and smaller parts let more ranges be written at once.
		if size > 0 && (p.bytes >= k.waveBytes || p.bytes >= k.waveBytes/8 && !p.keys.overlaps(keys)) {
			p = &part{file: f, keys: k.none, offset: p.offset + p.length}
			out.parts = append(out.parts, p)
		}
		p.add(c, keys, size)
		if size > 0 {
			samples.add(c.rows[c.audit.read.sum%uint64(len(c.rows))].Key, size)
		}
		k.checked.Add(int64(len(c.rows)))
		return ctx.Err() == nil
	})
	if err = cmp.Or(refused, err, ctx.Err()); err != nil {
		return err
	}
	out.samples = samples.kept
	if p.syntax == nil || !isUTF8(raw, k.opts.Encoding) {
		out.parts = []*part{joinParts(out.parts, in, k.opts)}
		return nil
	}
	size, err := whole.Seek(0, io.SeekCurrent)
	header := size - p.offset - p.length
	for _, p := range out.parts {
		p.offset, p.fileSize = p.offset+header, size
	}
	return err
}

// sampler keeps keys at even distances through a file of any size.
type sampler struct {
	kept []sample
	// apart is the least bytes that a key stands for.
	apart int
}

func (s *sampler) add(key []byte, size int) {
	if n := len(s.kept); n > 0 && s.kept[n-1].bytes < s.apart {
		s.kept[n-1].bytes += size
		return
	}
	if len(s.kept) == mostSamples {
		total := 0
		for i := range mostSamples / 2 {
			s.kept[i] = sample{s.kept[2*i].key, s.kept[2*i].bytes + s.kept[2*i+1].bytes}
			total += s.kept[i].bytes
		}
		s.kept, s.apart = s.kept[:mostSamples/2], total/(mostSamples/2)
	}
	s.kept = append(s.kept, sample{bytes.Clone(key), size})
}
