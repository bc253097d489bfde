package result

import (
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Check is something that must hold, and what has broken it since it was last cleared.
type Check struct {
	Name           string           `json:"name"`
	State          string           `json:"state" enum:"broken,suspended,behind,starting,watching"`
	Problems       []string         `json:"problems" doc:"What keeps it from doing all that it was asked to."`
	Spans          []Span           `json:"spans"`
	Require        string           `json:"require,omitzero"`
	Terms          []CheckTerm      `json:"terms,omitzero"`
	FreezeAfter    uint64           `json:"freeze_after"`
	FreezeFor      string           `json:"freeze_for,omitzero"`
	FreezeUntagged bool             `json:"freeze_untagged"`
	AcceptExisting bool             `json:"accept_existing"`
	Owner          string           `json:"owner"`
	Added          client.Timestamp `json:"added"`
	Checked        client.Timestamp `json:"checked" doc:"It has judged the changes up to this time."`
	Surveyed       client.Timestamp `json:"surveyed" doc:"The time as of which it has judged the existing rows, or 0 until it has."`
	Existing       uint64           `json:"existing" doc:"How many rows and groups broke it then."`
	Withheld       bool             `json:"withheld" doc:"It freezes nobody, since existing is not 0 and accept_existing is not set."`
	SkippedAfter   client.Timestamp `json:"skipped_after,omitzero"`
	SkippedUntil   client.Timestamp `json:"skipped_until,omitzero" doc:"Some changes between the two times were never judged."`
	Breaks         uint64           `json:"breaks"`
	Writers        []CheckWriter    `json:"writers" doc:"Up to 1,000, by their first break."`
}

// CheckTerm gives each row under a prefix an amount and a group.
type CheckTerm struct {
	Prefix       *string `json:"prefix,omitzero"`
	PrefixBase64 []byte  `json:"prefix_base64,omitzero"`
	Amount       string  `json:"amount"`
	Group        string  `json:"group,omitzero"`
}

// CheckWriter is what one tag and user have done to a check.
type CheckWriter struct {
	Tag              string               `json:"tag"`
	User             string               `json:"user"`
	Breaks           uint64               `json:"breaks"`
	Mends            uint64               `json:"mends" doc:"How often it moved a sum towards zero."`
	First            client.Timestamp     `json:"first"`
	FirstTransaction client.TransactionID `json:"first_transaction,omitzero"`
	Last             client.Timestamp     `json:"last"`
	Freeze           string               `json:"freeze,omitzero" doc:"The name of the check's latest freeze of this writer, which may have ended."`
	FrozenAt         client.Timestamp     `json:"frozen_at,omitzero"`
}

// CheckOf converts a check.
func CheckOf(c client.Check) Check {
	out := Check{
		Name: c.Name, State: view.CheckState(c), Problems: append([]string{}, view.CheckProblems(c, client.Timestamp.String)...), Spans: Each(c.Spans, SpanOf), Require: c.Require,
		FreezeAfter: c.FreezeAfter, FreezeUntagged: c.FreezeUntagged, AcceptExisting: c.AcceptExisting, Owner: c.Owner, Added: c.Added, Checked: c.Checked,
		Surveyed: c.Surveyed, Existing: c.Existing, Withheld: c.Withheld, SkippedAfter: c.SkippedAfter, SkippedUntil: c.SkippedUntil, Breaks: c.Breaks,
		Writers: Each(c.Writers, func(w client.CheckWriter) CheckWriter {
			return CheckWriter{w.Tag, w.User, w.Breaks, w.Mends, w.First, w.FirstTransaction, w.Last, w.Freeze, w.FrozenAt}
		}),
	}
	for _, t := range c.Terms {
		term := CheckTerm{Amount: t.Amount, Group: t.Group}
		term.Prefix, term.PrefixBase64 = Twins(t.Prefix)
		out.Terms = append(out.Terms, term)
	}
	if c.FreezeAfter > 0 {
		out.FreezeFor = when.Duration(c.FreezeFor)
	}
	return out
}

// Break is a write that broke a row, or a transaction whose amounts did not cancel in a group.
type Break struct {
	ID        client.TransactionID `json:"id,omitzero" doc:"Its transaction. A rewind has none, and nor has a batch of unrelated writes."`
	At        client.Timestamp     `json:"at"`
	Tag       string               `json:"tag"`
	User      string               `json:"user"`
	Key       *string              `json:"key,omitzero"`
	KeyBase64 []byte               `json:"key_base64,omitzero"`
	Reason    string               `json:"reason,omitzero" doc:"Why the row could not be judged."`
	Group     string               `json:"group,omitzero" doc:"The group, as JSON text."`
	Amount    string               `json:"amount,omitzero" doc:"What the transaction added to the group's sum, as an exact decimal."`
}

// BreakOf converts a break.
func BreakOf(b client.Break) Break {
	out := Break{ID: b.Transaction, At: b.At, Tag: b.Tag, User: b.User, Reason: b.Reason, Group: b.Group, Amount: b.Amount}
	if len(b.Key) > 0 {
		out.Key, out.KeyBase64 = Twins(b.Key)
	}
	return out
}

// ChangedCheck names a check that has been cleared or removed.
type ChangedCheck struct {
	Name string `json:"name"`
}
