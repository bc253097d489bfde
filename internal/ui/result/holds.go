package result

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Freeze refuses some writes.
type Freeze struct {
	Name    string           `json:"name"`
	State   string           `json:"state" enum:"adding,frozen,releasing"`
	At      client.Timestamp `json:"at" doc:"No chosen write commits after this time."`
	Expires client.Timestamp `json:"expires"`
	Owner   string           `json:"owner"`
	Spans   []Span           `json:"spans"`
	Partial bool             `json:"partial" doc:"It also covers keys that the caller may not see."`
	Filter
}

// FreezeOf converts a freeze.
func FreezeOf(f client.Freeze) Freeze {
	return Freeze{f.Name, view.FreezeState(f), f.At, f.Expires, f.Owner, Each(f.Spans, SpanOf), f.Partial, FilterOf(f.Filter)}
}

// Pin keeps history readable.
type Pin struct {
	Name    string           `json:"name"`
	At      client.Timestamp `json:"at" doc:"The earliest time that it keeps."`
	Expires client.Timestamp `json:"expires" doc:"It is 0 for a pin that lasts until it is released."`
	Owner   string           `json:"owner"`
	Spans   []Span           `json:"spans"`
	Partial bool             `json:"partial" doc:"It also covers keys that the caller may not see."`
}

// PinOf converts a pin.
func PinOf(p client.Pin) Pin {
	return Pin{p.Name, p.At, p.Expires, p.Owner, Each(p.Spans, SpanOf), p.Partial}
}

// Released names a pin or a freeze that has been released.
type Released struct {
	Released string `json:"released"`
}
