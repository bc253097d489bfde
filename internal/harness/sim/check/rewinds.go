package check

import (
	"errors"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Rewind is a request for a rewind. Its outcome is OK once a client has been told that it committed.
type Rewind struct {
	Call
	// Plan's own Undoes is not used. With FindsTo, the store chose its To.
	eager.Plan
	FindsTo bool
	// Undoes, if set, replaces all of the plan but Dependents.
	Undoes *Rewind

	// Tag is the tag of the versions that it makes.
	Tag string
	// Told is the timestamp that a client was told, and At the one in the final list of jobs. 0 is "did not commit".
	Told, At int64
	// Counts is the account in that list, and Refused says that the job ended in a refusal.
	Counts  *eager.Counts
	Refused bool
	// Audit is the preview that it applies, if any, and Drift how its record says that it differs from that.
	Audit *Read
	Drift eager.Drift
	// Doubted, unless it is nil, has the timestamps of the good transactions whose conditions it is said to fail.
	Doubted []int64
	// DoubtedSince is the time up to which that list says that it could not be searched.
	DoubtedSince int64
	// DoubtsUnseen has the timestamps of those that it has named as having conditions that were not kept.
	DoubtsUnseen []int64
	// BlamesPurge says that it was refused for a purge that was due by then, and had not ended before its preview.
	BlamesPurge bool
}

func (r *Rewind) String() string { return r.Call.String() }

// Target returns the spans that a rewind works on, and the oldest timestamp that a caller must have in the window.
func (r *Rewind) Target() (spans []Span, to int64) {
	if r.Undoes == nil {
		return r.Spans, r.To
	}
	spans, _ = r.Undoes.Target()
	return spans, r.Undoes.Told - 1
}

// preview works a rewind out on the model as far as it has been replayed.
func (j *judge) preview(r *Rewind) *eager.Job {
	plan := r.Plan
	if r.Undoes != nil {
		plan.Undoes = j.jobs[r.Undoes]
	}
	job, _ := j.store.Preview(plan) // the job has the refusal
	return job
}

// verify compares a report with a job. An undo, or a rewind of pinned keys, may have had to do without the history of other keys.
func (j *judge) verify(job *eager.Job, gone int64, r eager.Report, same func(got, want Version) bool) error {
	r.Gone = gone
	err := job.Verify(r, same)
	if err == nil || job.Undoes == nil && !j.pinsHold(job) {
		return err
	}
	return job.VerifyUnchecked(r, gone, same)
}

// gone returns the latest timestamp whose history may have gone by the end of a call. A job may outlast one whose outcome is unknown.
func (j *judge) gone(c *Call) int64 {
	if c.Outcome == Unknown {
		return math.MaxInt64
	}
	return j.horizon(c)
}

// pinsHold reports whether pins have held every key that a job reaches.
func (j *judge) pinsHold(job *eager.Job) bool {
	return !slices.ContainsFunc(j.store.Reach(job.Plan), func(key string) bool {
		return !slices.ContainsFunc(j.Pins, func(p *Pin) bool { return j.heldFrom(p) <= job.To && eager.Covers(p.Spans, key) })
	})
}

// heldFrom returns the earliest time that a pin may hold. One at a rewind's commit reaches back to that rewind's To, or to that of the one it undoes.
func (j *judge) heldFrom(p *Pin) int64 {
	i := slices.IndexFunc(j.Rewinds, func(r *Rewind) bool { return r.At == p.At })
	if i < 0 || p.At == 0 {
		return p.At
	}
	r := j.Rewinds[i]
	for r.Undoes != nil {
		r = r.Undoes
	}
	return r.To
}

func (j *judge) applyRewind(r *Rewind) error {
	if _, to := r.Target(); to >= r.At {
		return violation("rewind outcome", "%v to %d committed earlier, at %d", r, to, r.At)
	}
	job, gone := j.preview(r), r.At-j.Retention // it was planned before it committed, whatever its caller learnt
	if err := errors.Join(j.verify(job, gone, eager.Report{Counts: r.Counts}, nil), j.checkFoundTo(r)); err != nil {
		return violation("wrong account", "%v, %+v, committed at %d: %v", r, r.Plan, r.At, err)
	}
	if err := j.checkDrift(r, job); err != nil {
		return err
	}
	op := j.serialize(&r.Call, r.At-1, j.store.Reach(job.Plan))
	op.rewinds = true
	for _, c := range job.Changes {
		if all := j.model[c.Key]; newest(all).At == r.At {
			return violation("timestamp", "%v and %v both wrote %q at %d", all[len(all)-1].writer, r, c.Key, r.At)
		}
	}
	j.store.Apply(job, r.At, r.Tag, "")
	j.jobs[r] = job
	j.note(op, r.At)
	return j.checkDoubted(r, job)
}

// checkDrift compares an applied preview's record with the model. A cut has no one count.
func (j *judge) checkDrift(r *Rewind, job *eager.Job) error {
	if r.Audit == nil || r.Dependents == eager.Cut || r.At <= j.restoredAt { // the source's own record answers for those
		return nil
	} else if r.At <= r.Audit.At {
		return violation("rewind outcome", "%v committed at %d, before its preview at %d", r, r.At, r.Audit.At)
	}
	if want := job.DriftFrom(j.previews[r.Audit], r.Audit.At); r.Drift != want {
		return violation("wrong account", "%v, %+v, differs from its preview at %d by %+v, and says %+v", r, r.Plan, r.Audit.At, want, r.Drift)
	}
	return nil
}

// overtaken reports whether another rewind, of some of the same keys, committed between the preview that one applies and its refusal.
// For an undo any keys will do, since the other may have switched its transactions' writes elsewhere.
func (j *judge) overtaken(r *Rewind) bool {
	ours, _ := r.Target()
	startsIn := func(a, b []Span) bool {
		return slices.ContainsFunc(a, func(s Span) bool { return eager.Covers(b, s.Start) })
	}
	return r.Audit != nil && slices.ContainsFunc(j.Rewinds, func(other *Rewind) bool {
		theirs, _ := other.Target()
		return other.At > r.Audit.At && (other.At <= r.Clock || r.Outcome == Unknown) && (r.Undoes != nil || startsIn(ours, theirs) || startsIn(theirs, ours))
	})
}

// leaving is how near the window's edge, in microseconds, a write may be passed over: the edge moves while a search is on its way.
const leaving = 2_000

// checkFoundTo demands that a To of the store's choosing leaves no chosen write behind in the window.
func (j *judge) checkFoundTo(r *Rewind) error {
	if !r.FindsTo || r.Clock == 0 {
		return nil
	}
	for _, key := range j.store.Reach(r.Plan) {
		for _, e := range slices.Backward(j.model[key]) {
			if e.At <= j.horizon(&r.Call)+leaving || e.writer.rewinds { // what lies beneath a rewind may be off already
				break
			}
			if e.At <= r.To && r.Chooses(&eager.Txn{At: e.At, Tag: e.Tag, User: e.User}) && e.writer.acknowledgedBefore(&r.Call) {
				return errors.New("it chose a To after " + e.String())
			}
		}
	}
	return nil
}

// refusal is a call that was refused, or found nothing, at some state that it does not name.
type refusal struct {
	*Call
	of *Rewind
	// from and to bound the timestamp of that state.
	from, to int64
	right    func(*eager.Job) bool
}

// refusals lists the refusals of rewinds and previews that the replay must find a reason for.
func (j *judge) refusals() (all []*refusal) {
	add := func(c *Call, r *Rewind, right func(*eager.Job) bool) {
		d := &refusal{Call: c, of: r, to: c.Clock, right: right}
		spans, to := r.Target()
		for _, t := range j.Txns {
			wrote := slices.ContainsFunc(t.branch(t.Succeeded).Writes, func(w Write) bool { return eager.Covers(spans, w.Key) && !r.Leaves(w.Key) })
			if wrote && t.acknowledgedBefore(c) {
				d.from = max(d.from, t.At)
			}
		}
		if d.from = max(d.from, to); c.Outcome == Unknown {
			d.to = 1 << 62
		}
		all = append(all, d)
	}
	for _, r := range j.Rewinds {
		switch {
		case r.Outcome == NotFound:
			add(&r.Call, r, (*eager.Job).Idle)
		case r.Refused:
			add(&r.Call, r, func(job *eager.Job) bool {
				late := job.Idle() && r.Outcome == Unknown // it may have found nothing only once it was on record
				gone := j.gone(&r.Call)
				return job.Refused() || j.overtaken(r) || j.metPurge(r) || late || job.LacksHistory(gone) || job.LacksLeftHistory(gone) && j.pinsHold(job)
			})
		}
	}
	for _, r := range j.Reads {
		if r.Query == Plan && r.Outcome == NotFound {
			add(&r.Call, r.Of, (*eager.Job).Idle)
		}
	}
	return all
}

// metPurge reports whether the rewind of a saved preview was refused for a purge that was indeed among its keys.
func (j *judge) metPurge(r *Rewind) bool {
	spans, _ := r.Target()
	return r.BlamesPurge && r.Audit != nil && j.Purged != "" && eager.Covers(spans, j.Purged)
}

// explainRefusals drops the refusals that the model explains as it is until a timestamp.
func (j *judge) explainRefusals(refusals []*refusal, until int64) ([]*refusal, error) {
	var err error
	return slices.DeleteFunc(refusals, func(d *refusal) bool {
		if until <= d.from {
			return false
		}
		of := *d.of
		if of.FindsTo && of.To == 0 {
			of.To = j.horizon(d.Call)
		}
		job := j.preview(&of)
		if !d.right(job) && until > d.to && err == nil {
			err = violation("refused for no reason", "%v, %+v: %v; but at no time from %d to %d; at the last, %v", d, of.Plan, d.Err, d.from, d.to, job.Account)
		}
		return d.right(job)
	}), err
}

// checkReport compares a preview with the model at its timestamp, or a listing with the job that committed.
func (j *judge) checkReport(r *Read) error {
	job := j.jobs[r.Of]
	if r.Report.Preview {
		job = j.preview(r.Of)
		j.previews[r] = job
	}
	if err := j.verify(job, j.gone(&r.Call), r.Report, func(got, want Version) bool { return j.same(r, got, want) }); err != nil {
		return violation("wrong account", "%v, of %v, %+v, at %d: %v", r, r.Of, job.Plan, r.At, err)
	}
	return nil
}
