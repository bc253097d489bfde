package rewind

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fix"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// record stores a new job. Its pin has no expiry: the job is never without an owner for long, and drops it as it ends.
func (j *Jobs) record(ctx context.Context, tx *meta.Tx, plan *pb.Job, number func() (uint64, error)) (*pb.Job, error) {
	if !j.cfg.Clock.Await(ctx, plan.To) {
		return nil, pb.Errorf(pb.Code_FUTURE, "cannot rewind to %s, which is in the future; the cluster's time is %s",
			hlc.Format(plan.To), hlc.Format(j.cfg.Clock.Now()))
	}
	if err := j.cfg.Policy().CheckRestored(plan.To); err != nil && !plan.Rule.Selective() {
		return nil, err
	}
	if n := j.countRunning(); n >= j.maxRunning {
		return nil, pb.Errorf(pb.Code_LIMIT, "%d rewinds are running, which is the limit; wait for some or cancel them", n)
	}
	id, err := number()
	if err != nil {
		return nil, err
	}
	job := &pb.Job{
		Id: id, To: plan.To, Rule: plan.Rule, Leave: plan.Leave, AlwaysLeft: plan.AlwaysLeft, IgnoreAlwaysLeave: plan.IgnoreAlwaysLeave, MaxDiscards: plan.MaxDiscards,
		Undoes: plan.Undoes, User: plan.User, Reason: plan.Reason, List: plan.List, Seen: plan.Seen, Audit: plan.Audit,
		Requested: tx.Now(), Phase: pb.Job_ARMING, Coordinator: j.cfg.Node, Attempt: 1, NotCounters: plan.NotCounters, Narrowing: plan.Narrowing,
	}
	if plan.Fix != nil {
		job.Fix = plan.Fix.CloneVT()
		if job.Fix.Job = id; job.Fix.GetDraft() != nil {
			if err := fix.UseDraft(tx, job.Fix); err != nil {
				return nil, err
			}
		}
	}
	putSpans(tx, job, plan.Spans)
	if job.List != nil {
		if err := claimList(tx, job); err != nil {
			return nil, err
		}
	}
	if err := useTransactionList(tx, job); err != nil {
		return nil, err
	}
	putJob(tx, job)
	pinned := plan.Spans
	if job.Rule.Selective() && job.Undoes == 0 || job.Fix.GetDraft() != nil { // it counts the writes in the keys that it leaves
		pinned = keys.Normalize(slices.Concat(pinned, job.Leave))
	}
	pins, switched := j.cfg.Policy().GetPins(), keys.Subtract(plan.Spans, job.Leave)
	previewed, keepsFrom := heldByPreviews(pins, job, switched)
	put := func(spans []*pb.Span) error {
		pin := &pb.Pin{Name: pinName(job.Id), At: keys.OldestOfFix(job.Fix, job.To), Owner: job.User, KeepsFrom: keepsFrom}
		if len(previewed) > 0 {
			if pin.Spans = keys.Normalize(slices.Concat(spans, previewed)); tx.PutPin(pin) == nil {
				return nil
			}
		}
		pin.Spans = spans
		return tx.PutPin(pin)
	}
	if err = put(pinned); pb.Is(err, pb.Code_TOO_OLD) && len(job.Leave) > 0 {
		// Someone who has pinned the keys to rewind can do without the history of those left.
		if named := keys.PinnedFor(pins, switched, job.Leave, job.To); len(keys.Subtract(switched, named)) == 0 {
			if err = put(keys.Common(pinned, named)); pb.Is(err, pb.Code_TOO_OLD) { // the policy may still have a pin of left keys that has been released
				err = put(switched)
			}
		}
	}
	return job, err
}

// heldByPreviews returns what a job's previews hold, if it may look for its transactions in other keys. They are closed once it has started.
func heldByPreviews(pins []*pb.Pin, job *pb.Job, switched []*pb.Span) (spans []*pb.Span, keepsFrom int64) {
	keepsFrom = job.To
	for _, pin := range pins {
		if pin.Owner != job.User { // who may not be allowed to see those keys
			continue
		}
		if (job.Undoes != 0 || len(job.Leave) > 0) && keys.PinKind(pin.Name) == keys.PreviewPin && pin.At == job.To && len(keys.Subtract(switched, pin.Spans)) == 0 {
			spans, keepsFrom = append(spans, pin.Spans...), min(keepsFrom, keys.KeptFrom(pin))
		}
	}
	return spans, keepsFrom
}

// countRunning counts the jobs of this node, or those of the cluster as of about a second ago if they are more.
func (j *Jobs) countRunning() (n int) {
	for _, pin := range j.cfg.Policy().GetPins() {
		if strings.HasPrefix(pin.Name, meta.RewindPinPrefix) {
			n++
		}
	}
	return max(n, j.runner.Count())
}

// crowdedFor is how long after losing a race a node reserves ids.
const crowdedFor = time.Second

// numbering gives one start its id. Alone, a start takes the next in the transaction that records its job, so no id is
// skipped. Of many at once only one could commit that way, so they reserve theirs first, with an add, which never loses a race.
// An id is then skipped if its start fails afterwards.
type numbering struct {
	*Jobs
	// tried is the id that the transaction took when it last ran.
	tried, reserved uint64
}

func (n *numbering) next(ctx context.Context, tx *meta.Tx) (uint64, error) {
	if n.reserved == 0 && n.rt.Mono() >= time.Duration(n.crowded.Load()) {
		last, err := tx.Peek(lastIDKey)
		if id := decodeID(last.Value) + 1; err != nil || n.tried == 0 || n.tried == id {
			n.tried = id
			tx.Replace(last, encodeID(id))
			return id, err
		}
		n.crowded.Store(int64(n.rt.Mono() + crowdedFor))
	}
	if n.reserved == 0 {
		id, err := n.cfg.Meta.Increment(ctx, lastIDKey)
		if err != nil { // the job has surely not been recorded
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "the rewind could not be given an id: %v", err)
		}
		n.reserved = id
	}
	return n.reserved, nil
}
