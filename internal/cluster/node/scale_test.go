package node_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

var founders = flag.Int("founders", 12, "how many nodes TestLargeInit starts, with 80 ranges for each")

func TestLargeInit(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(1)
		for range *founders - 1 {
			machines = append(machines, l.add(1, machines[0].address)...)
		}
		options := client.InitOptions{Addresses: addresses(machines)}
		for i := range 80**founders - 1 {
			options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "%08d", i))
		}
		c, began := l.client(machines[0]), l.world.Now()
		patient, cancel := l.driver.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		l.must(c.Init(patient, options))
		t.Logf("init took %v of virtual time", l.world.Now()-began)

		status := l.status(c)
		l.check(len(status.Problems) == 0 && status.Ranges == 80**founders, "%d ranges, with problems %v", status.Ranges, status.Problems)
		requests := 0
		l.network.Watch = func(_, _ string, message any) {
			if _, ok := message.(*pb.Request); ok {
				requests++
			}
		}
		l.driver.Sleep(3 * time.Second)
		l.check(requests < 3*2**founders, "%d idle nodes sent %d requests in 3 s", *founders, requests)
		n, _, err := l.client(machines[len(machines)-1]).Count(patient, []client.Span{client.All()}, client.AsOfNow)
		l.check(err == nil && n == 0, "reading every range: %d keys, %v", n, err)
	})
}
