package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A line is a job, its undos, the undos of those, and so on. One that is an even number of undos away from the job puts that in force.
// Any other ends that, unless it fell short. A plain rewind to a time when the job was in force revives it, in the keys that it changes.

// ruler is the first job of a line that is in force.
type ruler struct {
	job *pb.Job
	// by is the plain rewind that has revived it, or nil.
	by *pb.Job
}

// term is a time for which a job was in force, from one commit until another.
type term struct {
	job         *pb.Job
	from, until int64
}

// rulers returns those that some jobs leave in force, but for the lines that begin with own. The jobs are in commit order.
func (r *rulings) rulers(jobs []*pb.Job, own map[*pb.Job]bool) (found []ruler) {
	var past []term
	since, ended := map[*pb.Job]int64{}, map[*pb.Job]int64{}
	for _, job := range jobs {
		first, inForce := r.firstOfLine(job)
		if own[first] || !inForce && fellShort(job.Account) {
			continue
		}
		if from, was := since[first]; was {
			past = append(past, term{first, from, commitOf(job)})
			found = slices.DeleteFunc(found, func(x ruler) bool { return x.job == first })
		}
		if inForce {
			since[first], found = commitOf(job), append(found, ruler{job: first})
		} else {
			delete(since, first)
			ended[first] = commitOf(job)
		}
	}
	asked := map[*pb.Job]bool{}
	for i := 0; i < len(found); i++ { // a plain rewind that is revived revives others in turn
		plain := found[i].job
		if plain.Fix != nil || plain.Rule == nil || plain.Rule.Selective() || asked[plain] {
			continue
		}
		asked[plain] = true
		for _, t := range past {
			if _, stands := since[t.job]; !stands && t.from <= plain.To && plain.To < t.until && ended[t.job] < commitOf(plain) {
				found = append(found, ruler{t.job, plain})
			}
		}
	}
	return found
}

// commitOf takes a job that is still fencing to commit after all others.
func commitOf(job *pb.Job) int64 { return cmp.Or(job.At, math.MaxInt64) }

// fellShort reports whether an undo has put back nothing of what it set out to, or has left some of that because of another job.
// One that only some later writes were in the way of has done all that can be done.
func fellShort(a *pb.Account) bool {
	return a.GetOverruled() || a.GetKept() > 0 && a.GetUndone()+a.GetCut() == 0
}

// firstOfLine also reports whether a job leaves that one in force.
func (r *rulings) firstOfLine(job *pb.Job) (first *pb.Job, inForce bool) {
	for inForce = true; job.Undoes != 0; inForce = !inForce {
		i, found := slices.BinarySearchFunc(r.records, job.Undoes, func(job *pb.Job, id uint64) int { return cmp.Compare(job.Id, id) })
		if !found {
			return job, false
		}
		job = r.records[i]
	}
	return job, inForce
}
