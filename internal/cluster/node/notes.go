package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// noteFiles gets the node's notes of wrong time, guessFile and doubtFile, onto a disk that may be full.
// A note that does not fit even in the ballast's room is tried again, and until it is stored the node acknowledges no write.
type noteFiles struct {
	lock      sched.Mutex
	unwritten map[string]*pb.Doubt
	// owed says that unwritten is not empty.
	owed atomic.Bool
}

// withNotes runs f under the lock.
func (m *member) withNotes(f func()) {
	_, _ = sched.WithLock(context.Background(), m.notes.lock, func() (struct{}, error) {
		f()
		m.notes.owed.Store(len(m.notes.unwritten) > 0)
		return struct{}{}, nil
	})
}

// writeNote stores a note, or leaves it to writeOwedNotes. The caller holds the lock.
func (m *member) writeNote(name string, note *pb.Doubt) {
	delete(m.notes.unwritten, name)
	if err := m.write(name, note); err != nil {
		m.log.Warn("cannot record that the time is in doubt, so the node acknowledges no write until it can", "error", err)
		m.notes.unwritten[name] = note
		m.notes.owed.Store(true)
	}
}

// removeNote drops a note. The caller holds the lock.
func (m *member) removeNote(name string) error {
	err := m.node.folder.remove(name)
	if err == nil {
		delete(m.notes.unwritten, name)
	}
	return err
}

// writeOwedNotes returns an error unless the disk now has every note.
func (m *member) writeOwedNotes() (failure error) {
	if !m.notes.owed.Load() {
		return nil
	}
	m.withNotes(func() {
		for _, name := range slices.Sorted(maps.Keys(m.notes.unwritten)) {
			err := m.write(name, m.notes.unwritten[name])
			if failure = cmp.Or(failure, err); err == nil {
				delete(m.notes.unwritten, name)
			}
		}
	})
	return failure
}
