package node

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/control"
)

const (
	// Past smallCluster nodes, lookups go through relays and stand-ins rather than straight to their source.
	smallCluster = 32
	// maxRoutes bounds one answer.
	maxRoutes = 4096
	// How long the meta leader is waited for before other nodes are asked, and the same when the last report failed.
	metaPatience      = 3 * time.Second
	downMetaPatience  = 250 * time.Millisecond
	routeMetaPatience = time.Second
)

// lookup answers from the cache if that is complete, and otherwise from whatever can be fetched.
func (m *member) lookup(ctx context.Context, l *pb.Lookup) (*pb.LookupResult, error) {
	known, cache := m.known.Load(), m.router.Directory()
	result := &pb.LookupResult{Cluster: m.cluster, Meta: cache.Meta(), Retention: known.Policy.Settings.Retention}
	if l.GetWithNodes() {
		result.Nodes = known.Nodes
	}
	span := l.GetSpan()
	if span == nil {
		return result, nil
	}
	limit := l.Limit
	if limit == 0 || limit > maxRoutes {
		limit = maxRoutes
	}
	routes := cache.Routes(span, int(limit))
	if l.Fresh || !complete(routes, span, int(limit)) {
		fetched, err := m.fetch(ctx, &pb.Lookup{Span: span, Limit: limit, Fresh: l.Fresh, Source: l.Source})
		cache.Learn(fetched...)
		if routes = cache.Routes(span, int(limit)); len(routes) == 0 && err != nil {
			return nil, err
		}
	}
	result.Routes = routes
	return result, nil
}

// complete reports whether routes follow on from each other, from the start of span to its end or to the limit.
func complete(routes []*pb.Route, span *pb.Span, limit int) bool {
	if len(routes) == 0 || !keys.Contains(routes[0].Range.Span, span.Start) {
		return false
	}
	end := routes[0].Range.Span.GetEnd()
	for _, r := range routes[1:] {
		if !bytes.Equal(r.Range.Span.GetStart(), end) {
			return false
		}
		end = r.Range.Span.GetEnd()
	}
	return len(routes) == limit || keys.Encloses(&pb.Span{End: end}, span)
}

// fetch gets routes from outside the node. In a large cluster a few relays share the meta leader's
// load, and while it is down one stand-in surveys the nodes on behalf of all.
func (m *member) fetch(ctx context.Context, l *pb.Lookup) ([]*pb.Route, error) {
	nodes := m.known.Load().Nodes
	large := len(nodes) > smallCluster && l.Source == pb.Lookup_ANYWHERE
	pass := func(to *pb.Node, source pb.Lookup_Source) ([]*pb.Route, error) {
		ctx, cancel := m.rt.WithTimeout(ctx, min(metaPatience, m.rt.Remaining(ctx)/2))
		defer cancel()
		op := &pb.Request_Lookup{Lookup: &pb.Lookup{Span: l.Span, Limit: l.Limit, Fresh: l.Fresh, Source: source}}
		resp, err := m.router.Node(ctx, to.Id, &pb.Request{Op: op})
		return resp.GetLookup().GetRoutes(), err
	}
	if l.Source != pb.Lookup_SURVEY && !m.metaDown.Load() {
		if relay := nodes[int(m.id)%int(math.Sqrt(float64(len(nodes))))]; large && !l.Fresh && relay.Id != m.id && !relay.Gone() {
			if routes, _ := pass(relay, pb.Lookup_META); len(routes) > 0 {
				return routes, nil
			}
		}
		resp, err := m.askMeta(ctx, routeMetaPatience, &pb.Request{Op: &pb.Request_Lookup{Lookup: l}})
		if routes := resp.GetLookup().GetRoutes(); len(routes) > 0 && keys.Contains(routes[0].Range.Span, l.Span.Start) || l.Source == pb.Lookup_META {
			return routes, err
		}
	}
	for _, standIn := range nodes {
		if !large || standIn.Id == m.id {
			break
		}
		if !standIn.Gone() {
			if routes, err := pass(standIn, pb.Lookup_SURVEY); err == nil {
				return routes, nil
			}
		}
	}
	states, err := m.control.SurveyRanges(ctx, nodes, l.Span, l.Limit)
	return control.Routes(states), err
}

// askMeta asks the meta leader, leaving the caller time to turn elsewhere.
func (m *member) askMeta(ctx context.Context, patience time.Duration, req *pb.Request) (*pb.Response, error) {
	ctx, cancel := m.patiently(ctx, patience)
	defer cancel()
	return m.router.Meta(ctx, req)
}

func (m *member) patiently(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	if m.metaDown.Load() {
		patience = downMetaPatience
	}
	return m.rt.WithTimeout(ctx, min(patience, m.rt.Remaining(ctx)/2))
}
