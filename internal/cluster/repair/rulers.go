package repair

import (
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A line is a job, its undos, the undos of those, and so on. One that is an even number of undos away from the job is a run of it.
// Each member stands by itself, until an undo that does not fall short takes back that member, or one that it repeats:
//
//	rewind 2    3 undoes 2    4 undoes 3    5 undoes 3    6 undoes 5    7 undoes 2
//	2 stands    none          4             4 and 5       4             none
//
// A job is in force while any run of it stands. A plain rewind goes back to some time, and so does each member of its line.
// While one stands it revives, in the keys that it changes, whatever stood then and has not been taken back again since.

// ruler is the first job of a line that is in force.
type ruler struct {
	job *pb.Job
	// by is the plain rewind, or the undo of one, that has revived it, or nil.
	by *pb.Job
}

// term is the time for which a member of a line has stood.
type term struct {
	job *pb.Job
	// repeats has the job, and each that is an even number of undos before it in its line.
	repeats []*pb.Job
	// first begins its line, and isRun says that the job is a run of that one.
	first *pb.Job
	isRun bool
	// until and ended are the commits of the first and last undos that took it back, or 0.
	until, ended int64
}

// terms returns those of some jobs, which are in commit order, but for the lines that begin with own.
func (r *rulings) terms(jobs []*pb.Job, own map[*pb.Job]bool) (terms []*term) {
	lines := map[*pb.Job][]*term{}
	for _, job := range jobs {
		line := r.lineOf(job)
		t := &term{job: job, first: line[len(line)-1], isRun: len(line)%2 == 1 && line[len(line)-1].Undoes == 0}
		if own[t.first] {
			continue
		}
		for i := 0; i < len(line); i += 2 {
			t.repeats = append(t.repeats, line[i])
		}
		for _, earlier := range lines[t.first] {
			if len(line) > 1 && !fellShort(job.Account) && slices.Contains(earlier.repeats, line[1]) {
				earlier.until, earlier.ended = cmp.Or(earlier.until, commitOf(job)), commitOf(job)
			}
		}
		terms, lines[t.first] = append(terms, t), append(lines[t.first], t)
	}
	return terms
}

// rulers returns those that some jobs leave in force, but for the lines that begin with own. The jobs are in commit order.
func (r *rulings) rulers(jobs []*pb.Job, own map[*pb.Job]bool) (found []ruler) {
	terms := r.terms(jobs, own)
	over := slices.DeleteFunc(slices.Clone(terms), func(t *term) bool { return t.until == 0 })
	listed, followed := map[ruler]bool{}, map[*term]bool{}
	var stands func(t *term, by *pb.Job, since int64)
	stands = func(t *term, by *pb.Job, since int64) {
		goer, to := t.job, t.first.At-1
		if t.isRun {
			if goer, to = t.first, t.first.To; !listed[ruler{t.first, by}] {
				listed[ruler{t.first, by}], found = true, append(found, ruler{t.first, by})
			}
		}
		if followed[t] || t.first.Fix != nil || t.first.Rule == nil || t.first.Rule.Selective() {
			return
		}
		followed[t] = true
		for _, past := range over {
			if commitOf(past.job) <= to && to < past.until && past.ended < since {
				stands(past, goer, since)
			}
		}
	}
	for _, t := range slices.Backward(terms) { // the latest revives the most, so no term is followed twice
		if t.until == 0 {
			stands(t, nil, commitOf(t.job))
		}
	}
	slices.Reverse(found)
	return slices.DeleteFunc(found, func(x ruler) bool { return x.by != nil && listed[ruler{job: x.job}] })
}

// commitOf takes a job that is still fencing to commit after all others.
func commitOf(job *pb.Job) int64 { return cmp.Or(job.At, math.MaxInt64) }

// fellShort reports whether an undo has put back nothing of what it set out to, or has left some of that because of another job.
// One that only some later writes were in the way of has done all that can be done.
func fellShort(a *pb.Account) bool {
	return a.GetOverruled() || a.GetKept() > 0 && a.GetUndone()+a.GetCut() == 0
}

// lineOf returns a job, the one that it undoes, and so on. It ends early if a record is lost.
func (r *rulings) lineOf(job *pb.Job) []*pb.Job {
	line := []*pb.Job{job}
	for job.Undoes != 0 {
		i, found := slices.BinarySearchFunc(r.records, job.Undoes, func(job *pb.Job, id uint64) int { return cmp.Compare(job.Id, id) })
		if !found {
			break
		}
		job = r.records[i]
		line = append(line, job)
	}
	return line
}
