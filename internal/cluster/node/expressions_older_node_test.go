package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// edited changes each request on its way.
type edited struct {
	route.Network
	edit func(*pb.Request)
}

func (e edited) Send(address string, req *pb.Request, done func(*pb.Response)) {
	req = req.CloneVT()
	e.edit(req)
	e.Network.Send(address, req, done)
}

func (l *lab) editedClient(machines []*machine, edit func(*pb.Request)) *client.Client {
	network := edited{l.network.Attach("edited client", l.driver), edit}
	return client.Over(l.driver, network, client.Options{Endpoints: addresses(machines), Timeout: 10 * time.Second})
}

// An older node sends a range the pages of any fix. Here the network changes those that a preview's view sends.
func TestRangeRefusesAGatedFixThatAnOlderNodeAccepted(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.clusterHeldAt(pb.Version6)
		l.put(c, "invoice/1", `{"net":"12.50"}`)
		c = l.editedClient(machines, func(req *pb.Request) {
			if set := req.GetPage().GetRows().GetAfterRewind().GetFix().GetSet(); set != nil {
				set.Assignments = []string{`net=string(decimal(value.net) + 0.5)`}
			}
		})
		preview, err := c.Fixes().Preview(ctx, client.FixPlan{Spans: everything, NoCounters: true, Set: &client.Set{Assignments: []string{`paid=true`}}})
		l.must(err)
		view, err := preview.View(ctx)
		l.must(err)
		got, err := view.Get(ctx, []byte("invoice/1"))
		l.check(errors.Is(err, client.ErrInvalid) && strings.Contains(fmt.Sprint(err), "finish the upgrade"), "the range gave %v, %v", got, err)
	})
}

func TestClientAndNodeEachHoldBackAGatedCheck(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.clusterHeldAt(pb.Version6)
		const gated = `int(timestamp(value.due)) > 0`
		sent := false
		c := l.editedClient(machines, func(req *pb.Request) {
			if req.GetAddCheck() != nil {
				sent, req.GetAddCheck().Check.Rule.Require = true, gated
			}
		})
		// The second passes the client, and the network then makes it the first.
		for _, rule := range []string{gated, `has(value.due)`} {
			_, err := client.ChecksOf(c).Add(ctx, client.CheckSettings{Name: "due", Spans: everything, Require: rule})
			l.check(errors.Is(err, client.ErrUnavailable) && sent == (rule != gated), "%s gave %v, and sent is %t", rule, err, sent)
		}
	})
}
