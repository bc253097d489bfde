package result

import (
	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
)

// Erasure is the record of some keys that have been erased with all their history.
type Erasure struct {
	ID          uint64           `json:"id"`
	State       string           `json:"state" enum:"hiding,hidden,purged"`
	Spans       []Span           `json:"spans"`
	Partial     bool             `json:"partial" doc:"It also covers keys that the caller may not see."`
	Reason      string           `json:"reason"`
	User        string           `json:"user"`
	RequestedAt client.Timestamp `json:"requested_at"`
	HiddenAt    client.Timestamp `json:"hidden_at,omitzero" doc:"From then on, no read, rewind, feed or restore gives the data."`
	PurgedAt    client.Timestamp `json:"purged_at,omitzero" doc:"From then on, its values are in no file of any node."`
	WaitingFor  string           `json:"waiting_for,omitzero" doc:"What keeps it from the next state."`
}

// ErasureOf converts an erasure.
func ErasureOf(e client.Erasure) Erasure {
	return Erasure{e.ID, e.State.String(), Each(e.Spans, SpanOf), e.Partial, e.Reason, e.User, e.RequestedAt, e.HiddenAt, e.PurgedAt, e.WaitingFor}
}

// AppendErased appends the member "erased" to an object that has others, unless there are no such spans.
func AppendErased(dst []byte, erased []client.Span) []byte {
	if len(erased) == 0 {
		return dst
	}
	spans, _ := json.Marshal(Each(erased, SpanOf)) // a key that is not text is encoded
	return append(append(dst, `,"erased":`...), spans...)
}
