package route

import (
	"fmt"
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

func TestEndpointsOfAnotherClusterAreOutvoted(t *testing.T) {
	for seed := range uint64(20) {
		for _, seeds := range [][]string{{"x", "n1", "n2"}, {"x", "x", "x", "n1", "n2"}, {"x", "y", "a", "b", "c", "d", "n1", "n2", "n3"}} {
			run(t, seed, 1, func(f *fake) {
				f.withSeeds(seeds...)
				_, err := f.r.Instant(f.ctx, span(0, 1), false)
				f.succeeds(err)
				f.succeeds(f.get(f.ctx, key(0)))
				f.require(f.r.Seen() <= f.now(), "the client took another cluster's time")
			})
		}
	}
}

func TestEndpointsThatDisagreeAreAnError(t *testing.T) {
	for _, seeds := range [][]string{{"x", "n1"}, {"x", "n1", "nobody"}, {"x", "y", "n1", "n2"}} {
		run(t, 1, 1, func(f *fake) {
			f.withSeeds(seeds...)
			err := f.get(f.ctx, key(0))
			f.fails(err, pb.Code_INVALID)
			f.require(strings.Contains(err.Error(), "cluster 0000000000000005 has x"), "%v", err)
		})
	}
}

func TestClientChoosesBetweenTwoClustersOfThreeEndpoints(t *testing.T) {
	var verdict error
	run(t, 1, 1, func(f *fake) {
		f.withSeeds("x", "y", "z", "n1", "n2", "n3")
		f.strangers = map[string]uint64{"x": 5, "y": 5, "z": 5}
		c := call{r: f.r, ctx: f.ctx}
		if err := c.identify(); err == nil && f.r.dir.Cluster() != 0 {
			verdict = fmt.Errorf("it chose cluster %d", f.r.dir.Cluster())
		}
	})
	knownbug.Shows(t, "^it chose", verdict)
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

func TestOnlyAQuorumOfEndpointsIsAskedUnlessOneIsSilent(t *testing.T) {
	for seed := range uint64(10) {
		run(t, seed, 1, func(f *fake) {
			for _, silent := range []time.Duration{0, time.Minute} {
				w := &warming{fake: f, upAt: map[string]time.Duration{"n1": silent}}
				f.r = New(Config{Runtime: f.rt, Network: w, Seeds: []string{"n1", "n2", "n3"}})
				c := call{r: f.r, ctx: f.within(110 * time.Millisecond)}
				f.succeeds(c.identify())
				f.require(f.r.dir.Cluster() == clusterID && (silent > 0 || w.lookups == 2), "%d lookups found cluster %d", w.lookups, f.r.dir.Cluster())
			}
		})
	}
}
