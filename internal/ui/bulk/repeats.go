package bulk

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"os"
	"sync"
)

// runKeys is how many keys are remembered in memory. It is a variable so that tests can make small files spill.
var runKeys = 1 << 20

const (
	// repeatBuckets divides the spilled keys by their hashes, so that one bucket at a time fits in memory.
	repeatBuckets = 256
	spilledBytes  = 24
)

// repeats finds a key that two rows have, in input of any size. It is safe for concurrent use.
//
// A repeat within one run of keys is found as it is added. Full runs go to a temporary file, and finish compares them.
// Keys are known by a hash of 128 bits, so a false repeat is less likely than a fault of the memory.
type repeats struct {
	files []File // empty for a pipe
	seeds [2]maphash.Seed

	mu      sync.Mutex
	run     map[keyHash]place
	spill   *os.File
	size    int64
	buckets [repeatBuckets][]segment
}

type keyHash [2]uint64

// place is a file's number above a line's, so that places sort as the input does.
type place uint64

const lineBits = 40

func (p place) file() int { return int(p >> lineBits) }
func (p place) line() int { return int(p & (1<<lineBits - 1)) }

// segment is the part of the temporary file that has one bucket of one run.
type segment struct{ offset, length int64 }

// newRepeats returns nil, which accepts every row, unless the options ask for unique keys.
func newRepeats(opts ReadOptions, files []File) *repeats {
	if !opts.Unique {
		return nil
	}
	return &repeats{files: files, seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, run: map[keyHash]place{}}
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
		if other, seen := r.run[hash]; seen {
			return i, r.refuse(fmt.Sprintf("the key %.80q", row.Key), here, other)
		}
		if r.run[hash] = here; len(r.run) == runKeys {
			if err := r.spillRun(); err != nil {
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

func (r *repeats) spillRun() (err error) {
	if r.spill == nil {
		if r.spill, err = os.CreateTemp("", "ebb-import"); err == nil {
			err = os.Remove(r.spill.Name())
		}
	}
	var buckets [repeatBuckets][]byte
	for hash, at := range r.run {
		b := &buckets[hash[0]%repeatBuckets]
		for _, word := range [...]uint64{hash[0], hash[1], uint64(at)} {
			*b = binary.BigEndian.AppendUint64(*b, word)
		}
	}
	for i := 0; i < repeatBuckets && err == nil; i++ {
		_, err = r.spill.Write(buckets[i])
		r.buckets[i] = append(r.buckets[i], segment{r.size, int64(len(buckets[i]))})
		r.size += int64(len(buckets[i]))
	}
	clear(r.run)
	return spillFailure(err)
}

func spillFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the search for repeated keys needs %d bytes a row in a temporary file; set TMPDIR, or pass --allow-repeats: %w", spilledBytes, err)
}

// finish looks for a repeat between two runs, once every row has been added.
func (r *repeats) finish() error {
	if r == nil || r.spill == nil {
		return nil
	}
	if err := r.spillRun(); err != nil {
		return err
	}
	for _, segments := range r.buckets {
		clear(r.run)
		for _, s := range segments {
			data := make([]byte, s.length)
			if _, err := r.spill.ReadAt(data, s.offset); err != nil {
				return spillFailure(err)
			}
			for ; len(data) > 0; data = data[spilledBytes:] {
				hash, here := keyHash{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}, place(binary.BigEndian.Uint64(data[16:]))
				if other, seen := r.run[hash]; seen {
					return r.blame(here, r.refuse("its key", here, other))
				}
				r.run[hash] = here
			}
		}
	}
	return nil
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
