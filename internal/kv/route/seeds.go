package route

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A seed is an entry of --endpoints or --join. It need not stand for one node: a host name may list them all. Dialling such
// a name reaches only the first address that accepts, even if that node hangs or is empty. So seeds are expanded before use.

// Resolver is a Network on which one address may lead to several nodes.
type Resolver interface {
	// Resolve returns the IPv4 and the IPv6 addresses that an address stands for, each list in order. Both are empty if it cannot tell.
	Resolve(ctx context.Context, address string) [2][]string
	// HangUp makes the next request to an address open a new connection, if none is under way.
	HangUp(address string)
}

// Wrap returns outer, which sends over inner, as a Resolver if inner is one.
func Wrap(inner, outer Network) Network {
	if resolver, ok := inner.(Resolver); ok {
		return struct {
			Network
			Resolver
		}{outer, resolver}
	}
	return outer
}

const (
	// resolveWidth is how many names are looked up at once, and resolveEvery how often at most after failures.
	resolveWidth = 16
	resolveEvery = time.Second
)

// seedList is the last expansion of Config.Seeds.
type seedList struct {
	expanded atomic.Pointer[[]string]
	// due is when a failure may start the next, on the monotonic clock.
	due atomic.Int64
}

// Resolve is Resolver's. On any other network an address stands for itself.
func (r *Router) Resolve(ctx context.Context, address string) [2][]string {
	if resolver, ok := r.cfg.Network.(Resolver); ok {
		return resolver.Resolve(ctx, address)
	}
	return [2][]string{{address}}
}

// HangUp is Resolver's. On any other network it does nothing.
func (r *Router) HangUp(address string) {
	if resolver, ok := r.cfg.Network.(Resolver); ok {
		resolver.HangUp(address)
	}
}

// leaveIfEmpty hangs up on a seed that has led to a node outside the cluster, in case it is a load balancer.
func (r *Router) leaveIfEmpty(seed string, resp *pb.Response) {
	if seed != "" && resp.Error.GetCode() == pb.Code_WRONG_NODE {
		r.HangUp(seed)
	}
}

// NamesSeveral reports whether the addresses of a name are those of several machines. One machine may have one of each family.
func NamesSeveral(families [2][]string) bool { return max(len(families[0]), len(families[1])) > 1 }

// Expand replaces each seed that names several machines by their addresses. Other names stay, to be looked up whenever they are dialled.
func (r *Router) Expand(ctx context.Context, seeds []string) []string {
	if _, ok := r.cfg.Network.(Resolver); !ok {
		return seeds
	}
	each := make([][]string, len(seeds))
	sched.Parallel(r.rt, len(seeds), resolveWidth, func(i int) {
		each[i] = seeds[i : i+1]
		if families := r.Resolve(ctx, seeds[i]); NamesSeveral(families) {
			each[i] = slices.Concat(families[:]...)
		}
	})
	return slices.Concat(each...)
}

// strangers returns the seeds that lead to no member's address. It looks names up only if their spelling leaves some.
func (r *Router) strangers(ctx context.Context, seeds, members []string) []string {
	all := slices.Concat(seeds, members)
	aliases := slices.Collect(slices.Chunk(all, 1))
	unmatched := func() (rest []string) {
		ofMember := map[string]bool{}
		for _, alias := range slices.Concat(aliases[len(seeds):]...) {
			ofMember[alias] = true
		}
		for i, seed := range seeds {
			if !slices.ContainsFunc(aliases[i], func(alias string) bool { return ofMember[alias] }) {
				rest = append(rest, seed)
			}
		}
		return rest
	}
	if unmatched() == nil {
		return nil
	}
	ctx, cancel := r.rt.WithTimeout(ctx, min(r.rt.Remaining(ctx)/2, resolveEvery))
	defer cancel()
	sched.Parallel(r.rt, len(all), resolveWidth, func(i int) {
		families := r.Resolve(ctx, all[i])
		aliases[i] = slices.Concat(aliases[i], families[0], families[1])
	})
	return unmatched()
}

// seedAddresses returns the router's seeds as last expanded. It never blocks.
func (r *Router) seedAddresses() []string {
	if expanded := r.seeds.expanded.Load(); expanded != nil {
		return *expanded
	}
	return r.cfg.Seeds
}

// expandSeeds leaves half of the caller's time for the seeds that need no name server.
func (r *Router) expandSeeds(ctx context.Context) {
	ctx, cancel := r.rt.WithTimeout(ctx, min(r.rt.Remaining(ctx)/2, resolveEvery))
	defer cancel()
	r.seeds.expanded.Store(new(r.Expand(ctx, r.cfg.Seeds)))
}

// expandSoon expands the seeds again in the background, since every node may have moved.
func (r *Router) expandSoon() {
	_, resolves := r.cfg.Network.(Resolver)
	if now, due := r.rt.Mono(), r.seeds.due.Load(); resolves && int64(now) >= due && r.seeds.due.CompareAndSwap(due, int64(now+resolveEvery)) {
		r.rt.Go(func() { r.seeds.expanded.Store(new(r.Expand(context.Background(), r.cfg.Seeds))) })
	}
}
