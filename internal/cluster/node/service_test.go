package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Past 32 nodes, lookups go through relays and a stand-in.
func TestNewClientsAreServedWhileMetaIsDown(t *testing.T) {
	for _, nodes := range []int{9, 36} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(nodes, client.Settings{}, alphabet()...)
				ranges := l.ranges(c)
				var down []uint32
				for _, member := range machines[0].node.Router().Directory().Meta().Range.Members[:3] {
					down = append(down, member.Node)
					l.stop(machines[member.Node-1])
				}
				l.driver.Sleep(5 * time.Second)
				requests := 0
				l.network.Watch = func(_, _ string, message any) {
					if _, ok := message.(*pb.Request); ok {
						requests++
					}
				}
				outage := 540 / nodes
				l.driver.Sleep(time.Duration(outage) * time.Second)
				l.check(requests < 100*nodes*outage, "each node sends %d requests a second in search of the meta range", requests/nodes/outage)
				t.Logf("%d requests a second from each node", requests/nodes/outage)

				// A node that restarts now has no routes at all.
				door := machines[nodes-1]
				l.stop(door)
				l.start(door)
				fresh, served := l.client(door), 0
				for _, r := range ranges[1:] {
					lost := len(slices.DeleteFunc(slices.Clone(r.Voters), func(id uint32) bool { return !slices.Contains(down, id) }))
					if key := string(r.Span.Start); lost == 0 || lost == 1 && !slices.Contains(r.Voters, uint32(nodes)) {
						l.expect(fresh, key, key)
						l.put(fresh, key, "new")
						served++
					}
				}
				l.check(served >= 13, "only %d ranges kept a majority", served)
				status := l.status(fresh)
				l.check(status.Problems[0].Range == pb.MetaRange && status.Ranges == len(ranges), "status without meta: %+v", status.Problems)
				l.check(len(l.ranges(fresh)) == len(ranges), "ranges are missing from the list")
				_, err := fresh.Pin(ctx, "p", []client.Span{client.All()}, 0, 0)
				l.refused(err, client.ErrUnavailable)

				for _, id := range down {
					l.start(machines[id-1])
				}
				l.healthy(c, active(nodes)...)
			})
		})
	}
}

func TestIdleReportsDoNotGrowWithTheCluster(t *testing.T) {
	inLab(t, func(l *lab) {
		// bytes returns what the last of n nodes exchanges with the meta leader in 10 s.
		bytes := func(n int) (total int) {
			machines, _ := l.cluster(n, client.Settings{})
			l.driver.Sleep(2 * time.Second)
			address := machines[n-1].address
			l.network.Watch = func(from, to string, message any) {
				if req, ok := message.(*pb.Request); ok && from == address {
					total += req.SizeVT()
				} else if resp, ok := message.(*pb.Response); ok && to == address {
					total += resp.SizeVT()
				}
			}
			l.driver.Sleep(10 * time.Second)
			l.stop(machines...)
			return total
		}
		small, large := bytes(8), bytes(64)
		t.Logf("%d bytes among 8 nodes, %d among 64", small, large)
		l.check(small > 0 && large <= small*5/4, "they have grown")
	})
}

func TestWindowAndPins(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, "a", "b")
		old := l.put(c, "a", "old")
		l.put(c, "a", "new")
		l.put(c, "b", "new")
		// everywhere expects each replica to answer a read as of old with want.
		everywhere := func(key string, want error) {
			t.Helper()
			for replica := 1; replica <= 3; replica++ {
				_, err := c.Scan(ctx, []client.Span{client.Key([]byte(key))}, client.ScanOptions{At: old, Replica: replica}).Collect()
				l.refused(err, want)
			}
		}
		_, err := c.Pin(ctx, "incident", []client.Span{client.Prefix([]byte("a"))}, old, 20*time.Second)
		l.must(err)
		l.refused(c.Unpin(ctx, "rewind/1"), client.ErrInvalid)
		l.driver.Sleep(5 * time.Second)
		_, err = c.Configure(ctx, client.Settings{Retention: 2 * time.Second})
		l.must(err)
		everywhere("a", nil)
		everywhere("b", client.ErrTooOld)
		problems := l.status(c).Problems
		l.check(len(problems) == 1 && strings.Contains(problems[0].Message, `"incident"`), "status has %v", problems)

		l.driver.Sleep(18 * time.Second)
		everywhere("a", client.ErrTooOld)
		_, err = c.Configure(ctx, client.Settings{Retention: time.Hour})
		l.must(err)
		everywhere("a", client.ErrTooOld)
		l.healthy(c, active(3)...)
	})
}

func TestClockJumpsEraseNothing(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{Retention: time.Hour})
		old := l.put(c, "k", "old")
		// The node that joins has no neighbours yet to tell it that its clock is wrong.
		joiner := l.add(1, machines[0].address)[0]
		joiner.clock.Offset, machines[1].clock.Offset = 48*time.Hour, -48*time.Hour
		l.driver.Sleep(10 * time.Second)
		l.check(l.put(c, "k", "new") < old.Add(time.Minute), "one wrong clock has moved the cluster's")
		var named []uint32
		for _, p := range l.status(c).Problems {
			named = append(named, p.Node)
		}
		slices.Sort(named)
		l.check(slices.Equal(named, []uint32{2, 4}), "status has %v", l.status(c).Problems)

		for _, m := range machines {
			m.clock.Offset = 48 * time.Hour
		}
		l.driver.Sleep(10 * time.Second)
		l.check(l.put(c, "k", "newer") < old.Add(time.Minute), "the clocks have stepped a running cluster")
		l.refused(c.CheckClocks(ctx), client.ErrClocksDisagree)
		_, err := c.StepClock(ctx, time.Hour)
		l.refused(err, client.ErrConflict)
		_, err = c.StepClock(ctx, 48*time.Hour)
		l.must(err)
		l.must(c.CheckClocks(ctx))
		l.check(l.put(c, "k", "newest") > old.Add(47*time.Hour), "the cluster has not followed its operator")
		v, err := c.GetAt(ctx, []byte("k"), old)
		l.check(err == nil && string(v.Value) == "old", "after the jump: %q, %v", v.Value, err)
	})
}

func TestNowCoversEveryWrite(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, writer := l.cluster(5, client.Settings{}, alphabet()...)
		l.isolate(machines[4])
		l.driver.Sleep(3 * time.Second)
		for i, key := range alphabet() {
			written, began := l.put(writer, key, "v"), l.world.Now()
			now, err := l.client(machines[i%4]).Now(ctx)
			l.check(err == nil && now >= written && l.world.Now()-began < 200*time.Millisecond,
				"now is %d (%v) after a write at %d, and took %v", now, err, written, l.world.Now()-began)
		}
		alone := l.client(machines[4])
		for _, m := range machines[:4] {
			l.network.Cut(fmt.Sprint("client", l.clients), m.address)
		}
		_, err := alone.Now(ctx)
		l.refused(err, client.ErrUnavailable)
	})
}

func TestNowAfterEveryNodeRestarts(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		written := l.put(c, "k", "v")
		l.stop(machines...)
		l.start(machines...)
		now, err := l.client(machines...).Now(ctx)
		l.check(err == nil && now >= written, "now is %d (%v) after a write at %d", now, err, written)
	})
}

func TestUsersReachEveryNodeAndItsDisk(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{})
		l.must(c.PutUser(ctx, client.User{Name: "ann"}, client.NewToken()))
		for _, m := range machines {
			l.check(len(m.node.Users()) == 1, "%s has users %v when PutUser returns", m.address, m.node.Users())
		}
		l.driver.Sleep(100 * time.Millisecond)
		l.stop(machines...)
		l.start(machines[0])
		l.check(len(machines[0].node.Users()) == 1, "a node that restarts alone has users %v", machines[0].node.Users())
	})
}

func TestSplitsGetDistinctSmallIDsAndAreListedAtOnce(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		for i, key := range alphabet() {
			if i == 13 {
				l.stop(machines...)
				l.start(machines...)
				l.healthy(c, active(3)...)
			}
			l.must(c.Split(ctx, []byte(key)))
			l.check(len(l.ranges(c)) == i+2, "after splitting at %q: %v", key, l.ranges(c))
		}
		ids := map[uint64]bool{}
		for _, r := range l.ranges(c) {
			l.check(r.ID > pb.MetaRange && r.ID < 200 && !ids[r.ID], "range %+v", r)
			ids[r.ID] = true
		}
	})
}

// Every operation, with nothing in it, gets an answer from a member and from an empty node.
func TestHollowRequestsAreAnswered(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{})
		empty := l.add(1, "nowhere:7100")[0]
		ops := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
		for _, m := range []*machine{machines[0], empty} {
			for i := range 2 * ops.Len() {
				req, op := &pb.Request{Id: 7, TimeoutMs: 1000, Meta: i%2 == 1}, ops.Get(i/2)
				req.ProtoReflect().Mutable(op)
				var answer *pb.Response
				m.node.Handle(req, func(resp *pb.Response) { answer = resp })
				l.within(2*time.Second, func() error {
					if answer.GetId() != 7 {
						return errors.New("no answer to " + op.TextName())
					}
					return nil
				})
			}
		}
		l.put(c, "k", "v")
	})
}
