package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestMetaLeaderSendsTheRoutesOnlyToRelays(t *testing.T) {
	const nodes, ranges, clients = 36, 1200, 100
	inLab(t, func(l *lab) {
		machines := l.add(1)
		for range nodes - 1 {
			machines = append(machines, l.add(1, machines[0].address)...)
		}
		key := func(i int) []byte { return fmt.Appendf(nil, "%08d", i) }
		options := client.InitOptions{Addresses: addresses(machines)}
		for i := range ranges - 1 {
			options.SplitKeys = append(options.SplitKeys, key(i))
		}
		patient, cancel := l.driver.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		l.must(l.client(machines[0]).Init(patient, options))
		copies, askedSeed := 0, 0
		l.network.Watch = func(from, to string, message any) {
			req, _ := message.(*pb.Request)
			switch limit := req.GetLookup().GetLimit(); {
			case limit > 64 && req.Meta:
				copies++
			case limit > 64 && to == machines[nodes-1].address:
				askedSeed++
			}
		}
		sched.Parallel(l.driver, clients, clients, func(i int) {
			c := l.client(machines[nodes-1])
			for j := range 12 {
				_, err := c.Locate(patient, key((100*j+i)%ranges))
				l.must(err)
			}
		})
		l.check(copies > 0 && copies <= 7, "the meta leader sent the routes %d times to 6 relays", copies)
		l.check(askedSeed < clients/2, "the one seed had %d large lookups from %d clients", askedSeed, clients)
	})
}

// A replica removes itself if a descriptor does not name it with the generation at which it was added.
func TestExactLookupHasWholeDescriptors(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "m")
		for _, m := range machines {
			resp, err := m.node.Router().Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{Span: &pb.Span{}, Exact: true}}})
			l.must(err)
			routes := resp.GetLookup().Routes
			l.check(len(routes) == 2, "got %v", routes)
			for _, member := range routes[1].Range.Members {
				l.check(member.Since > 0, "%v has lost its generation", member)
			}
		}
	})
}
