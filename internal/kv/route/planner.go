package route

import "github.com/ebbkv/ebb/internal/base/pb"

// Only the node that has made a preview has its plan, and any other would make that again. A new client picks another favourite
// at its first lookups, which a preview makes as it runs. So the next questions, and the rewind, go to that node until it fails.

// planner returns the node that the call should try before the favourite, or nil.
func (c *call) planner() *target {
	if c.req.GetPreviewRewind() == nil && c.req.GetStartRewind() == nil {
		return nil
	}
	return c.r.planner.Load()
}

// notePlanner follows each try of Any.
func (c *call) notePlanner(to target, resp *pb.Response) {
	failed := resp.Error != nil || resp.GetPreview().GetSetback() != nil
	if known := c.r.planner.Load(); !failed && c.req.GetPreviewRewind() != nil {
		c.r.planner.Store(&to)
	} else if known != nil && *known == to && (failed || c.req.GetStartRewind() != nil && resp.GetJob() != nil) {
		c.r.planner.CompareAndSwap(known, nil)
	}
}
