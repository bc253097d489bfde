package result

import (
	"encoding/json"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// FixSource says where a fix's transactions come from. Exactly one of its members is set.
type FixSource struct {
	Revert  *FixRevert  `json:"revert,omitzero"`
	Set     *FixSet     `json:"set,omitzero"`
	Restore *FixRestore `json:"restore,omitzero"`
	Draft   string      `json:"stored_draft,omitzero" doc:"The id of the draft."`
}

// FixRevert takes out of the present values what the chosen transactions changed.
type FixRevert struct {
	Fields   []string `json:"fields" doc:"It is empty if every field is reverted."`
	Additive []string `json:"additive"`
}

// FixSet computes fields of rows.
type FixSet struct {
	Assignments []string         `json:"assignments"`
	Where       string           `json:"where"`
	Old         client.Timestamp `json:"old,omitzero" doc:"The time as of which the variable old is read."`
}

// FixRestore makes keys what a backup has for them.
type FixRestore struct {
	URL   string           `json:"url" doc:"It is empty for all but administrators."`
	At    client.Timestamp `json:"at" doc:"The backup's moment."`
	Until client.Timestamp `json:"until,omitzero" doc:"A key that has been written after it stays."`
}

func fixSourceOf(plan client.FixPlan) FixSource {
	list := func(names []string) []string { return append([]string{}, names...) }
	if r := plan.Revert; r != nil {
		return FixSource{Revert: &FixRevert{list(r.Fields), list(r.Additive)}}
	} else if s := plan.Set; s != nil {
		return FixSource{Set: &FixSet{list(s.Assignments), s.Where, s.Old}}
	} else if b := plan.Restore; b != nil {
		return FixSource{Restore: &FixRestore{b.URL, b.At, b.Until}}
	}
	return FixSource{Draft: plan.Stored.String()}
}

// FixAccount counts what a fix would do, or has done.
type FixAccount struct {
	Fixed        uint64        `json:"fixed" doc:"The chosen transactions reverted, the rows set or restored, or the drafted transactions committed. A revert that cuts counts writes."`
	Kept         uint64        `json:"kept" doc:"Those that it leaves."`
	Reasons      []ReasonCount `json:"reasons" doc:"Why it leaves them."`
	Unchanged    uint64        `json:"unchanged" doc:"The rows that already have the values to be set."`
	Transactions uint64        `json:"transactions" doc:"Its own transactions, which commit together."`
	Puts         uint64        `json:"puts"`
	Deletes      uint64        `json:"deletes"`
	Adds         uint64        `json:"adds"`
}

// ReasonCount is how much a fix leaves for one reason.
type ReasonCount struct {
	Reason  string `json:"reason" doc:"A name that programs can test, such as overwritten or not_json."`
	Message string `json:"message"`
	Count   uint64 `json:"count"`
}

func fixAccountOf(a client.FixAccount, plan client.FixPlan) FixAccount {
	return FixAccount{
		Fixed: a.Fixed, Kept: a.Kept, Unchanged: a.Unchanged, Transactions: a.Transactions, Puts: a.Puts, Deletes: a.Deletes, Adds: a.Adds,
		Reasons: Each(a.Reasons, func(r client.ReasonCount) ReasonCount {
			return ReasonCount{r.Reason.String(), view.FixReason(r.Reason, plan), r.Count}
		}),
	}
}

// Fix is what the record of a fix has besides a rewind's.
type Fix struct {
	FixSource
	FixAccount
	AsOf client.Timestamp `json:"as_of" doc:"Its snapshot. It chose no later write, and no row that matched only later."`
	Tag  string           `json:"tag" doc:"The tag of its writes."`
}

func fixOf(r client.Rewind) *Fix {
	if r.Fix == nil {
		return nil
	}
	return &Fix{
		FixSource: fixSourceOf(r.Fix.Plan), FixAccount: fixAccountOf(r.Fix.Account, r.Fix.Plan), AsOf: r.Fix.Plan.At, Tag: r.Tag(),
	}
}

// FixPreview is what a fix would do.
type FixPreview struct {
	DryRun bool             `json:"dry_run"`
	ID     string           `json:"preview,omitzero" doc:"The id for after_rewind and apply. A preview has none if it has nothing to do, or could not be saved."`
	To     client.Timestamp `json:"to"`
	AsOf   client.Timestamp `json:"as_of" doc:"Its snapshot. It chooses no later write, and no row that matches only later."`
	Filter
	Leave      []Span `json:"leave"`
	AlwaysLeft []Span `json:"always_left" doc:"What the cluster's settings leave besides."`
	Dependents string `json:"dependents" enum:"keep,cut"`
	FixSource
	FixAccount
	Samples      []Encoded[FixChange] `json:"samples" doc:"The first few keys that it writes."`
	Conflicts    []KeyConflict        `json:"conflicts" doc:"The first few keys in which it leaves something."`
	LaterWriters []LaterWriter        `json:"later_writers" doc:"Who has put an additive amount since a chosen change to it. If one set it outright, the fix would be wrong."`
	Warnings     []Warning            `json:"warnings"`
}

// LaterWriter has put an additive amount since a chosen change to it.
type LaterWriter struct {
	Tag    string `json:"tag"`
	User   string `json:"user"`
	Writes uint64 `json:"writes"`
}

// FixPreviewOf converts a preview that has been saved under an id, which may be empty.
func FixPreviewOf(p *client.FixPreview, id string) FixPreview {
	plan := p.Plan
	return FixPreview{
		DryRun: true, ID: id, To: plan.To, AsOf: plan.At, Filter: FilterOf(plan.Filter), Leave: Each(plan.Leave, SpanOf), AlwaysLeft: Each(p.AlwaysLeft, SpanOf),
		Dependents: plan.Choice().Dependents.String(), FixSource: fixSourceOf(plan), FixAccount: fixAccountOf(p.Account, plan),
		Samples:      Each(p.Samples, func(c client.FixChange) Encoded[FixChange] { return AppendFixChange(nil, c) }),
		Conflicts:    Each(p.Conflicts, func(c client.FixConflict) KeyConflict { return KeyConflict{KeyOf(c.Key), fixConflictOf(c)} }),
		LaterWriters: Each(p.Account.LaterWriters, func(w client.LaterWriter) LaterWriter { return LaterWriter(w) }),
		Warnings:     Each(p.Warnings, WarningOf),
	}
}

// FixChange is a key that a fix writes, or in which it leaves something, or both.
type FixChange struct {
	Key
	Written  bool         `json:"written" doc:"The fix gives the key a version."`
	Before   Version      `json:"before"`
	After    Version      `json:"after"`
	Conflict *FixConflict `json:"conflict,omitzero"`
}

// FixConflict says why a fix leaves something in a key.
type FixConflict struct {
	Reason  string           `json:"reason" doc:"A name that programs can test, such as overwritten or not_json."`
	Detail  string           `json:"detail,omitzero" doc:"The field that is to blame, or an expression's error."`
	ByAt    client.Timestamp `json:"by_at,omitzero" doc:"The time of the write that is in the way, if one is."`
	ByTag   string           `json:"by_tag,omitzero"`
	ByUser  string           `json:"by_user,omitzero"`
	Drafted []int            `json:"drafted,omitempty" doc:"The positions in the draft, from 0, of the transactions that write the key and are left out."`
}

// KeyConflict is a conflict with its key.
type KeyConflict struct {
	Key
	FixConflict
}

func fixConflictOf(c client.FixConflict) FixConflict {
	return FixConflict{c.Reason.String(), c.Detail, c.By.At, c.By.Tag, c.By.User, c.Drafted}
}

// AppendFixChange appends a FixChange.
func AppendFixChange(dst []byte, c client.FixChange) []byte {
	dst = strconv.AppendBool(append(text.AppendJSONField(append(dst, '{'), "key", c.Key), `,"written":`...), c.Written)
	dst = AppendVersion(append(AppendVersion(append(dst, `,"before":`...), c.Before), `,"after":`...), c.After)
	if c.Conflict != nil {
		conflict, _ := json.Marshal(fixConflictOf(*c.Conflict)) // it has only strings and numbers
		dst = text.EscapeJSON(append(append(dst, `,"conflict":`...), conflict...), len(dst))
	}
	return append(dst, '}')
}
