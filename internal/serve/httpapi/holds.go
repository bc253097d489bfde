package httpapi

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/freezes", id: "freezes", summary: "List the freezes"}, (*call).freezes)
	register(change("POST /v1/freezes", "freeze", "Refuse some writes, or make such a freeze last longer"), (*call).freeze)
	register(change("DELETE /v1/freezes", "unfreeze", "Release a freeze"), func(c *call, in *nameParams) (result.Released, error) {
		return result.Released{Released: in.Name}, c.DB.Unfreeze(c.ctx, in.Name)
	})
	register(operation{pattern: "GET /v1/pins", id: "pins", summary: "List the pins"}, (*call).pins)
	register(change("POST /v1/pins", "pin", "Keep history readable from a time onward, or extend such a pin"), (*call).pin)
	register(change("DELETE /v1/pins", "unpin", "Release a pin"), func(c *call, in *nameParams) (result.Released, error) {
		return result.Released{Released: in.Name}, c.DB.Unpin(c.ctx, in.Name)
	})
}

type nameParams struct {
	Name string `json:"name"`
}

// FreezeRequest stops the chosen writes to some spans.
type FreezeRequest struct {
	Name  string       `json:"name"`
	Spans []SpanChoice `json:"spans"`
	Writers
	For Duration `json:"for,omitzero" doc:"How long it lasts. The default is an hour."`
}

func (c *call) freeze(in *FreezeRequest) (result.Freeze, error) {
	spans, err := convertAll("spans", in.Spans, (*SpanChoice).span)
	if err != nil {
		return result.Freeze{}, err
	}
	f, err := c.DB.Freeze(c.ctx, in.Name, spans, in.filter(), cmp.Or(time.Duration(in.For), time.Hour))
	return result.FreezeOf(f), err
}

func (c *call) freezes(*struct{}) (*Page[result.Freeze], error) {
	freezes, err := c.DB.Freezes(c.ctx)
	return whole(freezes, result.FreezeOf), err
}

// PinRequest keeps the history of some spans.
type PinRequest struct {
	Name  string       `json:"name"`
	Spans []SpanChoice `json:"spans"`
	At    Time         `json:"at,omitzero" doc:"The earliest time to keep. The default is the earliest that can be read."`
	For   Duration     `json:"for,omitzero" doc:"How long it lasts. The default is a week."`
}

func (c *call) pin(in *PinRequest) (result.Pin, error) {
	spans, err := convertAll("spans", in.Spans, (*SpanChoice).span)
	if err != nil {
		return result.Pin{}, err
	}
	at, err := c.instant("at", in.At)
	if err != nil {
		return result.Pin{}, err
	}
	pin, err := c.DB.Pin(c.ctx, in.Name, spans, at, cmp.Or(time.Duration(in.For), 7*24*time.Hour))
	return result.PinOf(pin), err
}

func (c *call) pins(*struct{}) (*Page[result.Pin], error) {
	policy, err := c.DB.Policy(c.ctx)
	if policy.Stale {
		err = problemf(codeUnavailable, "the cluster's records cannot be reached, so the list of pins may be out of date")
	}
	return whole(policy.Pins, result.PinOf), err
}
