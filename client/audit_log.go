package client

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// AuditEntry is one change to the cluster, or a minute's count of one user's reads of the past or refusals.
type AuditEntry struct {
	// ID is unique, and ids sort by time.
	ID string
	At Timestamp
	// User is empty without logins, and for a login that was refused.
	User string
	// Address is the caller's IP address, and Via is "native", "http", "console" or "etcd".
	// Both are empty for what the cluster did by itself, such as committing a rewind.
	Address, Via string
	Action       string
	// Details are for people, and their wording may change.
	Details string
	Reason  string
	// OutcomeUnknown says that the change was begun, and may or may not have been made.
	OutcomeUnknown bool
	// Count is about how many requests there were. It is 0 for a change.
	Count uint64
}

// AuditOptions chooses entries of the audit log. A zero field chooses all.
type AuditOptions struct {
	Since, Until Timestamp
	User         string
	// Action is a whole action, such as "pin add", or its first word.
	Action string
	// ChangesOnly leaves out reads and refusals.
	ChangesOnly bool
	// Before is the ID of the last entry that an earlier listing gave.
	Before string
}

// AuditLog lists the audit log, newest first. It needs [CanAudit] over every key.
func (c *Client) AuditLog(ctx context.Context, opts AuditOptions) iter.Seq2[AuditEntry, error] {
	return func(yield func(AuditEntry, error) bool) {
		for before := opts.Before; ; {
			resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_ListAudit{ListAudit: &pb.ListAudit{
				Since: int64(opts.Since), Until: int64(opts.Until), User: opts.User, Action: opts.Action, ChangesOnly: opts.ChangesOnly, Before: before,
			}}})
			if err != nil {
				yield(AuditEntry{}, err)
				return
			}
			for _, e := range resp.GetAuditEntries().GetEntries() {
				if !yield(AuditEntry{e.Id, Timestamp(e.At), e.User, e.Source.GetAddress(), e.Source.GetVia(), e.Action, e.Details, e.Reason, e.OutcomeUnknown, e.Count}, nil) {
					return
				}
			}
			if before = resp.GetAuditEntries().GetResume(); before == "" {
				return
			}
		}
	}
}

// WithReason returns a context whose changes are given a reason in the audit log, such as a ticket's number.
// A rewind's or an erasure's own reason comes first.
func WithReason(ctx context.Context, reason string) context.Context {
	if reason == "" {
		return ctx
	}
	return route.WithReason(ctx, reason)
}
