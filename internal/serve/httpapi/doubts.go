package httpapi

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	const what = "the good transactions whose conditions would now fail"
	register(operation{pattern: "GET /v1/rewinds/{id}/failed_conditions", id: "rewindFailedConditions", summary: "Of a rewind, list " + what},
		func(c *call, in *RewindID) (*Doubts, error) { return doubtsOf(c.DB.RewindDoubts(c.ctx, in.ID)) })
	register(operation{pattern: "POST /v1/previews/failed_conditions", id: "previewFailedConditions", summary: "Of a preview, list " + what},
		func(c *call, in *DoubtsRequest) (*Doubts, error) {
			if in.AsOf <= 0 || in.Plan.To.moves() || in.Plan.Until.moves() {
				return nil, errNotPreviewed
			}
			plan, err := c.plan(&in.Plan)
			if err != nil {
				return nil, err
			}
			return doubtsOf(c.DB.PlanDoubts(c.ctx, plan, in.AsOf))
		})
}

// DoubtsRequest names a preview.
type DoubtsRequest struct {
	Plan RewindPlan       `json:"plan" doc:"The plan in the preview's answer."`
	AsOf client.Timestamp `json:"as_of" doc:"The as_of in the preview's answer."`
}

// Doubts are the good transactions that stay, though their conditions would not have held without what a rewind takes back.
type Doubts struct {
	Items  []result.Encoded[result.Transaction] `json:"items"`
	More   bool                                 `json:"more" doc:"The search ended at 100,000."`
	Unseen []string                             `json:"unseen" doc:"What the search could not see, in sentences."`
}

func doubtsOf(d client.Doubts, err error) (*Doubts, error) {
	items := result.Each(d.Transactions, func(t client.Transaction) result.Encoded[result.Transaction] { return result.AppendTransaction(nil, t) })
	return &Doubts{items, d.More, d.Unseen()}, err
}
