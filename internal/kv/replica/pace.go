package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// shortestPage is how long a page goes on even if it is late, so that one that has waited in a queue still gets somewhere.
const shortestPage = 100 * time.Millisecond

// pace makes a read spend from the budget, if it turns out to be long. It may run off the loop.
// The read stops pausing once it has used half of its time, so the budget never makes it fail. A page that a slow disk
// has held up until then ends early, or its answer would come too late and all of its reading would be done again.
func (q *Request) pace(b *budget.Budget, lane Lane, reader *mvcc.Reader) *budget.Work {
	if lane == Gets || q.Meta || b == nil {
		return nil
	}
	class := budget.Scan
	if lane == Plans {
		class = budget.Repair
	} else if page := q.GetPage(); rows.Evaluates(page) || page.GetWritesIn() != nil {
		class = budget.Query
	} else if page.GetVersions().GetUnchanged() {
		class = budget.Backup
	}
	half := q.Arrived + (q.Deadline-q.Arrived)/2
	work, end := b.BeginRead(class, half), max(half, b.Runtime.Mono())+shortestPage
	reader.Pace(work.Step)
	reader.EndWhen(func() bool { return b.Runtime.Mono() > end })
	return work
}

// Pace makes Run spend from the budget as it goes.
func (c *MaintenanceStep) Pace(work *budget.Work) { c.reader.Pace(work.Step) }
