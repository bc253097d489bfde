package store

import (
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/replication/lease"
)

// This file keeps the order of lives (package lease) in the log, and acts on this node's place in it.

// ErrSuperseded ends a node that finds a later copy of itself running. Starting it again would end that one.
var ErrSuperseded = errors.New("a copy of this node's data folder is running elsewhere, and has taken its place")

// nextLife draws and logs the id of a life above the last in the log, and above rival.
// If the record is lost, the next life may start too low, and its neighbours will say so.
func (s *Store) nextLife(rival uint64) uint64 {
	// After a revert the random numbers have gone back too, and a second revert could draw the same.
	life := lease.NextLife(max(s.log.Life(s.cfg.Node), rival), s.rt.Uint64()^uint64(s.cfg.Clock.Now()))
	s.log.SetLife(s.cfg.Node, life)
	s.running.begin(life)
	return life
}

// keepSuccession logs the lives that the turn has heard of, and deals with a higher life of this node.
func (s *Store) keepSuccession() {
	leases := s.leases
	for _, l := range leases.Unrecorded() {
		s.log.SetLife(l.Node, l.ID)
		s.loop.afterSync(func() { leases.SetRecorded(l) })
	}
	switch {
	case leases.Superseded():
		s.fail(fmt.Errorf("%w; keep only one of the two running, and to use the other as a new node, empty its folder", ErrSuperseded))
	case leases.MayOutrank():
		s.newLife("its neighbours know of a later run of this node than its disk does")
	}
}
