package node

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// Past smallCluster nodes, lookups go through relays and stand-ins rather than straight to their source.
	smallCluster = 32
	// maxRoutes bounds an answer that is not packed.
	maxRoutes = 4096
	// How long the meta leader is waited for before other nodes are asked, and the same when the last report failed.
	metaPatience      = 3 * time.Second
	downMetaPatience  = 250 * time.Millisecond
	routeMetaPatience = time.Second
	placePatience     = 250 * time.Millisecond
)

// serveLookup answers from the cache if that is complete, and otherwise from whatever can be fetched.
func (m *member) serveLookup(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	l, cache, result := req.GetLookup(), m.router.Directory(), m.describeCluster(req.GetLookup())
	resp, span := &pb.Response{Result: &pb.Response_Lookup{Lookup: result}}, l.GetSpan()
	if l.GetJob() != nil { // any node will do if the meta leader is slow to name one
		placed, _ := m.askMeta(ctx, placePatience, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{Job: l.Job}}})
		result.Planner = placed.GetLookup().GetPlanner()
		return resp, nil
	}
	if span == nil {
		return resp, nil
	}
	most := uint32(maxRoutes)
	if l.Packed {
		most = copyPage
	}
	limit, from, fresh := min(cmp.Or(l.Limit, most), most), m.tierOf(req), l.Fresh || l.Exact
	if from == fromRecords { // the asker takes whoever answers for the meta leader
		if _, err := m.fetchFrom(ctx, from, &pb.Lookup{Span: span, Limit: 1}); err != nil {
			return nil, err
		}
	}
	if !fresh && l.Source != pb.Lookup_SURVEY {
		m.renewCopy(ctx, from, l, cache.Covers(span, int(limit)))
	}
	if fresh || !cache.Covers(span, int(limit)) {
		fetched, err := m.fetch(ctx, from, &pb.Lookup{Span: span, Limit: limit, Fresh: fresh, Exact: l.Exact, Source: l.Source, Packed: !fresh})
		if cache.Absorb(fetched); l.Exact {
			result.Routes = fetched.GetRoutes()
			return resp, err
		}
		if err != nil && len(cache.Routes(span, 1)) == 0 {
			return nil, err
		}
	}
	if l.Packed {
		result.Packed = cache.Packed(span, int(limit))
	} else {
		result.Routes = cache.Routes(span, int(limit))
	}
	return resp, nil
}

// describeCluster answers a lookup, but for its routes.
func (m *member) describeCluster(l *pb.Lookup) *pb.LookupResult {
	known := m.known.Load()
	result := &pb.LookupResult{Cluster: m.cluster, Meta: m.router.Directory().Meta(), Retention: known.Policy.Settings.Retention, Packs: true}
	result.Places = known.Policy.Allows(pb.GateJobPlaces)
	if l.GetWithNodes() {
		result.Nodes = known.Nodes
	}
	return result
}

// tierOf returns where to turn first for a lookup's routes. In a large cluster a few relays share the meta leader's load.
func (m *member) tierOf(req *pb.Request) tier {
	switch l := req.GetLookup(); {
	case req.Meta:
		return fromRecords
	case l.Source == pb.Lookup_ANYWHERE && !l.Fresh && !l.Exact && m.lookupRelay() != nil:
		return fromRelay
	}
	return fromLeader
}

// lookupRelay returns the node that fetches routes for this one, or nil if none does.
func (m *member) lookupRelay() *pb.Node {
	nodes := m.known.Load().Nodes
	if relay := nodes[int(m.id)%int(math.Sqrt(float64(len(nodes))))]; len(nodes) > smallCluster && relay.Id != m.id && !relay.Gone() {
		return relay
	}
	return nil
}

// fetch gets routes from outside the cache. While the meta leader is down, one stand-in surveys the nodes on behalf of all.
func (m *member) fetch(ctx context.Context, from tier, l *pb.Lookup) (*pb.LookupResult, error) {
	if from == fromRecords || l.Source != pb.Lookup_SURVEY && !m.metaDown.Load() {
		result, err := m.fetchFrom(ctx, from, l)
		if from == fromRecords || l.Source == pb.Lookup_META || route.Answers(result, l.Span.Start) {
			return result, err
		}
	}
	nodes := m.known.Load().Nodes
	for _, standIn := range nodes {
		if len(nodes) <= smallCluster || l.Source != pb.Lookup_ANYWHERE || standIn.Id == m.id {
			break
		}
		if !standIn.Gone() {
			if result, err := m.passLookup(ctx, standIn, pb.Lookup_SURVEY, l); err == nil {
				return result, nil
			}
		}
	}
	routes, err := m.control.SurveyRoutes(ctx, nodes, l.Span, l.Limit)
	return &pb.LookupResult{Routes: routes}, err
}

// fetchFrom asks one tier, and the meta leader if a relay is of no help.
func (m *member) fetchFrom(ctx context.Context, from tier, l *pb.Lookup) (*pb.LookupResult, error) {
	req := &pb.Request{Op: &pb.Request_Lookup{Lookup: l}}
	if from == fromRecords {
		resp, err := m.control.Handle(ctx, req)
		return resp.GetLookup(), err
	}
	if relay := m.lookupRelay(); from == fromRelay && relay != nil {
		if result, _ := m.passLookup(ctx, relay, pb.Lookup_META, l); route.Answers(result, l.Span.Start) {
			return result, nil
		}
	}
	resp, err := m.askMeta(ctx, routeMetaPatience, req)
	return resp.GetLookup(), err
}

func (m *member) passLookup(ctx context.Context, to *pb.Node, source pb.Lookup_Source, l *pb.Lookup) (*pb.LookupResult, error) {
	ctx, cancel := m.rt.WithTimeout(ctx, min(metaPatience, m.rt.Remaining(ctx)/2))
	defer cancel()
	l = l.CloneVT()
	l.Source = source
	resp, err := m.router.Node(ctx, to.Id, &pb.Request{Op: &pb.Request_Lookup{Lookup: l}})
	return resp.GetLookup(), err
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
