package route

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// stranger answers for a node of another cluster, whose clock is a day ahead.
func stranger(cluster uint64, req *pb.Request) *pb.Response {
	if req.Cluster != 0 && req.Cluster != cluster {
		return refuse(pb.Code_WRONG_NODE)
	}
	if req.GetLookup() == nil || req.GetLookup().Span != nil {
		panic("a request went to another cluster")
	}
	return &pb.Response{Clock: epoch + 24*time.Hour.Microseconds(), Result: &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: cluster}}}
}

func (f *fake) withSeeds(seeds ...string) {
	f.strangers = map[string]uint64{"x": 5, "y": 6}
	f.r = New(Config{Runtime: f.rt, Network: f, Seeds: seeds, Timeout: 10 * time.Second})
}

func TestEndpointsThatDisagreeAreAnError(t *testing.T) {
	for _, seeds := range [][]string{{"x", "n1"}, {"x", "n1", "nobody"}, {"x", "n1", "n2"}, {"x", "x", "x", "n1", "n2"}, {"x", "y", "n1", "n2"}} {
		run(t, 1, 1, func(f *fake) {
			f.withSeeds(seeds...)
			err := f.get(f.ctx, key(0))
			f.fails(err, pb.Code_INVALID)
			f.require(strings.Contains(err.Error(), "cluster 0000000000000005 has x"), "%v", err)
			f.require(f.r.Seen() <= f.now(), "the client took another cluster's time")
		})
	}
}

// street is a network of the endpoints e0, e1 and so on. Each has a letter: that of its cluster, '-' if it refuses
// connections, or '?' if it is silent. '_' is silent and in no registry, and '!' is silent for its first second.
// The nodes of cluster 'b' are slow.
type street struct {
	*fake
	owners string
	// advertised begins the address of each node in its registry. "name" resolves to the endpoint, and "hidden" to nothing.
	advertised string
	dialled    map[string]bool
}

func (s *street) Send(address string, _ *pb.Request, done func(*pb.Response)) {
	s.dialled[address] = true
	i, _ := strconv.Atoi(address[1:])
	result := &pb.LookupResult{Cluster: uint64(s.owners[i])}
	for j, owner := range []byte(s.owners) {
		if owner == s.owners[i] || owner == '-' || owner == '?' {
			result.Nodes = append(result.Nodes, &pb.Node{Id: uint32(j + 1), Address: fmt.Sprint(s.advertised, j)})
		}
	}
	resp, delay := &pb.Response{Result: &pb.Response_Lookup{Lookup: result}}, time.Millisecond
	switch s.owners[i] {
	case '-':
		resp = refuse(pb.Code_UNREACHABLE)
	case '?', '_':
		resp, delay = refuse(pb.Code_UNREACHABLE), lookupTimeout
	case '!':
		if s.rt.Mono() < time.Second {
			resp, delay = refuse(pb.Code_UNREACHABLE), 4*hedgeAfter
		}
	case 'b':
		delay = 3 * hedgeAfter
	}
	s.rt.After(delay, func() { done(resp) })
}

func (s *street) Resolve(_ context.Context, address string) [2][]string {
	return [2][]string{{strings.Replace(address, "name", "e", 1)}}
}

func (s *street) HangUp(string) {}

func TestNewClientNeverChoosesBetweenClusters(t *testing.T) {
	const none, quick, hedged = 0, hedgeAfter / 2, 3 * hedgeAfter
	many := strings.Repeat
	for _, c := range []struct {
		name, owners, advertised string
		want                     uint64
		dials                    int
		within                   time.Duration
	}{
		{"three each", "aaabbb", "e", none, 6, time.Second},
		{"two and one", "aac", "e", none, 3, quick},
		{"two and a slow one", "aab", "e", none, 3, time.Second},
		{"two and one that loses packets", "aa!", "e", none, 3, lookupTimeout},
		{"one and two that do", "a!!", "e", none, 3, lookupTimeout},
		{"a slow one behind proxies", "aab", "hidden", none, 3, time.Second},
		{"one that is not in the sample", many("a", 299) + "b", "e", none, 10, time.Second},
		{"a quick minority", "aaaabbbbb", "e", none, 9, time.Second},
		{"150 each", many("ab", 150), "e", none, 300, time.Second},
		{"a quick hundred", many("abc", 100), "e", none, 300, 2 * time.Second},
		{"one cluster", many("a", 300), "e", 'a', 5, quick},
		{"nodes that go by names", many("a", 300), "name", 'a', 5, quick},
		{"nodes behind proxies", many("a", 300), "hidden", 'a', 300, quick},
		{"most are stopped", "aa-------", "e", 'a', 9, quick},
		{"four of nine are silent", "aaaaa????", "e", 'a', 9, hedged},
		{"a silent zone", many("aa?", 100), "e", 'a', 13, hedged},
		{"a silent zone behind proxies", many("aa?", 100), "hidden", 'a', 300, lookupTimeout + hedged},
	} {
		t.Run(c.name, func(t *testing.T) {
			for seed := range uint64(20) {
				run(t, seed, 1, func(f *fake) {
					s := &street{fake: f, owners: c.owners, advertised: c.advertised, dialled: map[string]bool{}}
					var endpoints []string
					for i := range c.owners {
						endpoints = append(endpoints, fmt.Sprint("e", i))
					}
					f.r = New(Config{Runtime: f.rt, Network: s, Seeds: endpoints})
					first := call{r: f.r, ctx: f.within(c.within)}
					if err := first.identify(); c.want == none {
						f.fails(err, pb.Code_INVALID)
					}
					f.require(f.r.dir.Cluster() == c.want && len(s.dialled) <= c.dials, "it chose %q after %d dials", rune(f.r.dir.Cluster()), len(s.dialled))
				})
			}
		})
	}
}

func TestAClientFollowsNodesThatHaveAllSwappedAddresses(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.withSeeds("n1", "n2", "n3")
		f.succeeds(f.get(f.ctx, key(0)))
		for i, n := range f.nodes {
			f.nodes[i] = &pb.Node{Id: n.Id, Address: fmt.Sprint("n", n.Id%6+1), Revision: 1}
		}
		f.succeeds(f.get(f.within(time.Second), key(0)))
		f.rt.Sleep(time.Second)
		f.require(f.r.dir.Address(1) == "n2", "node 1 is thought to be at %s", f.r.dir.Address(1))
	})
}

func TestEachEndpointIsAskedOnceAndASilentOneIsNotAwaited(t *testing.T) {
	for seed := range uint64(10) {
		run(t, seed, 1, func(f *fake) {
			for _, silent := range []time.Duration{0, time.Minute} {
				w := &warming{fake: f, upAt: map[string]time.Duration{"n1": silent}}
				f.r = New(Config{Runtime: f.rt, Network: w, Seeds: []string{"n1", "n2", "n3"}})
				c := call{r: f.r, ctx: f.within(110 * time.Millisecond)}
				f.succeeds(c.identify())
				f.require(f.r.dir.Cluster() == clusterID && (silent > 0 || w.lookups == 3), "%d lookups found cluster %d", w.lookups, f.r.dir.Cluster())
			}
		})
	}
}

func TestCallsWithLittleTimeShareTheWaitForASilentStranger(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		s := &street{fake: f, owners: "aa_", advertised: "e", dialled: map[string]bool{}}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
		for range 5 {
			f.require(f.r.dir.Cluster() == 0, "it did not wait")
			c := call{r: f.r, ctx: f.within(lookupTimeout * 2 / 9)}
			f.succeeds(c.identify())
		}
		f.require(f.r.dir.Cluster() == 'a', "it still waits")
	})
}

func TestASilentProxyLeavesACallTimeForItsWork(t *testing.T) {
	for _, timeout := range []time.Duration{700 * time.Millisecond, time.Second, lookupTimeout} {
		run(t, 1, 1, func(f *fake) {
			s := &street{fake: f, owners: "aa?", advertised: "hidden", dialled: map[string]bool{}}
			f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
			c := call{r: f.r, ctx: f.within(timeout)}
			f.succeeds(c.identify())
			left := f.rt.Remaining(c.ctx)
			f.require(f.r.dir.Cluster() == 'a' && left >= timeout/3, "%v is left of %v", left, timeout)
		})
	}
}

func TestACallThatASilentStrangerHeldUpNamesIt(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		s := &street{fake: f, owners: "aa_", advertised: "e", dialled: map[string]bool{}}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
		err := f.get(f.within(time.Second), key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "e2") && strings.Contains(err.Error(), "cluster's id"), "%v", err)
	})
}

// A get leaves its lookup to the background, which has no deadline of the get's.
func TestASilentProxyLeavesAGetTimeForItsWork(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		s := &street{fake: f, owners: "aa?", advertised: "hidden", dialled: map[string]bool{}}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
		f.fails(f.get(f.within(time.Second), key(0)), pb.Code_UNAVAILABLE) // the street has no ranges
		f.require(f.r.dir.Cluster() == 'a', "it still waits")
	})
}

// Until it answers, a slow endpoint of another cluster looks just like a silent proxy.
func TestAShortCallDoesNotPassOverASlowClusterBehindProxies(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		s := &street{fake: f, owners: "aab", advertised: "hidden", dialled: map[string]bool{}}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
		c := call{r: f.r, ctx: f.within(250 * time.Millisecond)}
		f.succeeds(c.identify())
		f.require(f.r.dir.Cluster() == 0, "it chose the quicker cluster")
	})
}

func TestVeryShortCallFailsBesideASilentProxy(t *testing.T) {
	var verdict error
	run(t, 1, 1, func(f *fake) {
		s := &street{fake: f, owners: "aa?", advertised: "hidden", dialled: map[string]bool{}}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"e0", "e1", "e2"}})
		if err := f.get(f.within(250*time.Millisecond), key(0)); f.r.dir.Cluster() == 0 { // the street has no ranges, so a get fails anyway
			verdict = err
		}
	})
	knownbug.Shows(t, "e2.*has not said which cluster", verdict)
}
