package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A restore into a running cluster is made of ordinary transactions, so nothing else needs to know of it: feeds list it,
// backups copy it, rewinds take it back, and erasures and freezes refuse it. Nodes read the backup for the client
// (live_restore_read.go), and the client makes one transaction for each part of the spans (live_restore_part.go).
// live_restore_resume.go finds out what has become of earlier parts.

// ErrNeedsParts is a restore that is too large for one transaction, and lacks RestorePlan.InParts. It is also ErrLimit.
var ErrNeedsParts = fmt.Errorf("%w: too large to restore at one timestamp", ErrLimit)

// ErrNotResumable is a restore that cannot be finished: its earlier parts are not as in the backup after a rewind or a recovery,
// or it began before the retention window. Start a new one. It is also ErrUnknownOutcome if the call has written something, and otherwise ErrConflict.
var ErrNotResumable = errors.New("the restore cannot be finished")

// RestorePlan says which keys of a running cluster to put back as a backup has them.
type RestorePlan struct {
	// URL must be under the nodes' --backup-root.
	URL   string
	Spans []Span
	// At and AtIsDate are as in RestoreOptions.
	At       Timestamp
	AtIsDate bool
	// Leave are keys that it does not change. Nor does it change Policy.Counters or, unless told to ignore that, Policy.AlwaysLeave.
	Leave             []Span
	IgnoreAlwaysLeave bool
	// NoCounters answers for one restore in a cluster that has not declared its counters: no key is one, other than those left.
	// Without an answer the error is ErrRefused.
	NoCounters bool
	// RaiseCounters has it first raise the numbers that the settings leave, in Spans or not, where the backup's are higher. That stays even if
	// the restore then fails or is taken back. Without it, such a number is ErrRefused, since it would be issued twice.
	RaiseCounters bool
	// InParts lets a large restore go through its keys in order, with one transaction for each part.
	InParts bool
	// Resume is the id of a restore to go on with. The plan must name the same URL and keys, and its At is ignored.
	Resume string
	// Progress, if set, is called once the restore has an id, and after each part.
	Progress func(RestoredSpans)
}

// RestoredSpans describes what a restore into a running cluster has done so far, or would do.
type RestoredSpans struct {
	// ID is empty in a preview, and until the cluster has recorded the restore.
	ID string
	// AsOf is the backup's moment. OtherCluster says that the backup was not taken of this cluster.
	AsOf         Timestamp
	OtherCluster bool
	// The keys of Part, which is the latest of Parts, are as in the backup as of the timestamp At.
	Parts int
	Part  []Span
	At    Timestamp
	// Changed keys get another value, Revived ones exist only in the backup, and Deleted ones only in the cluster.
	Changed, Revived, Deleted, Unchanged uint64
	// Raised counts the numbers of RestorePlan.RaiseCounters.
	Raised uint64
	// Samples are the first few changes.
	Samples []Change
	// Left and Erased are the keys of the spans that it does not touch. Either cluster may have made an erasure.
	Left, Erased []Span
}

// Tag returns the tag of the restore's writes. A rewind of that tag takes it back.
func (r RestoredSpans) Tag() string { return pb.RestoreTagPrefix + r.ID }

// Keys counts the keys that differ from the backup's.
func (r RestoredSpans) Keys() uint64 { return r.Changed + r.Revived + r.Deleted }

// PreviewRestore counts what RestoreSpans would change, and changes nothing. It reads all that the restore needs of the backup,
// so it finds any damage there. To restore what it has shown, set the plan's At to the result's AsOf.
func (c *Client) PreviewRestore(ctx context.Context, plan RestorePlan) (RestoredSpans, error) {
	r := &liveRestore{Client: c, plan: plan, preview: true}
	err := r.run(ctx)
	return r.result, failure(ctx, err)
}

// RestoreSpans makes some keys of the running cluster what a backup has for them, as new history. It needs the admin right over all keys.
// A scan as of the result's At gives the backup's rows, whatever else is being written.
//
// It is one transaction, so the spans and the backup's rows in them may together be MaxTxnOps, of MaxTxnBytes, and the spans may
// hold 100,000 keys now. A larger one fails with ErrNeedsParts, unless the plan has InParts.
// If a file is missing or damaged, the error is ErrConflict and names it. The client's timeout bounds each request.
//
// After ErrUnknownOutcome, some or all of its parts may have been restored. To finish it, set the plan's Resume to the result's ID.
// What others have since written to its finished parts stays, but see ErrNotResumable.
// After any other error this call has written nothing.
func (c *Client) RestoreSpans(ctx context.Context, plan RestorePlan) (RestoredSpans, error) {
	r := &liveRestore{Client: c, plan: plan}
	err := r.run(ctx)
	if err != nil && !errors.Is(err, ErrNotResumable) && (r.wroteAt != 0 || errors.Is(err, ErrUnknownOutcome)) {
		err = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "restore %s may be unfinished, and can be resumed: %v", r.result.ID, err)
	}
	return r.result, failure(ctx, err)
}

// liveRestore is one call of PreviewRestore or RestoreSpans.
type liveRestore struct {
	*Client
	plan    RestorePlan
	preview bool
	backup  backupReader
	// spans has all the restore's keys, including those of earlier calls.
	spans  []*pb.Span
	digest []byte
	result RestoredSpans
	// pin, which may be nil, keeps the history of what earlier calls have written.
	pin *route.Pin
	// inspect, if set, is shown how each part differs.
	inspect func(difference) error
	// partOps bounds the next part. It shrinks when a patch fails, and grows again.
	partOps int
	// watched are the left keys whose numbers must be no lower than the backup's, also outside the spans: a counter is seldom among its records.
	watched []*pb.Span
	// answers says that the node must be told that there are no counters.
	answers bool
	// began says that the call is in the audit log.
	began bool
	// wroteAt is the timestamp of the call's latest commit, or 0.
	wroteAt Timestamp
}

func (r *liveRestore) run(ctx context.Context) error {
	r.partOps = r.partLimits().ops
	defer func() { r.pin.Release() }()
	err := r.open(ctx)
	for err == nil && len(r.backup.spans) > 0 {
		err = r.restorePart(ctx)
	}
	if err == nil && r.began && r.result.Parts > 1 {
		err = r.checkFinishedParts(ctx)
	}
	if r.result.Erased = spansOf(r.backup.erased); err == nil && r.began {
		_ = r.record(ctx, pb.RecordRestore_ADVANCE, r.result.ID) // it has succeeded, whether or not that can be recorded
	}
	return err
}

// advance counts a part that is done, and records where the next begins.
func (r *liveRestore) advance(ctx context.Context, p part, d difference) error {
	if r.inspect != nil {
		return r.inspect(d)
	}
	if r.plan.Resume != "" {
		if err := r.countOtherCalls(ctx, p, &d); err != nil {
			return err
		}
	}
	sum := &r.result
	sum.Parts, sum.Part, sum.At = sum.Parts+1, spansOf(p.spans), d.At
	sum.Changed, sum.Revived, sum.Deleted, sum.Unchanged = sum.Changed+d.Changed, sum.Revived+d.Revived, sum.Deleted+d.Deleted, sum.Unchanged+d.Unchanged
	sum.Samples = append(sum.Samples, d.Samples[:min(len(d.Samples), rows.MaxSamples-len(sum.Samples))]...)
	if r.report(); r.preview || len(r.backup.spans) == 0 {
		return nil
	}
	return r.record(ctx, pb.RecordRestore_ADVANCE, sum.ID)
}

func (r *liveRestore) report() {
	if r.result.Erased = spansOf(r.backup.erased); r.plan.Progress != nil {
		r.plan.Progress(r.result)
	}
}

// open settles which keys are to be restored, and finds them in the backup.
func (r *liveRestore) open(ctx context.Context) error {
	spans, err := r.chosenKeys(ctx)
	if err != nil {
		return err
	}
	find := &pb.FindBackup{Url: pb.BackupURL(r.plan.URL), Spans: spans, At: r.plan.At.wire(), ByDate: r.plan.AtIsDate}
	left := spans
	if r.spans, r.digest = spans, digestOfSpans(spans); r.plan.Resume != "" {
		if left, err = r.resume(ctx, find); err != nil {
			return err
		}
	}
	r.backup = backupReader{client: r.Client, spans: left, unread: left}
	found, err := r.backup.find(ctx, find)
	if err != nil {
		return err
	}
	r.result.AsOf, r.result.OtherCluster, r.backup.erased = Timestamp(found.GetAt()), found.GetOtherCluster(), found.GetErased()
	if r.backup.leaveOut(found.GetErased()); r.plan.Resume != "" {
		return r.checkFinishedParts(ctx)
	} else if len(r.watched) > 0 {
		return r.mendNumbers(ctx, r.watched)
	}
	return nil
}

// chosenKeys returns the plan's spans without the keys that it leaves.
func (r *liveRestore) chosenKeys(ctx context.Context) ([]*pb.Span, error) {
	spans, badSpans := wireSpans(r.plan.Spans)
	leave, badLeave := wireSpans(r.plan.Leave)
	if err := cmp.Or(badSpans, badLeave, keys.CheckSpans(spans)); err != nil {
		return nil, err
	}
	resp, err := r.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	if err != nil {
		return nil, err
	}
	policy := resp.GetPolicy()
	spans = keys.Clip(spans, &pb.Span{Start: []byte{0}}) // the lowest key, so that no cut leaves a span without any
	leave = keys.Union(leave, keys.LeftBySettings(policy.Settings, r.plan.IgnoreAlwaysLeave))
	r.result.Left = spansOf(keys.Common(spans, leave))
	r.watched = keys.Repair{Leave: leave, IgnoreAlwaysLeave: r.plan.IgnoreAlwaysLeave}.Watched(policy.Settings)
	r.answers = r.plan.NoCounters && policy.Allows(pb.GateCounters)
	switch spans = keys.Subtract(spans, leave); {
	case len(spans) == 0:
		return nil, errorf(ErrInvalid, "nothing is to be restored: every key of the spans is left, by the restore itself, as a counter, or by the setting always-leave")
	case !r.plan.NoCounters && r.plan.Resume == "" && !keys.CountersAnswered(policy.Settings):
		return nil, keys.ErrCountersUndeclared
	}
	return spans, nil
}

func digestOfSpans(spans []*pb.Span) []byte {
	digest := sha256.New()
	for _, s := range spans {
		digest.Write(rows.AppendField(rows.AppendField(nil, s.Start), s.End))
	}
	return digest.Sum(nil)
}

// resume gives a search of the backup the moment of an earlier call, and returns the keys that this has left to do.
func (r *liveRestore) resume(ctx context.Context, find *pb.FindBackup) ([]*pb.Span, error) {
	resp, err := r.ask(ctx, &pb.Request{Op: &pb.Request_GetLiveRestore{GetLiveRestore: &pb.GetLiveRestore{Id: r.plan.Resume}}})
	was := resp.GetLiveRestore()
	switch {
	case err != nil:
		return nil, err
	case was.GetUrl() != find.Url:
		return nil, errorf(ErrInvalid, "restore %s is from %s; to resume it, name that URL", r.plan.Resume, was.GetUrl())
	case !bytes.Equal(was.SpansDigest, r.digest):
		return nil, errorf(ErrInvalid, "restore %s is of other keys; to resume it, name and leave the same ones, which the audit log shows", r.plan.Resume)
	}
	r.plan.InParts = r.plan.InParts || was.InParts
	r.result = RestoredSpans{
		ID: was.Id, AsOf: Timestamp(was.At), Parts: int(was.Parts), At: Timestamp(was.Committed), Left: r.result.Left,
		Changed: was.Changed, Revived: was.Revived, Deleted: was.Deleted, Unchanged: was.Unchanged,
	}
	if find.At, find.ByDate = was.At, false; was.Finished {
		return nil, nil
	}
	if started := startOfRestore(was.Id); started != 0 {
		r.pin, _ = r.router.Hold(ctx, "scan", r.spans, int64(started)) // without a pin, the ranges decide
		return keys.Clip(r.spans, &pb.Span{Start: was.Next}), nil
	}
	return nil, r.notResumable("release 0.4.0 began it, and did not record when")
}

// begin puts the call in the audit log, before its first write. That write will be later than scanned.
func (r *liveRestore) begin(ctx context.Context, scanned Timestamp) error {
	if r.began {
		return nil
	}
	step, id := pb.RecordRestore_RESUME, r.plan.Resume
	if id == "" {
		step, id = pb.RecordRestore_START, fmt.Sprintf(restoreID, int64(scanned), r.rt.Uint64()>>40)
	}
	if err := r.record(ctx, step, id); errors.Is(err, ErrUnknownOutcome) {
		return pb.Errorf(pb.Code_UNAVAILABLE, "nothing was restored, since the cluster did not confirm the start: %v", err)
	} else if err != nil {
		return err
	}
	r.began, r.result.ID = true, id
	r.report()
	return nil
}

func (r *liveRestore) record(ctx context.Context, step pb.RecordRestore_Step, id string) error {
	done, left := r.result, r.backup.spans
	req := &pb.RecordRestore{Step: step, Restore: &pb.LiveRestore{
		Id: id, Url: r.backup.url, At: r.backup.at, SpansDigest: r.digest, InParts: r.plan.InParts, Finished: len(left) == 0,
		Parts: uint64(done.Parts), Committed: int64(done.At), Changed: done.Changed, Revived: done.Revived, Deleted: done.Deleted, Unchanged: done.Unchanged,
	}}
	if len(left) > 0 {
		req.Restore.Next = left[0].Start
	}
	if step == pb.RecordRestore_START {
		req.Spans, req.NoCounters, req.NumbersCompared = left, r.answers, true
	}
	_, err := r.ask(ctx, &pb.Request{Op: &pb.Request_RecordRestore{RecordRestore: req}})
	if errors.Is(err, ErrInvalid) && req.NumbersCompared { // a node of release 0.5.0 refuses the field
		req.NumbersCompared = false
		_, err = r.ask(ctx, &pb.Request{Op: &pb.Request_RecordRestore{RecordRestore: req}})
	}
	return err
}
