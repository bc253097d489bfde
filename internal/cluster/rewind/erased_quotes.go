package rewind

import (
	"bytes"
	"context"
	"regexp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Three records can quote an erased value. A job and a saved preview have the expression that chose their transactions,
// and a job's last pieces have the numbers that its plan worked out. Package fix knows what a fix can quote.

// withoutQuotes returns a narrowing of some spans without its expression, or nil if it has none or no later erasure has met those.
func withoutQuotes(n *pb.Narrowing, spans []*pb.Span, erasures []*pb.ErasedKeys_Entry) *pb.Narrowing {
	where := n.GetWhere() + n.GetWhereAmongNamed()
	if where == "" || where == pb.ErasedExpression || !slices.ContainsFunc(erasures, func(e *pb.ErasedKeys_Entry) bool {
		return (e.HiddenAt == 0 || e.HiddenAt > n.At) && keys.Meet(e.Spans, spans)
	}) {
		return nil
	}
	if n = n.CloneVT(); n.Where != "" {
		n.Where, n.WhereAmongNamed = pb.ErasedExpression, ""
	} else {
		n.WhereAmongNamed = pb.ErasedExpression
	}
	return n
}

// unquoteJob takes what may be erased values out of a job if an erasure calls for that, and reports whether it did.
func unquoteJob(job *pb.Job, erasures []*pb.ErasedKeys_Entry) bool {
	spans := job.Spans
	if job.SpanCount > uint64(len(spans)) {
		spans = []*pb.Span{keys.All()}
	}
	n := withoutQuotes(job.Narrowing, spans, erasures)
	if n != nil {
		job.Narrowing = n
	}
	inRefusal := len(erasures) > 0 && unquoteRefusal(job)
	return fix.Unquote(job.Fix, spans, erasures) || n != nil || inRefusal
}

// refusedNumbers matches a counter's values, as release 0.6.0 worded them in the refusal of a restore.
var refusedNumbers = regexp.MustCompile(`" from at least -?\d+( to -?\d*)?`)

// unquoteRefusal takes those out, and reports whether there were any. The counter need not be in the job's spans, so any erasure calls for it.
func unquoteRefusal(job *pb.Job) (found bool) {
	if job.Fix.GetRestore() == nil {
		return false
	}
	unquote := func(text *string) {
		if refusedNumbers.MatchString(*text) {
			*text, found = refusedNumbers.ReplaceAllString(*text, `"`), true
		}
	}
	unquote(&job.Detail)
	for _, setback := range job.Setbacks {
		unquote(&setback.Why)
	}
	return found
}

// unquotePreview does the same for a saved preview.
func unquotePreview(saved *pb.SavedPreview, erasures []*pb.ErasedKeys_Entry) bool {
	n := withoutQuotes(saved.Plan.GetNarrowing(), saved.Plan.GetSpans(), erasures)
	if n != nil {
		saved.Plan.Narrowing = n
	}
	inQuestion := fix.Unquote(saved.Question.GetFix(), saved.Plan.GetSpans(), erasures)
	return fix.Unquote(saved.Plan.GetFix(), saved.Plan.GetSpans(), erasures) || inQuestion || n != nil
}

// Unquoted returns what the erasures make of a record, or nil if it stays as it is.
func Unquoted(key, value []byte, erasures []*pb.ErasedKeys_Entry) []byte {
	if job := new(pb.Job); bytes.HasPrefix(key, []byte(jobPrefix)) && job.UnmarshalVT(value) == nil && unquoteJob(job, erasures) {
		return encode(job)
	}
	if saved := new(pb.SavedPreview); bytes.HasPrefix(key, []byte(previewPrefix)) && saved.UnmarshalVT(value) == nil && unquotePreview(saved, erasures) {
		return encode(saved)
	}
	return nil
}

// MayQuote reports whether a version in the meta range may have a value of the erasures that are due to be purged.
func MayQuote(key, value []byte, all keys.Erasures) bool {
	if !bytes.HasPrefix(key, []byte(lastPiecesPrefix)) {
		due := all.GetEntries()[:all.GetDue()]
		return Unquoted(key, value, due) != nil || fix.DraftMayQuote(key, value, due)
	}
	last := new(pb.Resolve)
	return last.UnmarshalVT(value) == nil && slices.ContainsFunc(last.Pieces, func(piece *pb.Stage) bool {
		return slices.ContainsFunc(piece.Exceptions.GetValues(), func(v *pb.Replayed) bool { return keys.Has(all.Doomed, v.Key) })
	})
}

// Unquote rewrites the records whose expressions may quote a value of some erasures.
func (j *Jobs) Unquote(ctx context.Context, erasures []*pb.ErasedKeys_Entry) error {
	for _, prefix := range []string{jobPrefix, previewPrefix} {
		entries, err := j.cfg.Meta.List(ctx, prefix)
		for _, e := range entries {
			if err != nil || Unquoted([]byte(e.Key), e.Value, erasures) == nil {
				continue
			}
			err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
				stored, err := tx.Get(e.Key)
				if value := Unquoted([]byte(e.Key), stored.Value, erasures); value != nil {
					tx.Put(e.Key, value)
				}
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error { return fix.DropDraftsBefore(tx, erasures) })
}
