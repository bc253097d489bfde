package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A copy of a folder whose node is silent looks just like a backup that is being restored, and takes the node over. So a copy
// that has once found its node running must remember it. Otherwise the machines that nodes have moved away from would wait
// for the next outage, and become the cluster.

// refusedFile holds the node as it answered at the other address. The folder does not start until an operator removes it.
const refusedFile = "refused"

// ErrCopy is returned by Start, or given to Config.Fatal, for a folder whose node has been found running at another address.
// Starting it again cannot help.
var ErrCopy = errors.New("is a copy")

// runningElsewhere returns the process that answers as this node at another address, or nil. It asks through other nodes too,
// so that one bad link does not make a running node pass for a dead one, and until callTimeout, so that a broken connection does not.
func (m *member) runningElsewhere(self *pb.Node) *pb.Node {
	ctx, cancel := m.rt.WithTimeout(m.ctx, callTimeout)
	defer cancel()
	for {
		for _, resp := range m.router.Greetings(ctx, m.id, self.Address) {
			if n := resp.GetHello().GetNode(); n.GetToken() == self.Token && n.Address != m.node.cfg.Address {
				return n
			}
		}
		if self.Address == m.node.cfg.Address || !sched.Sleep(ctx, m.rt, idlePoll) {
			return nil
		}
	}
}

// refuseAsCopy ends this process for good, in favour of the one that runs.
func (m *member) refuseAsCopy(running *pb.Node) {
	if err := m.write(refusedFile, running); err != nil {
		m.log.Error("cannot record that the folder is a copy; see that it is not started again", "error", err)
	}
	m.fail("%w", m.node.folder.copyOf(running))
}

// checkNotRefused fails if the folder has been refused as a copy.
func (f *folder) checkNotRefused() error {
	running := &pb.Node{}
	switch err := f.read(refusedFile, running); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return f.copyOf(running)
}

// copyOf does not say which of the two folders to keep, for the one that runs may be the older.
func (f *folder) copyOf(running *pb.Node) error {
	return fmt.Errorf("node %d was found running at %s, so the data folder %s %w. Keep the folder until you are sure that the other is the right one. "+
		"To run the node from this one instead, stop the other for good and remove %s; that counts as restoring a disk",
		running.Id, running.Address, f.dir, ErrCopy, f.path(refusedFile))
}

// knowsItsAddress reports whether the node has heard where it is registered, or has nobody to ask. Its folder may be from before a move.
func (r *reporter) knowsItsAddress() bool {
	return r.reached || r.met.Load() || r.votesAlone(r.router.Directory().Meta().GetRange())
}
