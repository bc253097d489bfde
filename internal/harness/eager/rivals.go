package eager

import "slices"

// rival is a rewind that an undo must not reverse. If by is set, it has been undone, and that plain rewind, or undo of one, has gone back to before then.
type rival struct{ job, by *Job }

func (r rival) holds(w *write) bool {
	return r.job.asksFor(w) && (r.by == nil || slices.ContainsFunc(r.by.Changes, func(c Change) bool { return c.Key == w.Key }))
}

// origin returns the rewind that a job is, undoes or redoes, and whether the job sets out to have it in force.
func (j *Job) origin() (first *Job, inForce bool) {
	for first, inForce = j, true; first.Undoes != nil; inForce = !inForce {
		first = first.Undoes
	}
	return first, inForce
}

// Overruled reports whether an undo has kept a write because of another job.
func (j *Job) Overruled() bool { return j.overruled }

// takesBack reports whether a job has really undone another, or one that the other has redone. A user has not got an undo
// that another job stood in the way of, or that only kept what it found.
func (j *Job) takesBack(other *Job) bool {
	failed := j.overruled || len(j.Kept) > 0 && len(j.Undone)+len(j.Cut) == 0
	for other != j.Undoes && other.Undoes != nil && other.Undoes.Undoes != nil {
		other = other.Undoes.Undoes
	}
	return other == j.Undoes && !failed
}

// takenBack reports whether a job has been taken back in some time.
func (s *Store) takenBack(j *Job, after, upTo int64) bool {
	return slices.ContainsFunc(s.jobs, func(u *Job) bool { return after < u.At && u.At <= upTo && u.takesBack(j) })
}

// rivalsOf returns the rewinds that have been made or redone since an undo's victim, and stand.
// One that went back only to after the victim was content with whatever that had done.
func (s *Store) rivalsOf(victim *Job) (rivals []rival) {
	own, _ := victim.origin()
	now := s.jobs[len(s.jobs)-1].At
	later := slices.DeleteFunc(slices.Clone(s.jobs), func(j *Job) bool {
		first, _ := j.origin()
		return j.At <= victim.At || first == own
	})
	// stands takes a job's work to be there since some time, by itself or because another went back to it.
	var stands func(j, by *Job, since int64)
	stands = func(j, by *Job, since int64) {
		first, inForce := j.origin()
		to := first.At - 1
		if inForce {
			rivals, j, to = append(rivals, rival{first, by}), first, min(to, first.To)
		}
		for _, earlier := range later {
			if first.plain() && earlier.At <= to && !s.takenBack(earlier, earlier.At, to) && !s.takenBack(earlier, since, now) {
				stands(earlier, j, since)
			}
		}
	}
	for _, j := range later {
		if !s.takenBack(j, j.At, now) {
			stands(j, nil, j.At)
		}
	}
	return slices.DeleteFunc(rivals, func(r rival) bool { return r.job.To >= victim.At })
}

// tiedDown reports whether an undo cannot switch an add because of a revert's add, or the other way round, that it has no say in.
func (s *Store) tiedDown(j *Job, w *write) bool {
	open := func(x *write) bool { return j.Undoes.on[x] && x.on() || j.Undoes.off[x] && !x.on() }
	return open(w) && slices.ContainsFunc(s.chains[w.Key], func(x *write) bool {
		switch {
		case open(x):
			return false
		case w.on():
			return x.on() && slices.Contains(x.opposes, w)
		case x.on():
			return slices.ContainsFunc(x.opposes, func(add *write) bool { return slices.Contains(w.opposes, add) })
		}
		return slices.Contains(w.opposes, x)
	})
}
