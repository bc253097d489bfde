package sim

import (
	"context"
	"errors"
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

// checkAnswer judges a call that has just ended.
func (r *restorers) checkAnswer(job *liveRestore) {
	said := func(words string) bool { return strings.Contains(job.err.Error(), words) }
	switch err := job.err; {
	case err == nil:
		r.counts["live restores"]++
	case errors.Is(err, client.ErrConflict) && said("holds the moment"): // no backup has reached it yet
	case job.racesExpiry && (said("has expired") || said("holds the moment") || said("is missing")):
	case errors.Is(err, client.ErrRefused) && said("the latest backup is older"): // the store has been away for long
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

// readHistory adds what has happened to the keys between two timestamps.
func (r *restorers) readHistory(from, until client.Timestamp) {
	var events []client.FeedEvent
	r.eventually("a feed", func() (err error) {
		events, err = collect(r.admin.client.Feed(context.Background(), tenantKeys, client.FeedOptions{From: from, Until: until}))
		return err
	})
	for _, e := range events {
		for _, w := range e.Writes {
			r.history[string(w.Key)] = append(r.history[string(w.Key)], w.After)
		}
	}
}

// checkAll holds every restore that the cluster lists to the keys' history, whatever its caller was told.
func (r *restorers) checkAll() {
	r.readHistory(r.times[0], client.AsOfNow)
	var jobs []client.Rewind
	r.eventually("the jobs", func() (err error) {
		jobs, err = collect(r.admin.client.Rewinds(context.Background()))
		return err
	})
	for _, job := range jobs {
		if job.Fix == nil {
			continue
		}
		var written []string
		for _, key := range r.keys {
			for _, v := range r.history[key] {
				if v.Tag != job.Tag() {
					continue
				} else if written = append(written, key); v.At != job.At {
					r.fail(liveRestoreRule, "%+v wrote %s at %d", job, key, v.At)
				}
			}
		}
		if asked := r.restores[job.Reason]; job.Committed() {
			r.checkCommitted(job, asked, written)
		} else if asked.err == nil {
			r.fail(liveRestoreRule, "%+v was said to have committed", job)
		}
	}
}

// valueAt goes by the history that has been read, since the cluster may no longer have it.
func (r *restorers) valueAt(key string, at client.Timestamp) string {
	value := r.seen[0].rows[key]
	for _, v := range r.history[key] {
		if v.At <= at {
			value = string(v.Value)
		}
	}
	return value
}

func (r *restorers) checkCommitted(job client.Rewind, asked *liveRestore, written []string) {
	before, after, until := r.mustScan(job.At-1), r.mustScan(job.At), asked.plan.Restore.Until
	spans, erased := keySet(asked.plan.Spans), keySet(r.asked)
	var changed, kept []string
	for _, key := range r.keys {
		was, is, backedUp := before.rows[key], after.rows[key], asked.of.rows[key]
		later := slices.DeleteFunc(slices.Clone(r.history[key]), func(v client.Version) bool { return until == 0 || v.At <= until || v.At >= job.At })
		held := len(later) > 0
		// A rewind has put back what the damage left. Whether any later write still stands beneath that, a feed does not say.
		if held && strings.HasPrefix(later[len(later)-1].Tag, "rewind:") && was == r.valueAt(key, until) {
			held = is == was
		}
		switch {
		case keys.Has(erased, []byte(key)) || !keys.Has(spans, []byte(key)): // which another may write at the same timestamp
			continue
		case was == backedUp:
		case held, until != 0 && was == "" && is == "" && r.swept[key[:len("t/0/")]]:
			backedUp, kept = was, append(kept, key)
		default:
			changed = append(changed, key)
		}
		if is != backedUp {
			r.fail(liveRestoreRule, "%s of %+v took %s from %q to %q, and not to %q; its history is %v", job.Tag(), *asked.plan.Restore, key, was, is, backedUp, r.history[key])
		}
	}
	written = slices.DeleteFunc(written, func(key string) bool { return keys.Has(erased, []byte(key)) })
	if a := job.Fix.Account; !slices.Equal(written, changed) || !keys.Meet(spans, erased) && (a.Writes() != uint64(len(changed)) || a.Kept != uint64(len(kept))) {
		r.fail(liveRestoreRule, "%s had to change %q and keep %q, but it wrote %q and counted %+v", job.Tag(), changed, kept, written, a)
	}
	if asked.racesExpiry {
		return
	}
	var listed [2][]string
	r.eventually("a listing", func() error {
		changes, err := r.admin.client.Fixes().Changes(context.Background(), job.ID, client.FixChangeOptions{}).Collect()
		listed = [2][]string{}
		for _, c := range changes {
			if i := map[bool]int{false: 1}[c.Written]; !keys.Has(erased, c.Key) {
				listed[i] = append(listed[i], string(c.Key))
			}
		}
		return err
	})
	if !slices.Equal(listed[0], slices.Sorted(slices.Values(changed))) || !slices.Equal(listed[1], slices.Sorted(slices.Values(kept))) {
		r.fail(liveRestoreRule, "%s changed %q and kept %q, but it lists %q", job.Tag(), changed, kept, listed)
	}
	r.counts["keys that restores kept"] += len(kept)
}
