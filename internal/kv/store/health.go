package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node whose disk has hung could keep its leases and its place in every range, while its reads never end and
// its leaders' writes pile up behind a flush. So it plays dead until the disk answers: it takes no requests or
// packets, sends none, and makes no reports. The cluster already knows how to do without a dead node.
// A node whose links carry only small messages does the same: see links.go.
//
// It does not exit. A stall often takes many machines' volumes at once, and they would all have to rejoin.

const (
	lookEvery = 250 * time.Millisecond
	// hungAfter is far longer than any one call takes on a disk that is merely busy.
	hungAfter = 3 * time.Second
)

// watchDisk has a task to itself, since the loop may be what hangs.
func (s *Store) watchDisk() {
	for sched.Sleep(s.ctx, s.rt, lookEvery) {
		path, looks := s.disk.calls.Look()
		hung := time.Duration(looks)*lookEvery >= hungAfter
		switch was := s.disk.hung.Swap(hung); {
		case hung && !was:
			s.cfg.Logger.Error("the disk does not answer, so the node stands aside until it does", "file", path)
			s.refuseWaiting()
		case was && !hung:
			s.cfg.Logger.Info("the disk answers again")
		}
	}
}

// aside reports whether the node is playing dead.
func (s *Store) aside() bool { return s.disk.hung.Load() || s.links.aside.Load() }

// checkAside returns an error while the node is playing dead.
func (s *Store) checkAside() *pb.Error {
	switch {
	case s.disk.hung.Load():
		return pb.Errorf(pb.Code_NOT_LEADER, "the disk of node %d does not answer", s.cfg.Node)
	case s.links.aside.Load():
		return pb.Errorf(pb.Code_NOT_LEADER, "%s", s.whyChoked())
	}
	return nil
}

// refuseWaiting sends elsewhere the requests that the loop has yet to take.
func (s *Store) refuseWaiting() {
	for _, q := range s.inbox.takeRequests() {
		q.Done(s.notServing())
	}
}
