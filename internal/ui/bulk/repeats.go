package bulk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"sync"
)

// These are variables so that tests can make small files take every path.
var (
	// recentKeys is how many keys are compared as they come. A set of more would not stay in the processor's cache.
	recentKeys = 1 << 14
	// bucketBytes is how much of a bucket is kept in memory.
	bucketBytes = 96 << 10
)

const (
	repeatBuckets = 256
	spilledBytes  = 24
)

// repeats finds a key that two rows have, in input of any size. It is safe for concurrent use.
//
// A repeat among recent rows is found as it is added. All keys also go to buckets, by their hashes, which spill to a temporary file.
// search goes over one bucket at a time. A hash has 128 bits, so a false repeat is less likely than a fault of the memory.
type repeats struct {
	files []File // empty for a pipe
	seeds [2]maphash.Seed

	mu      sync.Mutex
	seen    map[keyHash]place
	buckets [repeatBuckets]bucket
	spill   *os.File
	size    int64
	// last is the latest key, until one has been out of order.
	last     []byte
	unsorted bool
}

// bucket has hashes and places: first in segments of the temporary file, and then in memory.
type bucket struct {
	spilled []segment
	rest    []byte
	// searched is how many of its bytes are known to have no repeat among them.
	searched int
}

type keyHash [2]uint64

// place is a file's number above a line's, so that places sort as the input does.
type place uint64

const lineBits = 40

func (p place) file() int { return int(p >> lineBits) }
func (p place) line() int { return int(p & (1<<lineBits - 1)) }

type segment struct{ offset, length int64 }

// newRepeats returns nil, which accepts every row, unless the options ask for unique keys.
func newRepeats(opts ReadOptions, files []File) *repeats {
	if !opts.Unique {
		return nil
	}
	return &repeats{files: files, seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, seen: map[keyHash]place{}}
}

// add returns how many of some rows come before a repeat, and the error for that.
func (r *repeats) add(file int, rows []Row) (int, error) {
	if r == nil {
		return len(rows), nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, row := range rows {
		hash, here := keyHash{maphash.Bytes(r.seeds[0], row.Key), maphash.Bytes(r.seeds[1], row.Key)}, place(file)<<lineBits|place(row.Line)
		if r.unsorted = r.unsorted || bytes.Compare(row.Key, r.last) <= 0; !r.unsorted {
			r.last = row.Key
		}
		if other, again := r.seen[hash]; again {
			return i, r.refuse(fmt.Sprintf("the key %.80q", row.Key), here, other)
		}
		if r.seen[hash] = here; len(r.seen) == recentKeys {
			clear(r.seen)
		}
		b := &r.buckets[hash[0]%repeatBuckets]
		for _, word := range [...]uint64{hash[0], hash[1], uint64(here)} {
			b.rest = binary.BigEndian.AppendUint64(b.rest, word)
		}
		if len(b.rest) >= bucketBytes {
			if err := r.spillBucket(b); err != nil {
				return i, err
			}
		}
	}
	return len(rows), nil
}

// refuse returns the error for the row at one place, without the name of its file.
func (r *repeats) refuse(key string, here, other place) error {
	where := fmt.Sprint("line ", other.line())
	if other.file() != here.file() {
		where += " of " + r.files[other.file()].Name
	}
	return &InputError{here.line(), fmt.Errorf("%s is also on %s, and one row would overwrite the other; "+
		"make the keys unique, or pass --allow-repeats to let the later row win", key, where)}
}

func (r *repeats) spillBucket(b *bucket) (err error) {
	if r.spill == nil {
		r.spill, err = namelessFile()
	}
	if err == nil {
		_, err = r.spill.Write(b.rest)
	}
	length := int64(len(b.rest))
	b.spilled, b.rest, r.size = append(b.spilled, segment{r.size, length}), b.rest[:0], r.size+length
	return spillFailure(err)
}

// namelessFile returns a temporary file that is gone once it is closed, however the process ends.
func namelessFile() (*os.File, error) {
	f, err := os.CreateTemp("", "ebb-import")
	if err == nil {
		err = os.Remove(f.Name())
	}
	return f, err
}

func spillFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the search for repeated keys needs %d bytes a row in a temporary file; set TMPDIR, or pass --allow-repeats: %w", spilledBytes, err)
}

// search looks for a repeat among all the rows that have been added.
func (r *repeats) search() error {
	if r == nil || !r.unsorted {
		return nil
	}
	defer clear(r.seen)
	var data []byte
	for i := range r.buckets {
		b := &r.buckets[i]
		data = data[:0]
		for _, s := range b.spilled {
			data = slices.Grow(data, int(s.length))[:len(data)+int(s.length)]
			if _, err := r.spill.ReadAt(data[int64(len(data))-s.length:], s.offset); err != nil {
				return spillFailure(err)
			}
		}
		data = append(data, b.rest...)
		clear(r.seen)
		for entry := range slices.Chunk(data[b.searched:], spilledBytes) {
			hash, here := splitEntry(entry)
			if other, again := r.seen[hash]; again {
				return r.blame(here, r.refuse("its key", here, other))
			}
			r.seen[hash] = here
		}
		for entry := range slices.Chunk(data[:b.searched], spilledBytes) {
			hash, other := splitEntry(entry)
			if here, again := r.seen[hash]; again {
				return r.blame(here, r.refuse("its key", here, other))
			}
		}
		b.searched = len(data)
	}
	return nil
}

func splitEntry(entry []byte) (keyHash, place) {
	return keyHash{binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:])}, place(binary.BigEndian.Uint64(entry[16:]))
}

func (r *repeats) blame(at place, err error) error {
	if len(r.files) == 0 {
		return err
	}
	return r.files[at.file()].blame(err)
}

func (r *repeats) close() {
	if r != nil && r.spill != nil {
		_ = r.spill.Close()
	}
}
