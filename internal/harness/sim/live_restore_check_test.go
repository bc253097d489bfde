package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/hlc"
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
	case (errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrNotFound)) && said("holds the time from"): // the second, once its job has started
		r.gapsClaimed = append(r.gapsClaimed, err)
	case !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknownOutcome) && !errors.Is(err, client.ErrDiskFull):
		r.fail("unexpected error", "a restore: %v", err)
	}
}

// checkGap requires that the backups lack the time that a refusal names. They do if a full backup came later than the retention.
func (r *restorers) checkGap(claim error) {
	var found client.Backups
	r.eventually("the backups", func() (err error) {
		found, err = r.admin.client.ListBackups(context.Background(), backupURL)
		return err
	})
	for i := 1; i < len(found.Chains); i++ {
		if from, to := found.Chains[i-1].To, found.Chains[i].From; from < to && strings.Contains(claim.Error(), hlc.Format(int64(to))) {
			return
		}
	}
	r.fail(liveRestoreRule, "the chains are %+v, but a restore said: %v", found.Chains, claim)
}

// checkErasedAreNamed requires that a preview names the keys of its spans that were erased before it began, and shows none of them.
// It may name no key that nobody asked to erase.
func (r *restorers) checkErasedAreNamed(p *client.FixPreview, hidden []*pb.Span) {
	var warning string
	if i := slices.IndexFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.ErasedKeys }); i >= 0 {
		warning = p.Warnings[i].Message
	}
	spans := keySet(p.Plan.Spans)
	must, may := keys.Common(hidden, spans), keys.Common(keySet(r.asked), spans)
	if len(must) > 0 && !strings.Contains(warning, keys.Format(must[0])) && !strings.Contains(warning, keys.Format(may[0])) || len(may) == 0 && warning != "" {
		r.fail(liveRestoreRule, "%v had been erased, and a preview of %v warns %q", hidden, spans, warning)
	}
	for _, c := range p.Samples {
		if keys.Has(hidden, c.Key) {
			r.fail(liveRestoreRule, "%q had been erased, and a preview shows %+v", c.Key, c)
		}
	}
	r.counts["previews of erased keys"] += min(len(must), 1)
}

// checkAudited requires one entry for a restore's start, which names its backup, and one for its commit if it has one.
func (r *restorers) checkAudited(log []client.AuditEntry, job client.Rewind, asked *liveRestore) {
	var started, committed int
	for _, e := range log {
		if e.Action == "fix started" && e.Reason == job.Reason && strings.Contains(e.Details, "restore from") && strings.Contains(e.Details, hlc.Format(int64(asked.of.at))) {
			started++
		} else if e.Action == "fix committed" && strings.HasPrefix(e.Details, fmt.Sprintf("fix %d:", job.ID)) {
			committed++
		}
	}
	if started != 1 || committed != min(int(job.At), 1) {
		r.fail(liveRestoreRule, "the audit log has %d starts and %d commits of %+v: %+v", started, committed, job, log)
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

// checkAll holds every restore that the cluster lists to the keys' history and to the audit log, whatever its caller was told.
func (r *restorers) checkAll() {
	r.readHistory(r.times[0], client.AsOfNow)
	r.readSwitches()
	var jobs []client.Rewind
	r.eventually("the jobs", func() (err error) {
		jobs, err = collect(r.admin.client.Rewinds(context.Background()))
		return err
	})
	r.jobs = map[string]client.Rewind{}
	for _, job := range jobs {
		r.jobs[pb.RewindTag(job.ID)] = job
	}
	var log []client.AuditEntry
	r.eventually("the audit log", func() (err error) {
		log, err = collect(r.admin.client.AuditLog(context.Background(), client.AuditOptions{Action: "fix"}))
		return err
	})
	for _, job := range jobs {
		if job.Fix == nil {
			continue
		}
		r.checkAudited(log, job, r.restores[job.Reason])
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
		if keys.Has(erased, []byte(key)) || !keys.Has(spans, []byte(key)) { // which another may write at the same timestamp
			continue
		}
		var must, may bool
		if until != 0 {
			must, may = r.keeps(key, until, job.At)
		}
		switch {
		case was == backedUp:
		case must, may && is == was:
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
