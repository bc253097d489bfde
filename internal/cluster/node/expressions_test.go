package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestExpressionsThatAnOlderNodeWouldMisjudgeWaitForIt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.clusterHeldAt(pb.Version6)
		at, err := c.Put(ctx, []byte("invoice/1"), []byte(`{"due":"2027-03-31","net":"12.50"}`))
		l.must(err)
		invoices := []client.Span{client.Prefix([]byte("invoice/"))}
		try := func(what string) (err error) {
			if strings.Contains(what, "=") {
				_, err = c.Fixes().Run(ctx, client.FixPlan{Spans: invoices, NoCounters: true, Set: &client.Set{Assignments: []string{what}, Old: at}})
			} else {
				_, err = client.ChecksOf(c).Add(ctx, client.CheckSettings{Name: fmt.Sprint("c", len(what)), Spans: invoices, Require: what})
			}
			return err
		}
		gated := []string{`int(timestamp(value.due)) > 0`, `net=string(decimal(value.net) * 2)`, `value=old`}
		for _, what := range gated {
			err := try(what)
			l.check(errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), "cluster version 7"), "beside an older node, %s gave %v", what, err)
		}
		l.must(errors.Join(try(`has(value.due)`), try(`paid=true`)))

		l.upgrade(machines[2], nil)
		l.atVersion(c, uint32(pb.GateNewest))
		for _, what := range gated {
			l.must(try(what))
		}
		l.expect(c, "invoice/1", `{"due":"2027-03-31","net":"12.50"}`)
		for _, what := range []string{`value.due < 2027-11-30`, `due=2027-11-30`} {
			err := try(what)
			l.check(errors.Is(err, client.ErrInvalid), "%s gave %v", what, err)
		}
	})
}
