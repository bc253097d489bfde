package replica

import "github.com/ebbkv/ebb/internal/base/budget"

// Pace makes Run spend from the budget as it goes.
func (c *MaintenanceStep) Pace(work *budget.Work) { c.reader.Pace(work.Step) }
