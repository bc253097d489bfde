package route

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// An address says nothing of the cluster behind it: an endpoint that was ours last month may be another's
// today. So a client first settles which cluster it belongs to. Every request then names that cluster, and
// the nodes of any other refuse it.
//
// The cluster is the one that a majority of the endpoints name, or three of them if there are many. Failing that, it
// is the one named by all that answer. Endpoints that disagree without a majority are an error.

const (
	enoughVotes = 3
	// pollWidth is how many endpoints are asked at once.
	pollWidth = 2*enoughVotes - 1
)

// identify makes one attempt to settle the router's cluster. Its error is one that trying again cannot cure.
func (c *call) identify() error {
	c.bound()
	refusal, _ := sched.WithLock(c.ctx, c.r.identifying, func() (error, error) { return c.pollEndpoints(), nil }) // the caller notices if time is up
	return refusal
}

func (c *call) pollEndpoints() error {
	r := c.r
	if r.dir.Cluster() != 0 {
		return nil
	}
	seeds := slices.Compact(slices.Sorted(slices.Values(r.seedAddresses())))
	shuffle(r.rt, seeds, len(seeds))
	quorum, votes := min(len(seeds)/2+1, enoughVotes), map[uint64][]string{}
	var refusal error
	for batch := range slices.Chunk(seeds, pollWidth) {
		// Every client has the same few endpoints, whose handshakes are the first thing that a crowd waits for.
		answers := r.askSomeFirst(c.ctx, min(quorum, len(batch)), len(batch), func(i int) (string, *pb.Request) {
			return batch[i], &pb.Request{TimeoutMs: uint32(lookupTimeout.Milliseconds()), Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}
		})
		for i, resp := range answers {
			r.leaveIfEmpty(batch[i], resp)
			if cluster := resp.GetLookup().GetCluster(); cluster != 0 {
				if votes[cluster] = append(votes[cluster], batch[i]); len(votes[cluster]) == quorum {
					r.packs.Store(resp.GetLookup().Packs)
					r.join(cluster, votes[cluster][0])
					return nil
				}
			} else if resp.Error != nil && c.judge(target{address: batch[i]}, resp.Error) == stop {
				refusal = resp.Error
			}
		}
		if c.ctx.Err() != nil {
			return nil
		}
	}
	clusters := slices.Sorted(maps.Keys(votes))
	switch len(clusters) {
	case 0:
		r.expandSoon()
		return refusal
	case 1:
		r.join(clusters[0], votes[clusters[0]][0])
		return nil
	}
	var sides []string
	for _, cluster := range clusters {
		sides = append(sides, fmt.Sprintf("cluster %016x has %s", cluster, strings.Join(slices.Sorted(slices.Values(votes[cluster])), " and ")))
	}
	return pb.Errorf(pb.Code_INVALID, "the endpoints belong to different clusters (%s); give only those of one", strings.Join(sides, "; "))
}

func (r *Router) join(cluster uint64, address string) {
	r.favourite.Store(&target{address: address})
	r.dir.SetCluster(cluster)
}
