package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

var slownesses = map[string]func(*cluster, *machine) func(){
	"disk": (*cluster).slowDisk, "loss": (*cluster).lossyLinks, "delay": (*cluster).delayedLinks, "cpu": (*cluster).withholdCPU,
}

// evenlyLed is a calm cluster in which every node leads some.
func evenlyLed(nodes int) shape {
	s := calm(nodes)
	s.splitKeys = []string{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}
	return s
}

// writeTime returns the 99th percentile of some writes to every range.
func (c *cluster) writeTime() time.Duration {
	var times []time.Duration
	for i := range 200 {
		call := &c.admin.put("", keySpace[i%len(keySpace)]).Call
		c.require("a write", call, check.OK)
		times = append(times, call.Returned-call.Invoked)
	}
	slices.Sort(times)
	return times[len(times)*99/100]
}

func (c *cluster) slowNodes() (nodes []uint32) {
	status := c.admin.ask(c.machines[0], &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}}).GetStatus()
	for _, p := range status.GetProblems() {
		if p.Kind == pb.Problem_NODE_SLOW {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}

func (c *cluster) steadyWrites() (stop func()) {
	return c.meanwhile(20*time.Millisecond, func(a *actor) { a.put("", a.keys(1)...) })
}

func TestSlowNodeGivesUpItsLeaderships(t *testing.T) {
	t.Parallel()
	for name, harm := range slownesses {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(name, nodes), func(t *testing.T) {
				play(t, evenlyLed(nodes), func(c *cluster) {
					c.network.Sturdy = true
					c.driver.Sleep(6 * time.Second)
					defer c.steadyWrites()()
					calm, m := c.writeTime(), c.machines[1]
					mend := harm(c, m)
					for i, end := 0, c.world.Now()+10*time.Second; c.world.Now() < end; i++ {
						c.admin.put("", keySpace[i%len(keySpace)])
					}
					if now := c.writeTime(); now > 2*calm {
						c.fail("scenario", "writes take %v, and took %v", now, calm)
					}
					c.within(3*time.Second, "status to name the node", func() error {
						if slow := c.slowNodes(); !slices.Equal(slow, []uint32{m.id}) {
							return fmt.Errorf("the slow nodes are %v", slow)
						}
						return nil
					})
					// For longer than a node that is well stays slow.
					c.requireCalm(slices.DeleteFunc(slices.Clone(c.machines), func(other *machine) bool { return other == m }))
					mend()
					c.driver.Sleep(10 * time.Second)
					c.awaitStore(m, "it to lead again", func(s *pb.StoreState) bool { return s.Leaders > 0 && len(s.Problems) == 0 })
				})
			})
		}
	}
}

func TestEvenlySlowClusterKeepsItsLeaders(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster, *machine) func(){
		"disk": func(_ *cluster, m *machine) func() { m.extraSync = 100 * time.Millisecond; return func() {} },
		"loss": func(c *cluster, _ *machine) func() {
			c.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
				return 0, c.at(from) != nil && c.at(to) != nil && c.world.OneIn(20)
			}
			return func() {}
		},
		"cpu":   (*cluster).withholdCPU,
		"delay": func(c *cluster, m *machine) func() { return c.slowDown(m, 50*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, evenlyLed(3), func(c *cluster) {
				c.network.Sturdy = true
				c.driver.Sleep(6 * time.Second)
				defer c.steadyWrites()()
				defer c.onAll(c.machines, func(m *machine) func() { return harm(c, m) })()
				c.requireCalm(c.machines)
			})
		})
	}
}

// The range has nobody better, since the third node was behind when the second died.
func TestSlowNodeLeadsWhereNobodyElseCan(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		c.driver.Sleep(3 * time.Second)
		slow := c.replicasOf("a")[0]
		defer c.slowDisk(slow)()
		c.driver.Sleep(8 * time.Second)
		c.awaitStore(slow, "it to lead nothing", func(s *pb.StoreState) bool { return s.Leaders == 0 })
		leader := c.replicasOf("a")[0]
		mend := c.isolate(c.at(c.others(slow, leader)[0]))
		c.admin.timeout = 3 * time.Second
		c.write("a")
		c.crash(leader)
		mend()
		c.write("a")
	})
}

// Callers over HTTP and the etcd protocol go on using a slow node, and a current read across ranges holds their writers off.
func TestReadsAtASlowNodeDoNotSlowWrites(t *testing.T) {
	const delay = 150 * time.Millisecond
	play(t, evenlyLed(5), func(c *cluster) {
		c.network.Sturdy = true
		c.driver.Sleep(6 * time.Second)
		m := c.machines[1]
		defer c.slowDown(m, delay)()
		served := 0
		read := &pb.Instant{Spans: []*pb.Span{{Start: []byte("a"), End: []byte("m")}}, Linearizable: true}
		defer c.meanwhile(20*time.Millisecond, func(a *actor) {
			if a.ask(m, &pb.Request{Op: &pb.Request_Instant{Instant: read}}).Error == nil {
				served++
			}
		})()
		c.driver.Sleep(10 * time.Second)
		c.awaitStore(m, "it to lead nothing", func(s *pb.StoreState) bool { return s.Leaders == 0 })
		c.writeTime() // the client finds the new leaders
		served = 0
		for end := c.world.Now() + 5*time.Second; c.world.Now() < end; {
			if took := c.writeTime(); took > delay/2 {
				c.fail("scenario", "writes take %v beside reads at a node that is %v late", took, delay)
			}
		}
		if served < 5 {
			c.fail("scenario", "the slow node served %d reads", served)
		}
	})
}
