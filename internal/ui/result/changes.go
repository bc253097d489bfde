package result

import (
	"fmt"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Change is one key of a diff or of a rewind.
type Change struct {
	Key
	Change    string    `json:"change" doc:"In a diff: changed, created or deleted. In a rewind: restored, revived, deleted, unchanged or conflict."`
	Before    Version   `json:"before"`
	After     Version   `json:"after"`
	Negative  bool      `json:"negative,omitzero" doc:"The adds that stay leave the key below zero."`
	AddsOnly  bool      `json:"adds_only,omitzero" doc:"The key exists only through the adds that stay."`
	Discarded []Version `json:"discarded,omitzero" doc:"The versions that the rewind discards, newest first."`
	Omitted   uint64    `json:"omitted,omitzero" doc:"How many older ones are not listed."`
}

// AppendDiffChange appends a diff's Change.
func AppendDiffChange(dst []byte, c client.Change) []byte {
	return append(openChange(dst, c, view.Style{}, nil), '}')
}

// AppendRewindChange appends a rewind's Change.
func AppendRewindChange(dst []byte, c client.Change) []byte {
	return append(openChange(dst, c, view.Style{Rewind: true}, nil), '}')
}

// openChange appends a Change but for its closing brace.
func openChange(dst []byte, c client.Change, style view.Style, spill text.Spill) []byte {
	dst = text.AppendJSONField(append(dst, '{'), "key", c.Key)
	dst = append(append(dst, `,"change":"`...), style.Kind(c)...)
	dst = closeWithVersion(append(dst, `","before":{`...), c.Before, spill)
	dst = closeWithVersion(append(dst, `,"after":{`...), c.After, spill)
	if c.Negative {
		dst = append(dst, `,"negative":true`...)
	}
	if c.AddsOnly {
		dst = append(dst, `,"adds_only":true`...)
	}
	separator := `,"discarded":[`
	for _, v := range c.Discarded {
		dst, separator = AppendVersion(append(dst, separator...), v), ","
	}
	if len(c.Discarded) > 0 {
		dst = append(dst, ']')
	}
	if c.Omitted > 0 {
		dst = fmt.Appendf(dst, `,"omitted":%d`, c.Omitted)
	}
	return dst
}

// Conflict is a key in which a rewind leaves one of the chosen writes.
type Conflict struct {
	Change
	Holds    Version  `json:"holds" doc:"What the key holds now or, in a preview, what it will hold."`
	Repaired *Version `json:"repaired,omitzero" doc:"What taking back the rest would give it, if that is known."`
}

// AppendConflict appends a Conflict.
func AppendConflict(dst []byte, c view.Conflict) []byte {
	dst = AppendVersion(append(openChange(dst, c.Change, view.Style{Rewind: true}, nil), `,"holds":`...), c.Holds)
	if c.Repaired != nil {
		dst = AppendVersion(append(dst, `,"repaired":`...), *c.Repaired)
	}
	return append(dst, '}')
}

// Period bounds the times of some writes.
type Period struct {
	FirstWrite client.Timestamp `json:"first_write"`
	LastWrite  client.Timestamp `json:"last_write"`
}

// DiffCounts counts the keys of a diff.
type DiffCounts struct {
	Changed uint64 `json:"changed"`
	Created uint64 `json:"created"`
	Deleted uint64 `json:"deleted"`
}

// DiffTag counts the keys of a diff whose newest version has one tag.
type DiffTag struct {
	Tag string `json:"tag"`
	Period
	DiffCounts
}

// DiffSummary totals a diff.
type DiffSummary struct {
	From client.Timestamp `json:"from"`
	To   client.Timestamp `json:"to"`
	DiffCounts
	Tags    []DiffTag         `json:"tags"`
	Samples []Encoded[Change] `json:"samples,omitzero" doc:"The first few changes, with long values cut short."`
}

// DiffSummaryOf converts the summary of the changes since a time.
func DiffSummaryOf(from client.Timestamp, s client.Summary) DiffSummary {
	counts := func(c client.Counts) DiffCounts { return DiffCounts{c.Changed, c.Created, c.Deleted} }
	return DiffSummary{
		From: from, To: s.At, DiffCounts: counts(s.Total), Samples: samplesOf(s, AppendDiffChange),
		Tags: Each(s.Tags, func(t client.TagCounts) DiffTag {
			return DiffTag{t.Tag, Period{t.FirstWrite, t.LastWrite}, counts(t.Counts)}
		}),
	}
}

// RewindCounts counts the keys of a rewind.
type RewindCounts struct {
	Restored  uint64 `json:"restored"`
	Deleted   uint64 `json:"deleted"`
	Revived   uint64 `json:"revived"`
	Unchanged uint64 `json:"unchanged" doc:"The keys whose writes are discarded, but that hold the same afterwards."`
	Conflicts uint64 `json:"conflicts" doc:"The keys in which a chosen write stays."`
	Discarded uint64 `json:"discarded" doc:"The versions that are taken back. One key may have several."`
}

// RewindTag counts one tag's part of a rewind.
type RewindTag struct {
	Tag string `json:"tag"`
	Period
	RewindCounts
}

// RewindSummary totals what a rewind changes.
type RewindSummary struct {
	RewindCounts
	Tags    []RewindTag       `json:"tags"`
	Samples []Encoded[Change] `json:"samples,omitzero" doc:"The first few changes, with long values cut short."`
}

// RewindSummaryOf converts the summary of a rewind or of a preview.
func RewindSummaryOf(s client.Summary) RewindSummary {
	counts := func(c client.Counts) RewindCounts {
		return RewindCounts{Restored: c.Changed, Deleted: c.Deleted, Revived: c.Created, Unchanged: c.Unchanged, Conflicts: c.Conflicts, Discarded: c.Discarded}
	}
	return RewindSummary{
		RewindCounts: counts(s.Total), Samples: samplesOf(s, AppendRewindChange),
		Tags: Each(s.Tags, func(t client.TagCounts) RewindTag {
			return RewindTag{t.Tag, Period{t.FirstWrite, t.LastWrite}, counts(t.Counts)}
		}),
	}
}

func samplesOf(s client.Summary, appendChange func([]byte, client.Change) []byte) (samples []Encoded[Change]) {
	for _, c := range s.Samples {
		samples = append(samples, appendChange(nil, c))
	}
	return samples
}
