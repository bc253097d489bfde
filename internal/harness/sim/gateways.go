package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/serve/gateway"
)

// gatewayHost is an address at which gateways come and go.
type gatewayHost struct {
	*cluster
	address string
	// These are of its latest process.
	process  *world.Process
	endpoint *simnet.Endpoint
	core     *gateway.Gateway
	running  bool
}

var gatewayFaults = []fault{
	{8, "death of a gateway", func(c *cluster, _ *machine) func() {
		h := pick(c.world, c.gateways...)
		if !h.running {
			return nil
		}
		h.kill()
		return h.start
	}},
	{8, "pause of a gateway", func(c *cluster, _ *machine) func() {
		p := pick(c.world, c.gateways...).process
		p.Pause()
		return p.Resume
	}},
	{6, "partition of a gateway", func(c *cluster, m *machine) func() {
		return c.separate([]string{pick(c.world, c.gateways...).address}, pick(c.world, c.others(), []string{m.address}))
	}},
}

// stormThroughGateways is a storm whose clients have only gateways for endpoints. Those have faults too.
func stormThroughGateways(c *cluster, length, gap time.Duration) {
	defer startGateways(c, pick(c.world, 1, 2))()
	c.stormOver(c.traffic, slices.Concat(faults, gatewayFaults), length, gap)
}

// startGateways returns once they serve. Until stop is called, they are the endpoints of every new client.
func startGateways(c *cluster, n int) (stop func()) {
	for i := range n {
		h := &gatewayHost{cluster: c, address: fmt.Sprintf("g%d:7100", i+1)}
		h.start()
		c.gateways = append(c.gateways, h)
		c.eventually("a gateway to serve", func() error {
			if !h.core.Ready() {
				return fmt.Errorf("%s is not ready", h.address)
			}
			return nil
		})
	}
	return func() {
		for _, h := range c.gateways {
			h.kill()
		}
		c.gateways = nil
	}
}

func (h *gatewayHost) start() {
	clock := h.newClock()
	h.process, h.running = h.world.NewProcess(&clock), true
	endpoint := h.network.Attach(h.address, h.process)
	core := gateway.Start(gateway.Config{
		Runtime: h.process, Network: endpoint, Endpoints: h.others(), Room: pick[int64](h.world, 16<<10, 4<<20), Logger: slog.New(slog.DiscardHandler),
	})
	h.endpoint, h.core, endpoint.OwnCallsOnly = endpoint, core, true
	h.process.Go(func() { // as the port refuses connections until then
		for p := h.process; !core.Ready(); {
			p.Sleep(10 * time.Millisecond)
		}
		endpoint.Listen(gatewayServer{core, h.counts})
	})
}

func (h *gatewayHost) kill() {
	h.running = false
	h.process.Kill()
	h.endpoint.Close()
}

type gatewayServer struct {
	core   *gateway.Gateway
	counts map[string]int
}

func (s gatewayServer) Handle(req *pb.Request, done func(*pb.Response)) {
	if req.GetTxn() != nil {
		s.counts["txn tries sent to a gateway"]++
	}
	s.core.Handle(req, done)
}

func (gatewayServer) Deliver(*pb.Packet) {}

// endpointsIn returns those of a new client.
func endpointsIn(c *cluster) (addresses []string) {
	if c.gateways == nil {
		return c.others()
	}
	for _, h := range c.gateways {
		addresses = append(addresses, h.address)
	}
	return addresses
}
