package httpapi

import (
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/checks", id: "checks", summary: "List the checks, and who has broken them", timeout: client.DefaultTimeout},
		func(c *call, _ *struct{}) (*Page[result.Check], error) {
			checks, err := client.ChecksOf(c.DB).List(c.ctx)
			return whole(checks, result.CheckOf), err
		})
	register(change("POST /v1/checks", "addCheck", "Have the cluster watch that something holds"), addCheck)
	register(change("POST /v1/checks/clear", "clearCheck", "Forget a check's breaks"), func(c *call, in *ClearCheckRequest) (result.ChangedCheck, error) {
		if in.Until != 0 {
			return result.ChangedCheck{Name: in.Name}, client.ChecksOf(c.DB).ClearUntil(c.ctx, in.Name, in.Until)
		}
		return result.ChangedCheck{Name: in.Name}, client.ChecksOf(c.DB).Clear(c.ctx, in.Name)
	})
	register(change("DELETE /v1/checks", "removeCheck", "End a check"), func(c *call, in *nameParams) (result.ChangedCheck, error) {
		return result.ChangedCheck{Name: in.Name}, client.ChecksOf(c.DB).Remove(c.ctx, in.Name)
	})
	register(operation{pattern: "GET /v1/breaks", id: "breaks", summary: "List a check's breaks, oldest first"}, listBreaks)
}

// CheckRequest declares a check. It has spans and require, or else terms.
type CheckRequest struct {
	Name           string       `json:"name"`
	Spans          []SpanChoice `json:"spans,omitzero"`
	Require        string       `json:"require,omitzero" doc:"An expression over key and value that every row in the spans must pass."`
	Terms          []TermChoice `json:"terms,omitzero" doc:"In each group, their amounts must add up to zero."`
	FreezeAfter    uint64       `json:"freeze_after,omitzero" doc:"Freeze a tag in the check's keys after so many breaks."`
	FreezeFor      Duration     `json:"freeze_for,omitzero" doc:"How long such a freeze lasts. The default is an hour."`
	FreezeUntagged bool         `json:"freeze_untagged,omitzero" doc:"Freeze the writes without a tag too, which good writers may share."`
	AcceptExisting bool         `json:"accept_existing,omitzero" doc:"Freeze even if the data breaks the check already."`
}

// TermChoice gives each row under a prefix an amount and a group. Both are expressions over key and value.
type TermChoice struct {
	Prefix Bytes  `json:"prefix"`
	Amount string `json:"amount"`
	Group  string `json:"group,omitzero"`
}

// ClearCheckRequest names a check.
type ClearCheckRequest struct {
	Name  string           `json:"name"`
	Until client.Timestamp `json:"until,omitzero" doc:"The check's checked, as you saw it. If it has found a later break, nothing is cleared."`
}

func addCheck(c *call, in *CheckRequest) (result.Check, error) {
	spans, err := convertAll("spans", in.Spans, (*SpanChoice).span)
	if err != nil {
		return result.Check{}, err
	}
	terms := result.Each(in.Terms, func(t TermChoice) client.CheckTerm {
		return client.CheckTerm{Prefix: t.Prefix, Amount: t.Amount, Group: t.Group}
	})
	check, err := client.ChecksOf(c.DB).Add(c.ctx, client.CheckSettings{
		Name: in.Name, Spans: spans, Require: in.Require, Terms: terms,
		FreezeAfter: in.FreezeAfter, FreezeFor: time.Duration(in.FreezeFor), FreezeUntagged: in.FreezeUntagged, AcceptExisting: in.AcceptExisting,
	})
	return result.CheckOf(check), err
}

type breakParams struct {
	Name     string `json:"name" doc:"The check's."`
	Tag      string `json:"tag,omitzero" doc:"Only this tag's breaks."`
	Untagged bool   `json:"untagged,omitzero" doc:"Only those without a tag."`
	Since    Time   `json:"since,omitzero" doc:"Only those after this time."`
	Until    Time   `json:"until,omitzero" doc:"Only those up to this time."`
	Paging
}

func listBreaks(c *call, in *breakParams) (*Page[result.Break], error) {
	checks := client.ChecksOf(c.DB)
	p, err := c.pager(in)
	if err == nil {
		err = p.fix(&p.From, "since", in.Since)
	}
	if err == nil {
		err = p.fix(&p.At, "until", in.Until)
	}
	if err == nil && !p.resumed {
		var check client.Check
		if check, err = checks.Get(c.ctx, in.Name); p.At <= 0 || p.At > check.Checked {
			p.At = check.Checked
		}
	}
	if err != nil {
		return nil, err
	}
	breaks := checks.Breaks(p.ctx, in.Name, client.BreakOptions{Tag: in.Tag, Untagged: in.Untagged, From: p.From, Until: p.At, After: p.Key, Limit: p.wanted()})
	return fill[result.Break](p, breaks, func(dst []byte, b client.Break) []byte {
		p.Key = b.Cursor()
		return appendAs(result.BreakOf)(dst, b)
	}, func(client.Break) {})
}
