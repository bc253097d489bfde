package httpapi

import (
	"reflect"

	"github.com/ebbkv/ebb/client"
)

// AfterRewindParams have a read show what a preview's rewind would leave.
type AfterRewindParams struct {
	AfterRewind *string `json:"after_rewind,omitzero" doc:"The id of a preview. The data is shown as its rewind would leave it, as of the preview's time."`
}

// view returns the view that a request names, or nil. at is the time that the request gives, if any.
func (c *call) view(in AfterRewindParams, at Time) (*client.View, error) {
	if in.AfterRewind == nil {
		return nil, nil
	} else if at != "" {
		return nil, invalid("after_rewind reads as of its preview, and takes no other time")
	}
	return c.DB.View(c.ctx, *in.AfterRewind)
}

// SavedPlan names a preview, in place of a plan.
type SavedPlan struct {
	Apply      *string `json:"apply,omitzero" doc:"The id of a preview, whose plan this is. It goes only with max_changed and reason."`
	MaxChanged *uint64 `json:"max_changed,omitzero" doc:"Refuse the rewind if more transactions than this would be treated otherwise than in that preview."`
}

func (c *call) savedPlan(in *RewindPlan) (client.RewindPlan, error) {
	if in.Apply == nil || !reflect.DeepEqual(*in, RewindPlan{SavedPlan: in.SavedPlan, Reason: in.Reason}) {
		return client.RewindPlan{}, invalid("apply goes only with max_changed and reason, and max_changed only with apply")
	}
	saved, err := c.DB.SavedPreview(c.ctx, *in.Apply)
	if err != nil {
		return client.RewindPlan{}, err
	}
	if saved.Plan.Audit.MaxChanged = in.MaxChanged; in.Reason != "" {
		saved.Plan.Reason = in.Reason
	}
	return saved.Plan, nil
}
