package result

import (
	"encoding/json"

	"github.com/ebbkv/ebb/client"
)

// Group is one line of an aggregate.
type Group struct {
	Group    json.RawMessage  `json:"group" doc:"The value of the expression to group by, or null without one."`
	Count    uint64           `json:"count"`
	Sum      client.Decimal   `json:"sum,omitzero" doc:"An exact decimal."`
	Min      client.Decimal   `json:"min,omitzero" doc:"An exact decimal. It is left out if the count is 0."`
	Max      client.Decimal   `json:"max,omitzero" doc:"An exact decimal. It is left out if the count is 0."`
	At       client.Timestamp `json:"at" doc:"The time as of which all groups were computed."`
	Unjudged uint64           `json:"unjudged" doc:"How many rows are in no group, because an expression has no result for them. It is the same on every line."`
}

// GroupsOf converts an aggregate's answer.
func GroupsOf(t client.Totals) []Group {
	return Each(t.Groups, func(g client.Group) Group { return Group{g.Name, g.Count, g.Sum, g.Min, g.Max, t.At, t.Unjudged.Count} })
}
