package sim

import (
	"errors"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/crosscheck"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func init() { reading = append(reading, work{3, "filter and total", (*actor).filterAndTotal}) }

// filterAndTotal makes a plain scan or diff, which goes in the record, and has the nodes filter and total the same.
func (a *actor) filterAndTotal() {
	r := &check.Read{Query: check.Scan, Spans: a.spans(), AsOf: a.timestamp()}
	if other := a.timestamp(); a.world.OneIn(2) {
		r.Query, r.Since, r.AsOf = check.Diff, min(r.AsOf, other)-1, max(r.AsOf, other)
	}
	if a.read(r, 0).Outcome != check.OK {
		return
	}
	plain := crosscheck.Read{Spans: spansOf(r.Spans), From: client.Timestamp(r.Since), At: client.Timestamp(r.At)}
	for _, row := range r.Rows {
		plain.Rows = append(plain.Rows, crosscheck.Row{Key: row.Key, After: row.Version})
	}
	for _, c := range r.Changes {
		plain.Rows = append(plain.Rows, crosscheck.Row(c))
	}
	ctx, cancel := a.context()
	defer cancel()
	var call check.Call
	a.begin(&call)
	err := crosscheck.Check(ctx, a.client, plain, a.world.Rand.IntN(300)-150)
	if errors.Is(err, crosscheck.ErrMismatch) {
		a.fail("wrong answer", "%v: %v", &call, err)
	}
	if a.finish(&call, err); err == nil {
		a.counts["filter and total checked"]++
	}
}
