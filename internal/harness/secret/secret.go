// Package secret makes values that a test can look for in a node's files.
package secret

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Secret is a random value, and a random number. Ebb's compression only replaces repeats,
// so the first copy of either in a block is stored as it is.
type Secret struct {
	Value  []byte
	Number int64
}

// New draws one.
func New(rng *rand.Rand) (s Secret) {
	for range 3 {
		s.Value = binary.LittleEndian.AppendUint64(s.Value, rng.Uint64())
	}
	s.Number = 1e17 + rng.Int64N(1e17)
	return s
}

// Digits returns the number as a value.
func (s Secret) Digits() []byte { return strconv.AppendInt(nil, s.Number, 10) }

// IsIn reports whether some bytes hold the secret. It also looks for the number as the index of changes has it. The ends of each may be part of a repeat.
func (s Secret) IsIn(data []byte) bool {
	return slices.ContainsFunc([][]byte{s.Value, s.Digits(), binary.AppendVarint(nil, s.Number)}, func(form []byte) bool {
		return bytes.Contains(data, form[1:len(form)-1])
	})
}

// Files returns those under a folder that hold the secret. A node may be using the folder.
func (s Secret) Files(fsys vfs.FS, path string) (found []string, err error) {
	defer func() {
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}()
	info, err := fsys.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		names, err := fsys.List(path)
		for _, name := range slices.Sorted(slices.Values(names)) {
			more, failure := s.Files(fsys, fsys.PathJoin(path, name))
			found, err = append(found, more...), errors.Join(err, failure)
		}
		return found, err
	}
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if s.IsIn(data) {
		found = []string{path}
	}
	return found, errors.Join(err, file.Close())
}
