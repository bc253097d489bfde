package rewind

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/runner"
)

// A job's records in the meta range. All but its beat, its priority and its pin are kept for ever.
const (
	lastIDKey   = "rewind/last"
	jobPrefix   = "rewind/job/"   // + id: the pb.Job, with only its first spans, since it is rewritten often
	spansPrefix = "rewind/spans/" // + id + chunk: a pb.Job with nothing but spans, if the first are not all
	tokenPrefix = "rewind/token/" // + user + token: the id
)

const beats runner.Beats = "rewind/beat/"

const (
	listedSpans = 4
	// chunkSpans keeps a record within keys.MaxValue even if every key is of the greatest length.
	chunkSpans = 256
	// These keep a record small however long its job struggles.
	maxSetbacks = 12
	maxWhy      = 300
)

func keyOf(prefix string, id uint64) string { return fmt.Sprintf("%s%020d", prefix, id) }

func pinName(id uint64) string { return fmt.Sprint("rewind/", id) }

func encodeID(id uint64) []byte { return strconv.AppendUint(nil, id, 10) }

// decodeID gives 0, which no job has, for an absent record.
func decodeID(value []byte) uint64 {
	id, _ := strconv.ParseUint(string(value), 10, 64)
	return id
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	value, _ := m.MarshalVT() // generated marshalling has no failing path
	return value
}

func undecided(job *pb.Job) bool {
	return job.Phase == pb.Job_ARMING || job.Phase == pb.Job_FENCING
}

func ended(job *pb.Job) bool { return !undecided(job) && job.Phase != pb.Job_RESOLVING }

// outcome is what becomes of the fences of an attempt that can no longer be decided.
func outcome(job *pb.Job, attempt uint64) *pb.Outcome {
	if job.At != 0 && job.Attempt == attempt {
		return &pb.Outcome{At: job.At, Succeeded: true}
	}
	return &pb.Outcome{}
}

// noteSetback adds to a job's record why its present attempt and phase went wrong.
func (j *Jobs) noteSetback(job *pb.Job, why string) {
	if len(job.Setbacks) >= maxSetbacks {
		job.Setbacks = slices.Delete(job.Setbacks, 1, 2) // the first is often the cause of the rest
	}
	why = strings.ToValidUTF8(why[:min(len(why), maxWhy)], "")
	job.Setbacks = append(job.Setbacks, &pb.Setback{At: j.cfg.Clock.Now(), Attempt: job.Attempt, Phase: job.Phase, Why: why})
}

func getJob(tx *meta.Tx, id uint64) (*pb.Job, error) {
	e, err := tx.Get(keyOf(jobPrefix, id))
	if err != nil {
		return nil, err
	}
	return jobIn(e, id)
}

func jobIn(e meta.Entry, id uint64) (*pb.Job, error) {
	if e.At == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no rewind %d", id)
	}
	return meta.Decode[pb.Job](e)
}

// putJob stores a job.
func putJob(tx *meta.Tx, job *pb.Job) {
	tx.PutMessage(keyOf(jobPrefix, job.Id), job)
	noteRunning(tx, job)
}

// noteRunning goes with each write of a job. One that runs has a beat and a pin, and one that has ended has neither.
func noteRunning(tx *meta.Tx, job *pb.Job) {
	if ended(job) {
		beats.Delete(tx, job.Id)
		tx.DropPin(pinName(job.Id))
		if job.List != nil {
			dropList(tx, job.List)
		}
	} else {
		beats.Put(tx, job.Id)
	}
}

// putSpans gives a new job its spans.
func putSpans(tx *meta.Tx, job *pb.Job, spans []*pb.Span) {
	job.Spans, job.SpanCount = spans[:min(len(spans), listedSpans)], uint64(len(spans))
	if len(spans) <= listedSpans {
		return
	}
	for n, chunk := range slices.Collect(slices.Chunk(spans, chunkSpans)) {
		tx.Put(fmt.Sprintf("%s/%06d", keyOf(spansPrefix, job.Id), n), encode(&pb.Job{Spans: chunk}))
	}
}

// allSpans returns all of a job's spans, which never change.
func (j *Jobs) allSpans(ctx context.Context, job *pb.Job) ([]*pb.Span, error) {
	if uint64(len(job.Spans)) == job.SpanCount {
		return job.Spans, nil
	}
	entries, err := j.cfg.Meta.List(ctx, keyOf(spansPrefix, job.Id))
	if err != nil {
		return nil, err
	}
	var spans []*pb.Span
	for _, e := range entries {
		chunk, err := meta.Decode[pb.Job](e)
		if err != nil {
			return nil, err
		}
		spans = append(spans, chunk.Spans...)
	}
	if uint64(len(spans)) != job.SpanCount {
		return nil, fmt.Errorf("rewind %d has %d spans on record, not %d", job.Id, len(spans), job.SpanCount)
	}
	return spans, nil
}

// change applies edit to a job's current record, atomically, and returns the result. edit may run more than once.
func (j *Jobs) change(ctx context.Context, id uint64, edit func(*pb.Job)) (*pb.Job, error) {
	job, _, err := j.changeFrom(ctx, id, meta.Entry{}, func(_ *meta.Tx, job *pb.Job) { edit(job) })
	return job, err
}

// changeFrom also returns the record as it is stored, to be the guess of the next call. A guess, unless it is empty, saves a
// round trip: it is edited without a read, and the write fails if it was out of date. edit may write to tx only if it changes the job.
func (j *Jobs) changeFrom(ctx context.Context, id uint64, guess meta.Entry, edit func(*meta.Tx, *pb.Job)) (job *pb.Job, stored meta.Entry, err error) {
	var writer *meta.Tx
	apply := func(tx *meta.Tx) error {
		if job, err = jobIn(stored, id); err != nil {
			return err
		}
		before, hadPriority, wasUndecided := encode(job), job.Priority, undecided(job)
		edit(tx, job)
		if notePriority(tx, job, hadPriority); !undecided(job) {
			job.Progress = nil
		}
		if after := encode(job); !slices.Equal(before, after) {
			tx.Replace(stored, after)
			noteRunning(tx, job)
			writer, stored.Value = tx, after
		}
		if !wasUndecided || undecided(job) {
			return nil
		} else if err := tx.Confirm(); err != nil { // a cancellation may need a ticket
			return err
		}
		return j.logDecision(tx, job)
	}
	err = j.cfg.Meta.Update(ctx, func(tx *meta.Tx) error {
		if writer, stored, guess = nil, guess, (meta.Entry{}); stored.At != 0 {
			if err := apply(tx); err != nil || writer != nil { // only a write would test the guess
				return err
			}
		}
		if stored, err = tx.Peek(keyOf(jobPrefix, id)); err != nil {
			return err
		}
		return apply(tx)
	})
	if err != nil {
		return nil, meta.Entry{}, err
	}
	if writer != nil {
		if stored.At = writer.CommittedAt(); ended(job) {
			j.runner.Wake(id)
		}
	}
	return job, stored, nil
}

func (j *Jobs) read(ctx context.Context, id uint64) (*pb.Job, error) {
	return j.change(ctx, id, func(*pb.Job) {})
}

func (j *Jobs) ageOf(e meta.Entry) time.Duration {
	return time.Duration(j.cfg.Clock.Now()-e.At) * time.Microsecond
}
