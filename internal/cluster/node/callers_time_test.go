package node_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// holdingUp is a client's network, which keeps its changes back while hold is set.
type holdingUp struct {
	route.Network
	hold bool
	held []func()
	// instead, if set, is sent in place of each request.
	instead *pb.Request
}

func (h *holdingUp) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if req = cmp.Or(h.instead, req); !h.hold || req.Serial == 0 {
		h.Network.Send(address, req, done)
		return
	}
	h.held = append(h.held, func() { h.Network.Send(address, req, func(*pb.Response) {}) })
}

// misledRouter returns a client's router, which knows the way to a key. It then hears the clock of a machine that is cut off and ahead.
func (l *lab) misledRouter(m *machine, lead time.Duration) (*route.Router, *holdingUp) {
	network := &holdingUp{Network: l.network.Attach("misled client", l.driver)}
	r := route.New(route.Config{Runtime: l.driver, Network: network, Seeds: addresses(l.machines), Timeout: 10 * time.Second})
	l.isolate(m)
	l.driver.Sleep(5 * time.Second)
	l.must(putInvoice(ctx, r, "good"))
	later := &pb.ReadClock{Physical: l.driver.Wall().Add(lead).UnixMicro()}
	_, err := r.Address(ctx, m.address, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: later}})
	l.must(err)
	return r, network
}

func putInvoice(ctx context.Context, r *route.Router, value string) error {
	_, err := r.Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: []byte("invoice"), Value: []byte(value)}}})
	return err
}

func TestClockOfACutOffNodeFailsNoCallElsewhere(t *testing.T) {
	calls := map[string]func(*route.Router) error{
		"put": func(r *route.Router) error { return putInvoice(ctx, r, "new") },
		"get": func(r *route.Router) error {
			_, err := r.Do(ctx, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte("invoice")}}}})
			return err
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, _ := l.cluster(3, client.Settings{})
				r, _ := l.misledRouter(machines[0], time.Hour)
				began := l.world.Now()
				l.must(call(r))
				l.check(l.world.Now()-began < 100*time.Millisecond, "the call took %v", l.world.Now()-began)
			})
		})
	}
}

func TestClockOfACutOffNodeDoesNotLengthenAWritesLife(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{})
		r, network := l.misledRouter(machines[0], 20*time.Second)
		network.hold = true
		brief, cancel := l.driver.WithTimeout(ctx, time.Second)
		defer cancel()
		err := putInvoice(brief, r, "late")
		l.check(pb.Is(err, pb.Code_UNKNOWN_OUTCOME), "the write ended with %v", err)
		l.driver.Sleep(20 * time.Second)
		for _, deliver := range network.held {
			deliver()
		}
		l.driver.Sleep(time.Second)
		l.expect(l.client(machines[1:]...), "invoice", "good")
	})
}

// An answer that has a clock and no date passes for one of release 0.4.0, whose clock a client must take for the date.
func TestNoAnswerOfACutOffNodeDatesAClientAhead(t *testing.T) {
	requests := map[string]func(cluster uint64) *pb.Request{
		"a relay's refusal": func(cluster uint64) *pb.Request {
			return &pb.Request{Relay: true, Node: 2, Cluster: cluster, Serial: 1, Clock: 1, Op: &pb.Request_Configure{Configure: &pb.Configure{}}}
		},
		"a list of backups": func(uint64) *pb.Request {
			return &pb.Request{TimeoutMs: 1000, Op: &pb.Request_InspectBackup{InspectBackup: &pb.InspectBackup{Url: "file:///backups"}}}
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, _ := l.cluster(3, client.Settings{})
				r, network := l.misledRouter(machines[0], time.Hour)
				network.instead = request(r.Directory().Cluster())
				_, err := r.Address(ctx, machines[0].address, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: &pb.ReadClock{}}})
				l.check(err == nil || pb.Is(err, pb.Code_STALE), "the node answers %v", err)
				l.check(r.Date() <= l.driver.Wall().UnixMicro(), "the client dates its writes by a time that has not come")
			})
		})
	}
}

// This is the time that HTTP callers are told, and by which etcd's writes are dated.
func TestNodesDateIsRecentAndNeverAheadOfTheQuorum(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{})
		l.misledRouter(machines[0], 20*time.Second)
		l.driver.Sleep(5 * time.Second)
		now := l.driver.Wall().UnixMicro()
		l.check(machines[0].node.Router().Date() < now, "the node that is cut off tells a time that has not come")
		lag := time.Duration(now-machines[1].node.Router().Date()) * time.Microsecond
		l.check(lag < time.Second, "an idle node tells a time that is %v old", lag)
	})
}
