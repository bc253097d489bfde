package httpapi

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/erasures", id: "erasures", summary: "List the erasures"}, func(c *call, _ *struct{}) (*Page[result.Erasure], error) {
		erasures, err := c.DB.Erasures(c.ctx)
		return whole(erasures, result.ErasureOf), err
	})
	register(change("POST /v1/erasures", "erase", "Erase some keys and all their history, for good"), (*call).erase)
}

// EraseRequest erases some spans. Nothing can undo that, and they can never be written again.
type EraseRequest struct {
	Spans  []SpanChoice `json:"spans"`
	Reason string       `json:"reason" doc:"It stays on record, so give a ticket's number and no personal data."`
}

func (c *call) erase(in *EraseRequest) (result.Erasure, error) {
	spans, err := convertAll("spans", in.Spans, (*SpanChoice).span)
	if err != nil {
		return result.Erasure{}, err
	}
	e, err := c.DB.Erase(c.ctx, spans, in.Reason)
	return result.ErasureOf(e), err
}

// readsSpans reports whether an operation's answer may leave out erased keys. Those that read pages have no timeout.
func (op *operation) readsSpans() bool { return op.plans || op.timeout == 0 && !op.lines }

// withErased runs such an operation, and adds the member "erased" to its answer if it has crossed any.
func withErased[In, Out any](c *call, in *In, run func(*call, *In) (Out, error)) (any, error) {
	if !c.op.readsSpans() {
		return run(c, in)
	}
	var erased func() []client.Span
	c.ctx, erased = client.WatchErased(c.ctx)
	out, err := run(c, in)
	if err != nil || len(erased()) == 0 {
		return out, err
	}
	object, err := json.Marshal(out)
	if err != nil {
		return nil, err
	}
	return jsontext.Value(append(result.AppendErased(object[:len(object)-len("}")], erased()), '}')), nil
}
