// Package backlog keeps committed Raft entries that have left the log, for voters that have missed them.
//
// A node's ranges share one short log. A voter that is away for longer than that lasts would need a snapshot of
// every range, which is its whole disk. So before the log drops its oldest segments, the entries that such a voter
// lacks are copied to one file here, sorted by range:
//
//	log      | a1 b1 a2 c1 b2 a3 | ...        the voter that is away has ranges a and b
//	backlog  | a1 a2 a3 | b1 b2 | index |
//
// Memory holds one record for each run of a range's entries, and none for an entry. A restart reads only the indexes.
// Nothing depends on a backlog: if a file is lost, damaged or dropped to make room, the voter gets a snapshot.
package backlog

import (
	"errors"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Backlog is the index of the files in one folder. Only Open does any I/O, and it is not safe for concurrent use.
type Backlog struct {
	fs    vfs.FS
	dir   string
	next  uint64  // the number of the next file
	files []*File // oldest first
	// ranges has the runs of each range in order, with no gap between them.
	ranges map[uint64][]Run
}

// Open reads the indexes of the files in dir, which need not exist. A file that cannot be read counts as empty.
func Open(fsys vfs.FS, dir string) (*Backlog, error) {
	b := &Backlog{fs: fsys, dir: dir, ranges: map[uint64][]Run{}}
	names, err := fsys.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		if number, ok := parseName(name); ok {
			b.next = number
			file := b.NewFile()
			b.Add(file, file.readIndex())
		}
	}
	return b, nil
}

// NewFile names the next file, which is to be written and then added.
func (b *Backlog) NewFile() *File {
	b.next++
	return &File{fs: b.fs, path: b.fs.PathJoin(b.dir, fileName(b.next-1))}
}

// Add takes a file and its runs. A run that does not follow its range's last replaces all before it, since they lead nowhere.
func (b *Backlog) Add(file *File, runs []Run) {
	b.files = append(b.files, file)
	for _, run := range runs {
		if b.Last(run.Range) != run.After {
			b.Drop(run.Range)
		}
		b.ranges[run.Range] = append(b.ranges[run.Range], run)
		file.runs++
	}
}

// Ranges lists the ranges that have entries here, in no order. They may be trimmed or dropped meanwhile.
func (b *Backlog) Ranges() iter.Seq[uint64] { return maps.Keys(b.ranges) }

// Last returns the index of a range's last entry here, or 0.
func (b *Backlog) Last(rangeID uint64) uint64 {
	if runs := b.ranges[rangeID]; len(runs) > 0 {
		return runs[len(runs)-1].Last
	}
	return 0
}

// Find returns the run with the entry that follows an index.
func (b *Backlog) Find(rangeID, after uint64) (run Run, ok bool) {
	if rest := b.rest(rangeID, after); len(rest) > 0 && rest[0].After <= after {
		return rest[0], true
	}
	return Run{}, false
}

// RangeBytes returns the size of a range's runs that have entries after an index.
func (b *Backlog) RangeBytes(rangeID, after uint64) (bytes int64) {
	for _, run := range b.rest(rangeID, after) {
		bytes += int64(run.Size)
	}
	return bytes
}

func (b *Backlog) rest(rangeID, after uint64) []Run {
	runs := b.ranges[rangeID]
	return runs[sort.Search(len(runs), func(i int) bool { return runs[i].Last > after }):]
}

// Trim forgets a range's runs that end at or before an index.
func (b *Backlog) Trim(rangeID, index uint64) {
	runs := b.ranges[rangeID]
	n := len(runs) - len(b.rest(rangeID, index))
	for _, run := range runs[:n] {
		run.file.runs--
	}
	if n == len(runs) {
		delete(b.ranges, rangeID)
	} else {
		b.ranges[rangeID] = slices.Delete(runs, 0, n)
	}
}

// Drop forgets all of a range's runs.
func (b *Backlog) Drop(rangeID uint64) { b.Trim(rangeID, b.Last(rangeID)) }

// Oldest returns the ranges that keep the oldest file in use, in no order.
func (b *Backlog) Oldest() (rangeIDs []uint64) {
	i := slices.IndexFunc(b.files, func(f *File) bool { return f.runs > 0 })
	for id, runs := range b.ranges {
		if runs[0].file == b.files[i] {
			rangeIDs = append(rangeIDs, id)
		}
	}
	return rangeIDs
}

// Size returns the disk that the files in use take, and the memory of their runs.
func (b *Backlog) Size() (disk, memory int64) {
	for _, f := range b.files {
		if f.runs > 0 {
			disk, memory = disk+f.size, memory+int64(f.runs)*memoryPerRun
		}
	}
	return disk, memory
}

// Unused forgets the files that have no run left, and returns them to be removed.
func (b *Backlog) Unused() (unused []*File) {
	b.files = slices.DeleteFunc(b.files, func(f *File) bool {
		if f.runs == 0 {
			unused = append(unused, f)
		}
		return f.runs == 0
	})
	return unused
}
