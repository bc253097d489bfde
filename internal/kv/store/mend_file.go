package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/smallfile"
)

// The range that needs a mislaid record may be down for days. Meanwhile the replica that has it may leave, or be replaced from one that lacks it.
// So the node keeps what it has found in a file until that is mended:
//
//	hash of the rest (8 bytes) | pb.Mend

// keepMislaid adds batches to the file, and returns all that it has. The replicas nearly always have the same, so a failure is only logged.
func (m *mender) keepMislaid(batches [][]*pb.SpanDelete) [][]*pb.SpanDelete {
	kept, err := m.readMislaid()
	had, seen := len(kept), map[string]bool{}
	all := slices.DeleteFunc(append(kept, slices.Concat(batches...)...), func(d *pb.SpanDelete) (repeats bool) {
		encoded, _ := d.MarshalVT() // generated marshalling has no failing path
		repeats, seen[string(encoded)] = seen[string(encoded)], true
		return repeats
	})
	if len(all) > had {
		err = errors.Join(err, m.writeMislaid(all))
	}
	if err != nil {
		m.cfg.Logger.Warn("keeping the span deletes that an earlier build's splits mislaid", "error", err)
	}
	return slices.Collect(slices.Chunk(all, mendRecords))
}

// forgetMislaid removes the file. If it stays, the next start mends its records again.
func (m *mender) forgetMislaid() { _ = m.cfg.FS.Remove(m.mislaidPath()) }

func (m *mender) mislaidPath() string { return m.cfg.FS.PathJoin(m.cfg.Dir, mislaidFile) }

func (m *mender) readMislaid() ([]*pb.SpanDelete, error) {
	data, err := smallfile.Read(m.cfg.FS, m.mislaidPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	kept := new(pb.Mend)
	if len(data) < 8 || binary.BigEndian.Uint64(data) != xxhash.Sum64(data[8:]) || pb.DecodeStored(kept, data[8:]) != nil {
		return nil, errors.New(m.mislaidPath() + " is damaged")
	}
	return kept.Records, nil
}

func (m *mender) writeMislaid(records []*pb.SpanDelete) error {
	data, _ := (&pb.Mend{Records: records}).MarshalVT() // generated marshalling has no failing path
	err := smallfile.Replace(m.cfg.FS, m.mislaidPath(), append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(data)), data...))
	if err != nil {
		_ = m.cfg.FS.Remove(m.mislaidPath() + smallfile.Unfinished) // there may be none
	}
	return err
}
