package store

import (
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// This file keeps the order of incarnations (package lease) in the log, and acts on this node's place in it.

// ErrSuperseded ends a node that finds a later copy of itself running. Starting it again would end that one.
var ErrSuperseded = errors.New("a copy of this node's data folder is running elsewhere, and has taken its place")

// nextIncarnation draws and logs the id of an incarnation above the last in the log, and above rival.
// If the record is lost, the next incarnation may start too low, and its neighbours will say so.
func (s *Store) nextIncarnation(rival uint64) uint64 {
	// After a revert the random numbers have gone back too, and a second revert could draw the same.
	incarnation := lease.NextIncarnation(max(s.log.Incarnation(s.cfg.Node), rival), s.rt.Uint64()^uint64(s.cfg.Clock.Now()))
	s.log.SetIncarnation(s.cfg.Node, incarnation)
	s.running.begin(incarnation)
	return incarnation
}

// keepSuccession logs the incarnations that the turn has heard of, and deals with a higher incarnation of this node.
func (s *Store) keepSuccession() {
	leases := s.leases
	for _, l := range leases.Unrecorded() {
		s.log.SetIncarnation(l.Node, l.ID)
		s.loop.afterSync(func() { leases.SetRecorded(l) })
	}
	switch {
	case leases.Superseded():
		s.fail(fmt.Errorf("%w; keep only one of the two running, and to use the other as a new node, empty its folder", ErrSuperseded))
	case leases.MayOutrank():
		s.newIncarnation("its neighbours know of a later run of this node than its disk does")
	}
}
