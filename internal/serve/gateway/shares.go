package gateway

import (
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// shares divides the room for requests in flight among users. Each may hold as much as is still free, so one alone has
// half, n busy ones have a share of n+1 each, and there is always room for a newcomer. The nodes' fair queues do the rest.
type shares struct {
	room int64

	mu sync.Mutex
	// held is by token, and total its sum.
	held            map[string]int64
	total           int64
	passed, refused uint64
}

var errOverShare = pb.Errorf(pb.Code_OVERLOADED, "the user has its share of the gateway's memory in requests that have not been answered")

// costOf is about the memory that a request holds at the gateway: decoded, and again in a connection's queue.
func costOf(req *pb.Request) int64 { return int64(2*req.SizeVT() + 1<<10) }

// take lets a request in, whatever its size, if its user has no more than its share.
func (s *shares) take(user string, cost int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.held[user]
	if held > max(s.room-s.total, 0) {
		s.refused++
		return false
	}
	s.held[user], s.total, s.passed = held+cost, s.total+cost, s.passed+1
	return true
}

func (s *shares) give(user string, cost int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total -= cost
	if s.held[user] -= cost; s.held[user] == 0 {
		delete(s.held, user)
	}
}

func (s *shares) inFlight() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}

// Counts returns how many requests have been sent to nodes, and how many were refused as over their user's share.
func (g *Gateway) Counts() (passed, refused uint64) {
	g.shares.mu.Lock()
	defer g.shares.mu.Unlock()
	return g.shares.passed, g.shares.refused
}
