package node_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const oneName = "ebb.test:7100"

// namedNetwork dials a name as the system does: only its first address is reached.
type namedNetwork struct {
	route.Network
	names map[string][2][]string
}

func (l *lab) withNames(network route.Network) route.Network {
	if l.hosts == nil {
		return network
	}
	return namedNetwork{network, l.hosts}
}

func (n namedNetwork) Resolve(_ context.Context, address string) [2][]string {
	if families, named := n.names[address]; named {
		return families
	}
	return [2][]string{{address}}
}

func (namedNetwork) HangUp(string) {}

func (n namedNetwork) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if listed := n.names[address][0]; len(listed) > 0 {
		address = listed[0]
	}
	n.Network.Send(address, req, done)
}

// behindOneName starts three empty machines whose --join is a name. It lists them only once they run, and also has IPv6 addresses at which nothing listens.
func (l *lab) behindOneName() []*machine {
	l.hosts = map[string][2][]string{oneName: {}}
	machines := l.add(3)
	l.stop(machines...)
	unused := []string{"[::a]:7100", "[::b]:7100", "[::c]:7100"}
	for i, m := range machines {
		m.join, m.unused = []string{oneName}, unused[i:i+1]
	}
	l.start(machines...)
	l.driver.Sleep(15 * time.Second)
	l.hosts[oneName] = [2][]string{addresses(machines), unused}
	return machines
}

func (l *lab) clientOfTheName() *client.Client { return l.client(&machine{address: oneName}) }

func TestOneNameStandsForAllItsNodes(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.behindOneName(), l.clientOfTheName()
		l.must(c.Init(ctx, client.InitOptions{}))
		l.check(len(l.ranges(c)[0].Voters) == 3, "the cluster starts with the range %v", l.ranges(c)[0])
		l.put(c, "k", "v")

		first := machines[0]
		l.stop(first)
		l.expect(l.clientOfTheName(), "k", "v")

		// With a new disk, the first node alone would take the command for the start of a new cluster.
		heal := l.isolate(first)
		first.disk = vfs.NewMem()
		l.start(first)
		l.expect(l.clientOfTheName(), "k", "v")
		err := l.clientOfTheName().Init(ctx, client.InitOptions{})
		l.refused(err, client.ErrUnavailable)
		l.check(strings.Contains(err.Error(), machines[1].address), "the refusal is %v", err)
		heal()
		l.refused(l.clientOfTheName().Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.asSoonAs(func() bool { return first.node.Router() != nil })
		l.expect(l.client(first), "k", "v")
	})
}

func TestNodesAndClientsFollowANameToNewAddresses(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.behindOneName(), l.clientOfTheName()
		l.must(c.Init(ctx, client.InitOptions{}))
		l.put(c, "k", "v")
		l.stop(machines...)
		for _, m := range machines {
			m.address = "new-" + m.address
		}
		l.hosts[oneName] = [2][]string{slices.Insert(addresses(machines), 0, "dead:7100")}
		l.start(machines...)
		l.healthy(c, active(3)...)
		l.expect(c, "k", "v")
	})
}

func TestInitStartsNoSecondClusterOnTheFewNodesThatANameLists(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.behindOneName()
		l.must(l.clientOfTheName().Init(ctx, client.InitOptions{}))
		l.stop(machines...)
		for i, m := range machines[:2] {
			m.disk, l.hosts[oneName] = vfs.NewMem(), [2][]string{addresses(machines[:i+1])}
			for _, m.join = range [][]string{{oneName}, nil} { // then only the client has the name
				l.stop(m)
				l.start(m)
				l.refused(l.clientOfTheName().Init(ctx, client.InitOptions{}), client.ErrInvalid)
			}
		}
		l.must(l.clientOfTheName().Init(ctx, client.InitOptions{Nodes: new(uint32(2))}))
	})
}

// The node's disk, flags and messages are those of the first node of a new cluster.
func TestInitStartsASecondClusterOnANodeThatIsToldOfNoOther(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{})
		l.stop(machines...)
		machines[0].disk, machines[0].join = vfs.NewMem(), nil
		l.start(machines[0])
		var verdict error
		if l.client(machines[0]).Init(ctx, client.InitOptions{}) == nil {
			verdict = errors.New("there is a second cluster")
		}
		knownbug.Shows(l.t, "second cluster", verdict)
	})
}

func TestInitWaitsForNodesOfTheOtherAddressFamily(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.behindOneName()
		l.must(l.clientOfTheName().Init(ctx, client.InitOptions{}))
		l.stop(machines...)
		l.hosts[oneName] = [2][]string{addresses(machines[:1]), addresses(machines[1:])}
		machines[0].disk = vfs.NewMem()
		l.start(machines[0])
		l.refused(l.clientOfTheName().Init(ctx, client.InitOptions{}), client.ErrUnavailable)
		l.check(machines[0].node.Router() == nil, "the new disk has a second cluster")
	})
}

// However the name divides its addresses between the families, one that no running node owns may be a node that is off.
func TestInitWaitsForAsManyNodesInTheOtherFamilyAsHaveAnswered(t *testing.T) {
	t.Parallel()
	for _, each := range []int{1, 2} {
		t.Run(strconv.Itoa(each), func(t *testing.T) {
			inLab(t, func(l *lab) {
				l.hosts = map[string][2][]string{oneName: {}}
				machines := l.add(2 * each)
				l.stop(machines...)
				for _, m := range machines {
					m.join = []string{oneName}
				}
				l.hosts[oneName] = [2][]string{addresses(machines[:each]), addresses(machines[each:])}
				l.start(machines[:each]...)
				err := l.clientOfTheName().Init(ctx, client.InitOptions{})
				l.refused(err, client.ErrUnavailable)
				l.check(strings.Contains(err.Error(), machines[each].address), "the refusal is %v", err)
				l.start(machines[each:]...)
				l.must(l.clientOfTheName().Init(ctx, client.InitOptions{Nodes: new(uint32(2 * each))}))
			})
		})
	}
}

func TestInitRefusesCopiesOfOneFolder(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(4)
		l.stop(machines[2])
		machines[2].disk = l.copyDisk(machines[1])
		l.start(machines[2])
		l.refused(l.client(machines...).Init(ctx, client.InitOptions{}), client.ErrInvalid)
	})
}
