package node

import (
	"errors"
	"io/fs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// stopFile holds the record of the last clean stop. It stays after a start, for it names the incarnation that
// wrote it, and no neighbour vouches for that one once it has met a later. Without the file a
// start is like one after a crash, so trouble with it stops nothing.
const stopFile = "stopped"

const withoutStopFile = "the node's replicas will need to hear from all their fellows, as after a crash"

// recordStop must follow the store's last sync.
func (m *member) recordStop() {
	if err := m.store.RecordStop(func(stop *pb.CleanStop) error { return m.write(stopFile, stop) }); err != nil {
		m.log.Warn("cannot record a clean stop; "+withoutStopFile, "error", err)
	}
}

func (m *member) lastStop() *pb.CleanStop {
	stop := &pb.CleanStop{}
	err := m.node.folder.read(stopFile, stop)
	if err == nil {
		return stop
	}
	if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("cannot read the record of the last stop; "+withoutStopFile, "file", m.node.folder.path(stopFile))
	}
	return nil
}
