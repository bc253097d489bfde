package rewind

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A pin keeps the undo of each rewind that commits at its time or later. That takes more than the pin says:
//
//   - An undo goes back to just before the commit.
//   - If other rewinds have left the window, it reads its transactions' writes, to see that those rewinds had none of them.
//     No record says where those are, so this goes for every pin, whatever its keys: see keeping.go.
//   - That of a list reads all of the list's outline, which only its own user, administrators and those who could pin all of it are given.

// UndoNeeds is what to add to a pin for that.
type UndoNeeds struct {
	// Instead has what to pin in its place, the best first, if it is at a rewind's commit.
	Instead []*pb.Pin
	// Outlines are those of the lists that it touches.
	Outlines []*pb.Span
	// KeepsFrom is as in pb.Pin.
	KeepsFrom int64
}

// UndoNeeds returns those of a pin. Nil rights allow anything.
func (j *Jobs) UndoNeeds(ctx context.Context, pin *pb.Pin, rights *pb.PinRights) (needs UndoNeeds, _ error) {
	from := pin.At
	if policy := j.cfg.Policy(); from == 0 {
		from = keys.IndexPins(policy.GetPins()).From(pin.Spans, policy.GetHorizon())
	}
	var lists []*pb.Job
	var exact *pb.Job
	err := j.eachUndoable(ctx, from, func(job *pb.Job, _ int64, atFrom bool) {
		if atFrom && pin.At != 0 {
			exact = job
		}
		if job.List != nil {
			lists = append(lists, job)
		}
		if job.To < cmp.Or(needs.KeepsFrom, from) && mayKeep(pin) {
			needs.KeepsFrom = job.To
		}
	})
	if err != nil {
		return needs, err
	}
	for _, job := range lists {
		outline, err := j.allSpans(ctx, job)
		if err != nil {
			return needs, err
		}
		mayPinAll := rights == nil || len(keys.Subtract(outline, rights.History)) == 0
		met := slices.DeleteFunc(outline, func(s *pb.Span) bool { return len(keys.Overlapping(pin.Spans, s)) == 0 })
		if !mayPinAll && len(keys.Subtract(met, rights.Administers)) > 0 {
			if namesake, err := j.cfg.Meta.WasNamesake(ctx, job.User, job.Requested); err != nil {
				return needs, err
			} else if namesake || rights.User != job.User {
				continue
			}
		}
		met = keys.Subtract(met, job.Leave)
		if needs.Outlines = keys.Normalize(slices.Concat(needs.Outlines, met)); job == exact {
			wide := keys.Normalize(slices.Concat(pin.Spans, met))
			needs.Instead = []*pb.Pin{{Spans: wide, At: job.To}, {Spans: wide, At: from - 1}}
		}
	}
	if exact != nil {
		needs.Instead = append(needs.Instead, &pb.Pin{Spans: pin.Spans, At: exact.To}, &pb.Pin{Spans: pin.Spans, At: from - 1})
	}
	return needs, nil
}

// eachUndoable visits the rewinds that committed from a timestamp on, or still may. For an undo it visits the rewind whose writes that
// switched. last is the latest of those commits, and atFrom says that one was at that very timestamp.
func (j *Jobs) eachUndoable(ctx context.Context, from int64, visit func(job *pb.Job, last int64, atFrom bool)) error {
	const page = 1000
	// An undo has a higher id than its rewind, and so is read first.
	type commits struct {
		last   int64
		atFrom bool
	}
	undone := map[uint64]commits{}
	for below := keyOf(jobPrefix, 1<<63); ; {
		entries, err := j.cfg.Meta.List(ctx, jobPrefix, meta.Reverse(), meta.Limit(page), meta.Below(below))
		if err != nil {
			return err
		}
		jobs, err := meta.DecodeAll[pb.Job](entries)
		if err != nil {
			return err
		}
		for _, job := range jobs {
			c := undone[job.Id]
			if c.last, c.atFrom = max(c.last, job.At), c.atFrom || job.At != 0 && job.At == from; undecided(job) {
				c.last = math.MaxInt64
			}
			switch other := undone[job.Undoes]; {
			case c.last < max(from, 1):
			case job.Undoes != 0:
				undone[job.Undoes] = commits{max(c.last, other.last), c.atFrom || other.atFrom}
			default:
				visit(job, c.last, c.atFrom)
			}
		}
		if len(entries) < page {
			return nil
		}
		below = entries[page-1].Key
	}
}
