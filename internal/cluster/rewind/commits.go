package rewind

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A pin keeps the undo of each rewind that commits at its time or later. That takes more than the pin says:
//
//   - An undo goes back to just before the commit.
//   - If other rewinds have left the window, it reads its transactions' writes, to see that those rewinds had none of them.
//   - That of a list reads all of the list's outline, which only its own user and administrators are given.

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
	var lists, older []*pb.Job
	var exact *pb.Job
	err := j.eachUndoable(ctx, from, func(job *pb.Job, atFrom bool) {
		if atFrom && pin.At != 0 {
			exact = job
		}
		if job.List != nil {
			lists = append(lists, job)
		}
		if job.To < from && mayKeep(j.cfg.Policy(), pin) {
			older = append(older, job)
		}
	})
	if err != nil {
		return needs, err
	}
	slices.SortStableFunc(older, func(a, b *pb.Job) int { return cmp.Compare(a.To, b.To) })
	for _, job := range older {
		spans, err := j.allSpans(ctx, job)
		if err != nil {
			return needs, err
		} else if keys.Meet(spans, pin.Spans) {
			needs.KeepsFrom = job.To
			break
		}
	}
	for _, job := range lists {
		outline, err := j.allSpans(ctx, job)
		if err != nil {
			return needs, err
		}
		met := slices.DeleteFunc(outline, func(s *pb.Span) bool { return len(keys.Overlapping(pin.Spans, s)) == 0 })
		if rights != nil && rights.User != job.User && len(keys.Subtract(met, rights.Administers)) > 0 {
			continue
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

func mayKeep(policy *pb.Policy, pin *pb.Pin) bool {
	return policy.ClusterVersion() >= pb.Version3 && keys.PinKind(pin.Name) == keys.NamedPin
}

// keepUnderPins gives a KeepsFrom to the pins that were there before a rewind of some spans. Nothing waits for it.
func (j *Jobs) keepUnderPins(job *pb.Job, spans []*pb.Span) {
	policy := j.cfg.Policy()
	var pins []*pb.Pin
	for _, pin := range policy.GetPins() {
		if mayKeep(policy, pin) && (job.Undoes != 0 || job.To < keys.KeptFrom(pin)) && keys.Meet(pin.Spans, spans) {
			pins = append(pins, pin)
		}
	}
	if len(pins) == 0 {
		return
	}
	j.spawn(func() {
		ctx, cancel := j.rt.WithTimeout(j.ctx, keepPatience)
		defer cancel()
		var err error
		for err == nil && job.Undoes != 0 {
			job, err = j.read(ctx, job.Undoes)
		}
		for _, pin := range pins {
			if err == nil && job.To < keys.KeptFrom(pin) {
				err = j.cfg.Meta.KeepUnderPin(ctx, pin.Name, spans, job.To)
			}
		}
		if err != nil && j.ctx.Err() == nil {
			j.cfg.Logger.Warn("pins may not keep all that an undo needs; add them again", "error", err)
		}
	})
}

const keepPatience = time.Minute

// eachUndoable visits the rewinds that committed from a timestamp on, or still may. For an undo it visits the rewind whose writes that
// switched. atFrom says that the commit was at that very timestamp.
func (j *Jobs) eachUndoable(ctx context.Context, from int64, visit func(job *pb.Job, atFrom bool)) error {
	const page = 1000
	// An undo has a higher id than its rewind, and so is read first.
	undone := map[uint64]bool{}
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
			atFrom, reached := undone[job.Id]
			switch atFrom = atFrom || job.At != 0 && job.At == from; {
			case !reached && !undecided(job) && job.At < max(from, 1):
			case job.Undoes != 0:
				undone[job.Undoes] = undone[job.Undoes] || atFrom
			default:
				visit(job, atFrom)
			}
		}
		if len(entries) < page {
			return nil
		}
		below = entries[page-1].Key
	}
}
