package httpapi

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

const reasonHeader = "Ebb-Reason"

func init() {
	register(operation{pattern: "GET /v1/audit", id: "auditLog", summary: "List the audit log, newest first", timeout: client.DefaultTimeout}, (*call).auditLog)
}

type auditParams struct {
	Since       Time   `json:"since,omitzero" doc:"The earliest time of interest, as in since=-7d."`
	Until       Time   `json:"until,omitzero" doc:"The latest time of interest."`
	User        string `json:"user,omitzero"`
	Action      string `json:"action,omitzero" doc:"A whole action, or its first word."`
	ChangesOnly bool   `json:"changes_only,omitzero" doc:"Leave out reads and refusals."`
	Paging
}

func (c *call) auditLog(in *auditParams) (*Page[result.AuditEntry], error) {
	p, err := c.pager(in)
	if err == nil && !p.resumed && in.Since != "" {
		p.From, err = p.fixedInstant("since", in.Since)
	}
	if err == nil && !p.resumed && in.Until != "" {
		p.At, err = p.fixedInstant("until", in.Until)
	}
	if err != nil {
		return nil, err
	}
	entries := c.DB.AuditLog(c.ctx, client.AuditOptions{Since: p.From, Until: p.At, User: in.User, Action: in.Action, ChangesOnly: in.ChangesOnly, Before: string(p.Key)})
	return fill[result.AuditEntry](p, entries, func(dst []byte, e client.AuditEntry) []byte {
		p.Key = []byte(e.ID)
		return appendAs(result.AuditEntryOf)(dst, e)
	}, func(client.AuditEntry) {})
}
