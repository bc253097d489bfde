package node

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Before Init starts a cluster, it hears from every node that its seeds lead to. A node that it missed could belong to a
// cluster already: the one that takes the command may only have been given a new disk. Clients would then reach either of
// two clusters through the same seeds.

// seedReply is what answered at one seed.
type seedReply struct {
	hellos []*pb.HelloResult
	// silent, if set, is an address of the seed at which nothing did.
	silent string
	// forwarded says that the seed is not its node's own address. It may be a load balancer's, with any number of nodes behind it.
	forwarded bool
}

// greetSeeds returns the nodes that seeds lead to, in their order. It fails as soon as one belongs to a running cluster.
func (n *Node) greetSeeds(ctx context.Context, seeds []string, patience time.Duration) ([]*pb.HelloResult, error) {
	rt := n.cfg.Runtime
	bySeed := map[string]seedReply{}
	pending := slices.Compact(slices.Sorted(slices.Values(seeds)))
	if err := pb.CheckUnfounded(n.hello()); err != nil {
		return nil, err
	}
	for deadline := sched.Forever; ; {
		replies := make([]seedReply, len(pending))
		sched.Parallel(rt, len(pending), foundingWidth, func(i int) { replies[i] = n.greetSeed(ctx, pending[i]) })
		for i, reply := range replies {
			if err := pb.CheckUnfounded(reply.hellos...); err != nil {
				return nil, err
			}
			bySeed[pending[i]] = reply
		}
		if pending = slices.DeleteFunc(pending, func(seed string) bool { return bySeed[seed].silent == "" }); len(pending) == 0 {
			return nodesOf(seeds, bySeed)
		}
		deadline = min(deadline, rt.Mono()+min(patience, sched.Forever/2)) // from now, since greeting a thousand may take as long as the wait
		if rt.Mono() > deadline || !sched.Sleep(ctx, rt, 5*foundingPause) {
			seed, where := pending[0], bySeed[pending[0]].silent
			_, why := n.greet(ctx, where) // it may be running, with another build or other certificates
			list := "--endpoints and --join"
			if where != seed {
				list = "the addresses of " + seed
			}
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "no node answers at %q; start it, or take it out of %s (%v)", where, list, cmp.Or(why, errors.New("it has only just answered")))
		}
	}
}

func (n *Node) greetSeed(ctx context.Context, seed string) (reply seedReply) {
	if seed == n.cfg.Address {
		return seedReply{hellos: []*pb.HelloResult{n.hello()}}
	}
	families := n.strangers.Resolve(ctx, seed)
	addresses := slices.Concat(families[:]...)
	if len(addresses) == 0 { // a name that appears while it is being greeted may list others too
		return seedReply{silent: seed}
	}
	if len(addresses) == 1 {
		addresses = []string{seed}
	}
	answers := n.greetAll(ctx, addresses, foundingWidth)
	reply.hellos = slices.DeleteFunc(slices.Clone(answers), func(h *pb.HelloResult) bool { return h.GetNode() == nil })
	// A node may listen in only one family. So a silent address is passed over if a node that has answered says that it is
	// its own machine's. Any other could be that of a node that is off, and has a cluster.
	for i, address := range addresses {
		if answers[i].GetNode() == nil && !slices.ContainsFunc(reply.hellos, func(h *pb.HelloResult) bool { return isUnusedAddress(address, h) }) {
			reply.silent = address
			return reply
		}
	}
	reply.forwarded = !route.NamesSeveral(families) && !n.isAddressOf(ctx, seed, reply.hellos[0])
	return reply
}

// isUnusedAddress reports whether a silent address can be no other node's than this one's: it listens there, or the address is
// its machine's in the family that it does not use. Within one family, a machine may run several nodes on one port.
func isUnusedAddress(address string, h *pb.HelloResult) bool {
	sameFamily := func(a string) bool { return strings.HasPrefix(a, "[") == strings.HasPrefix(address, "[") }
	return slices.Contains(h.Listens, address) || slices.Contains(h.Machine, address) && !slices.ContainsFunc(h.Listens, sameFamily)
}

// isAddressOf reports whether an address is that of the node which answered at it, and so can lead to no other.
func (n *Node) isAddressOf(ctx context.Context, address string, h *pb.HelloResult) bool {
	if address == h.Node.GetAddress() || slices.Contains(h.Listens, address) {
		return true
	}
	dialled, advertised := n.strangers.Resolve(ctx, address), n.strangers.Resolve(ctx, h.Node.GetAddress())
	own := slices.Concat(h.Listens, advertised[0], advertised[1])
	return slices.ContainsFunc(slices.Concat(dialled[:]...), func(a string) bool { return slices.Contains(own, a) })
}

// nodesOf lists the nodes of seeds that have all answered. Nobody can list those behind a load balancer, so one
// passes only beside the addresses of several nodes, among which is the one that it led to.
func nodesOf(seeds []string, bySeed map[string]seedReply) (hellos []*pb.HelloResult, _ error) {
	named := map[uint64]bool{}
	for _, seed := range seeds {
		for _, h := range bySeed[seed].hellos {
			if hellos = append(hellos, h); !bySeed[seed].forwarded {
				named[h.Node.Token] = true
			}
		}
	}
	for _, seed := range seeds {
		if reply := bySeed[seed]; reply.forwarded && (len(named) < 2 || !named[reply.hellos[0].Node.Token]) {
			return nil, pb.Errorf(pb.Code_INVALID, "%s leads to the node at %s but is not its address, so it may be a load balancer with a cluster behind it already; "+
				"give `ebb init` the new nodes' own addresses in --endpoints or, for a cluster of one, also take this one out of --join", seed, reply.hellos[0].Node.Address)
		}
	}
	return hellos, nil
}

// discoveryName returns a seed that is a host name and no founder's own, or "". Such a name may list only the nodes that run.
func discoveryName(seeds []string, founders []*pb.Node) string {
	for _, seed := range seeds {
		_, notNumeric := netip.ParseAddrPort(seed)
		local := strings.HasPrefix(seed, "localhost:") || strings.HasPrefix(seed, ":")
		if notNumeric != nil && !local && !slices.ContainsFunc(founders, func(f *pb.Node) bool { return f.Address == seed }) {
			return seed
		}
	}
	return ""
}

// founders returns the nodes of the new cluster, and its id if an earlier Init has begun it.
func (n *Node) founders(ctx context.Context, hellos []*pb.HelloResult) (founders []*pb.Node, begun uint64, err error) {
	addresses := map[uint64]string{}
	for _, h := range hellos {
		if h.Cluster != 0 {
			if i := slices.IndexFunc(hellos, func(other *pb.HelloResult) bool { return other.Cluster != 0 && other.Cluster != h.Cluster }); i >= 0 {
				return nil, 0, pb.Errorf(pb.Code_CONFLICT, "two runs of `ebb init` have begun different clusters, at %s and %s; %s",
					h.Node.Address, hellos[i].Node.Address, startAfresh)
			}
			resp, err := n.strangers.Address(ctx, h.Node.Address, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: true}}})
			if founders = resp.GetLookup().GetNodes(); err == nil && !slices.ContainsFunc(founders, func(f *pb.Node) bool { return f.Token == n.token }) {
				err = pb.Errorf(pb.Code_CONFLICT, "an earlier `ebb init` began a cluster at %s without this node; repeat it there", h.Node.Address)
			}
			return founders, h.Cluster, err
		}
		if other, seen := addresses[h.Node.Token]; seen && other != h.Node.Address {
			return nil, 0, pb.Errorf(pb.Code_INVALID, "the nodes at %s and %s have copies of one data folder, so nothing was changed; stop one, and start it with an empty folder",
				other, h.Node.Address)
		} else if !seen {
			addresses[h.Node.Token] = h.Node.Address
			founders = append(founders, &pb.Node{Id: uint32(len(founders) + 1), Address: h.Node.Address, Zone: h.Node.Zone, Token: h.Node.Token})
		}
	}
	return founders, 0, nil
}
