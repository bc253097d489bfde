package replica

import (
	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// pace makes a read spend from the budget, if it turns out to be long. It may run off the loop.
// The read stops pausing once it has used half of its time, so the budget never makes it fail.
func (q *Request) pace(b *budget.Budget, lane Lane, reader *mvcc.Reader) *budget.Work {
	if lane == Gets || q.Meta || b == nil {
		return nil
	}
	class := budget.Scan
	if lane == Plans {
		class = budget.Repair
	} else if page := q.GetPage(); rows.Evaluates(page) || page.GetWritesIn() != nil {
		class = budget.Query
	}
	work := b.BeginRead(class, q.arrived+(q.Deadline-q.arrived)/2)
	reader.Pace(work.Step)
	return work
}

// Pace makes Run spend from the budget as it goes.
func (c *MaintenanceStep) Pace(work *budget.Work) { c.reader.Pace(work.Step) }
