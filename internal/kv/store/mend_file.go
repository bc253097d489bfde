package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The range that needs a mislaid record may be down for days. Meanwhile the replica that has it may leave, or be replaced from one that lacks it.
// So the node keeps what it has found in a file until that is mended:
//
//	hash of the rest (8 bytes) | pb.Mend

// keepMislaid adds batches to the file, and returns all that it has. The replicas nearly always have the same, so a failure is only logged.
func (s *Store) keepMislaid(batches [][]*pb.SpanDelete) [][]*pb.SpanDelete {
	kept, err := s.readMislaid()
	had, seen := len(kept), map[string]bool{}
	all := slices.DeleteFunc(append(kept, slices.Concat(batches...)...), func(d *pb.SpanDelete) (repeats bool) {
		encoded, _ := d.MarshalVT() // generated marshalling has no failing path
		repeats, seen[string(encoded)] = seen[string(encoded)], true
		return repeats
	})
	if len(all) > had {
		err = errors.Join(err, s.writeMislaid(all))
	}
	if err != nil {
		s.cfg.Logger.Warn("keeping the span deletes that an earlier build's splits mislaid", "error", err)
	}
	return slices.Collect(slices.Chunk(all, mendRecords))
}

// forgetMislaid removes the file. If it stays, the next start mends its records again.
func (s *Store) forgetMislaid() { _ = s.cfg.FS.Remove(s.mislaidPath()) }

func (s *Store) mislaidPath() string { return s.cfg.FS.PathJoin(s.cfg.Dir, mislaidFile) }

func (s *Store) readMislaid() ([]*pb.SpanDelete, error) {
	file, err := s.cfg.FS.Open(s.mislaidPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	kept := new(pb.Mend)
	if len(data) < 8 || binary.BigEndian.Uint64(data) != xxhash.Sum64(data[8:]) || pb.DecodeStored(kept, data[8:]) != nil {
		return nil, errors.New(s.mislaidPath() + " is damaged")
	}
	return kept.Records, nil
}

func (s *Store) writeMislaid(records []*pb.SpanDelete) error {
	data, _ := (&pb.Mend{Records: records}).MarshalVT() // generated marshalling has no failing path
	next := s.mislaidPath() + ".new"
	file, err := s.cfg.FS.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(data)), data...))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = s.cfg.FS.Rename(next, s.mislaidPath())
	}
	if err != nil {
		return errors.Join(err, s.cfg.FS.Remove(next))
	}
	dir, err := s.cfg.FS.OpenDir(s.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
