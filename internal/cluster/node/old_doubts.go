package node

import (
	"context"
	"errors"
	"io/fs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Release 0.3.0 let a node acknowledge writes while it doubted the time, if it kept a note of that in its folder until the meta
// range could be told. A folder may still have such a note. It counts as a doubt until it is on record, and is then removed.
var noteFiles = []string{"guessed", "doubted"}

func init() { register(service{open: (*member).loadOldDoubt}) }

func (m *member) loadOldDoubt() error {
	for _, name := range noteFiles {
		note := &pb.Doubt{}
		if err := m.node.folder.read(name, note); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			m.log.Warn("cannot read since when the time has been in doubt, so all earlier dates are refused", "error", err)
			note.From = 1
		}
		m.oldDoubt.Store(earlier(m.oldDoubt.Load(), note.From))
	}
	return nil
}

// unrecordedDoubts returns the note as a doubt that has yet to end, or nothing.
func (m *member) unrecordedDoubts() []*pb.Doubt {
	if from := m.oldDoubt.Load(); from != 0 {
		return []*pb.Doubt{{From: from}}
	}
	return nil
}

func (m *member) recordOldDoubt(ctx context.Context) error {
	if err := m.publish(ctx, m.records.DoubtTime(ctx, m.oldDoubt.Load())); err != nil {
		return err
	}
	if err := m.awaitReport(ctx); err != nil {
		return err
	}
	f := m.node.folder
	for _, name := range noteFiles {
		if err := f.fs.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := f.syncDir(f.dir); err != nil {
		return err
	}
	m.oldDoubt.Store(0)
	return nil
}
