package stopwatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// round is the requests of one kind that began in one step. Their answers may come in a later one.
type round struct {
	kind  string
	began time.Duration
	nodes map[uint32]*share
}

// share is one node's part in a round.
type share struct {
	node          uint32
	calls, ranges int
	// ended is when it last answered. served is how long it says that it had the requests, in sum.
	ended, served time.Duration
	refusal       pb.Code
}

// Send notes that a request is leaving for a node. The result is to be called with the response, or with nil if none came.
func (s *Stopwatch) Send(node uint32, req *pb.Request) (answered func(*pb.Response)) {
	kind := kindOf(req)
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.rounds, func(r *round) bool { return r.kind == kind })
	if i < 0 {
		i, s.rounds = len(s.rounds), append(s.rounds, &round{kind: kind, began: s.rt.Mono(), nodes: map[uint32]*share{}})
	}
	r := s.rounds[i]
	return func(resp *pb.Response) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.nodes[node] == nil {
			r.nodes[node] = &share{node: node}
		}
		r.nodes[node].take(resp, s.rt.Mono())
	}
}

func kindOf(req *pb.Request) string {
	if req.Meta {
		return "Meta"
	}
	_, kind, _ := strings.Cut(fmt.Sprintf("%T", req.Op), "_")
	return kind
}

func (n *share) take(resp *pb.Response, now time.Duration) {
	wide := resp.GetWide()
	n.calls, n.ended = n.calls+1, now
	n.ranges += int(wide.GetQuiet()) + len(wide.GetParts())
	n.served += time.Duration(resp.GetTookUs()) * time.Microsecond
	if resp == nil {
		n.refusal = pb.Code_INTERRUPTED
	}
	n.refusal = cmp.Or(resp.GetError().GetCode(), n.refusal)
	for _, part := range wide.GetParts() {
		n.refusal = cmp.Or(part.Response.GetError().GetCode(), n.refusal)
	}
}

// Rounds describes the requests of each step, by kind, in milliseconds:
//
//	fence/Prepare at 310: 300 nodes 21/40/95, served 9, last node 17 (2 calls, 14 ranges, served 12, NOT_LEADER); …
//
// The round began 310 ms into the job. Half of its nodes had answered 21 ms later, nine tenths after 40, and the last after 95.
// The median node worked on it for 9 ms. The rest of its time went on the way there and back, or in queues at either end.
func (s *Stopwatch) Rounds() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lines []string
	for _, step := range s.steps {
		for _, r := range step.rounds {
			if len(r.nodes) > 0 {
				lines = append(lines, fmt.Sprintf("%s/%s at %d: %v", step.name, r.kind, (r.began-s.began).Milliseconds(), r))
			}
		}
	}
	return strings.Join(lines, "; ")
}

func (r *round) String() string {
	shares := slices.SortedFunc(maps.Values(r.nodes), func(a, b *share) int { return cmp.Compare(a.served, b.served) })
	rank := func(percent int) *share { return shares[(len(shares)*percent+99)/100-1] }
	served := rank(50).served
	slices.SortFunc(shares, func(a, b *share) int { return cmp.Or(cmp.Compare(a.ended, b.ended), cmp.Compare(a.node, b.node)) })
	after := func(percent int) int64 { return (rank(percent).ended - r.began).Milliseconds() }
	last, refusal := rank(100), ""
	if last.refusal != 0 {
		refusal = ", " + last.refusal.String()
	}
	return fmt.Sprintf("%d nodes %d/%d/%d, served %d, last node %d (%d calls, %d ranges, served %d%s)",
		len(shares), after(50), after(90), after(100), served.Milliseconds(), last.node, last.calls, last.ranges, last.served.Milliseconds(), refusal)
}
