package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const liveRestoreRule = "live restore"

func keySet(spans ...[]client.Span) (set []*pb.Span) {
	for _, s := range slices.Concat(spans...) {
		set = append(set, &pb.Span{Start: s.Start, End: s.End})
	}
	return keys.Normalize(set)
}

// checkAnswer judges a call that has just ended. hidden has the keys that were erased before it began.
func (r *restorers) checkAnswer(job *liveRestore, hidden []client.Span, resumed bool) {
	named := keySet(job.result.Erased)
	switch err := job.err; {
	case len(keys.Subtract(named, keySet(r.asked))) > 0,
		err == nil && !resumed && len(keys.Subtract(keys.Common(keySet(hidden), keySet(job.plan.Spans)), named)) > 0,
		slices.ContainsFunc(job.result.Samples, func(c client.Change) bool { return keys.Has(keySet(hidden), c.Key) }):
		r.fail(liveRestoreRule, "%v had been erased, and a restore of %v says %+v", hidden, job.plan.Spans, job.result)
	case err == nil:
		r.counts["live restores"]++
	case errors.Is(err, client.ErrNotResumable):
		var id uint64
		var key string
		_, why, _ := strings.Cut(err.Error(), "since ")
		if _, other := fmt.Sscanf(why, "rewind %d has reached parts that it had finished, and %q", &id, &key); other != nil {
			r.fail("unexpected error", "a restore: %v", err)
		}
		job.blamed[id] = key
	case errors.Is(err, client.ErrNeedsParts) && !job.plan.InParts:
	case errors.Is(err, client.ErrConflict) && strings.Contains(err.Error(), "holds the moment"): // no backup has reached it yet
	case errors.Is(err, client.ErrConflict) && strings.Contains(err.Error(), "has expired") && job.racesExpiry && len(job.parts) == 0:
	case !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrDiskFull):
		r.fail("unexpected error", "a restore: %v", err)
	}
}

// checkEqual requires that some spans were, as of a timestamp, as in an earlier scan. Erased keys can no longer be compared.
func (r *restorers) checkEqual(what string, spans []client.Span, at client.Timestamp, want scanned) {
	got, compared := r.mustScan(at), keys.Subtract(keySet(spans), keySet(r.asked))
	for _, key := range r.keys {
		if keys.Has(compared, []byte(key)) && got.rows[key] != want.rows[key] {
			r.fail(liveRestoreRule, "after %s, %s is %q as of %d, but it was %q as of %d", what, key, got.rows[key], got.at, want.rows[key], want.at)
		}
	}
}

// checkAll holds every restore to the keys' history and to the audit log.
func (r *restorers) checkAll() {
	commits, written := map[string][]client.Timestamp{}, map[string][]client.Span{}
	for _, key := range toBytes(r.keys) {
		r.eventually("a history", func() error {
			versions, err := r.admin.client.History(context.Background(), key, client.HistoryOptions{}).Collect()
			for _, v := range versions {
				commits[v.Tag], written[v.Tag] = append(commits[v.Tag], v.At), append(written[v.Tag], client.Key(key))
			}
			if errors.Is(err, client.ErrErased) {
				return nil
			}
			return err
		})
	}
	var log []client.AuditEntry
	r.eventually("the audit log", func() (err error) {
		log, err = collect(r.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: "restore started"}))
		return err
	})
	for _, job := range r.restores {
		tag, spans := pb.RestoreTagPrefix+job.plan.Resume, keySet(job.plan.Spans)
		entries := slices.DeleteFunc(slices.Clone(log), func(e client.AuditEntry) bool { return !strings.Contains(e.Details, tag) })
		switch {
		case job.plan.Resume != "" && len(entries) != 1:
			r.fail(liveRestoreRule, "%s has the entries %+v in the audit log", tag, entries)
		case len(written[tag]) > 0 && !job.mayHaveWritten, len(keys.Subtract(keySet(written[tag]), spans)) > 0:
			r.fail(liveRestoreRule, "%s of %v ended in %v, and wrote %v", tag, job.plan.Spans, job.err, written[tag])
		}
		r.checkParts(tag, job)
		r.checkBlamed(tag, job, written)
		if !job.plan.InParts { // whatever its caller was told, each commit must be the whole of it
			slices.Sort(commits[tag])
			for _, at := range slices.Compact(commits[tag]) {
				r.checkEqual(tag, job.plan.Spans, at, job.of)
			}
		}
	}
	if last := r.restores[len(r.restores)-1].result; len(written[last.Tag()]) == 0 {
		r.fail(liveRestoreRule, "no version has the tag of %+v", last)
	}
}

// checkBlamed requires that a rewind which ended a restore came after its start, and made a version of the key that was named.
func (r *restorers) checkBlamed(tag string, job *liveRestore, written map[string][]client.Span) {
	for _, id := range slices.Sorted(maps.Keys(job.blamed)) {
		var blamed client.Rewind
		r.eventually("a rewind's record", func() (err error) {
			blamed, err = r.admin.client.GetRewind(context.Background(), id)
			return err
		})
		key := []byte(job.blamed[id]) // whose history cannot be read if it has been erased since
		if blamed.At <= job.after || !keys.Has(keySet(job.plan.Spans), key) || !keys.Has(keySet(written[blamed.Tag()], r.asked), key) {
			r.fail(liveRestoreRule, "%s of %v began after %d, and was ended by %+v", tag, job.plan.Spans, job.after, blamed)
		}
	}
}

func (r *restorers) checkParts(tag string, job *liveRestore) {
	left := keys.Subtract(keySet(job.plan.Spans), keySet(r.asked))
	for _, p := range job.parts {
		r.checkEqual(tag, p.Part, p.At, job.of)
		left = keys.Subtract(left, keySet(p.Part))
	}
	if job.err == nil && len(left) > 0 {
		r.fail(liveRestoreRule, "%s has finished, and no part had %v", tag, left)
	}
}
