package eager

import "slices"

// rival is a rewind that an undo must not reverse. If by is set, it has been undone, and that plain rewind has gone back to before then.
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

// lastWord returns the last job in a time that made, redid or really undid a rewind, or nil. A user has not got an undo
// that another job stood in the way of, or that only kept what it found.
func (s *Store) lastWord(rewind *Job, after, upTo int64) (last *Job, inForce bool) {
	for _, j := range slices.Backward(s.jobs) {
		first, inForce := j.origin()
		failed := j.overruled || len(j.Kept) > 0 && len(j.Undone)+len(j.Cut) == 0
		if first == rewind && after < j.At && j.At <= upTo && (inForce || !failed) {
			return j, inForce
		}
	}
	return nil, false
}

// rivalsOf returns the rewinds that have been made or redone since an undo's victim, and stand.
// One that went back only to after the victim was content with whatever that had done.
func (s *Store) rivalsOf(victim *Job) (rivals []rival) {
	own, _ := victim.origin()
	now, undone := s.jobs[len(s.jobs)-1].At, map[*Job]int64{}
	for _, j := range s.jobs {
		if last, inForce := s.lastWord(j, victim.At, now); j != own && inForce {
			rivals = append(rivals, rival{job: j})
		} else if j != own && last != nil {
			undone[j] = last.At
		}
	}
	for i := 0; i < len(rivals); i++ {
		by := rivals[i].job
		for _, j := range s.jobs {
			if at, isUndone := undone[j]; isUndone && by.plain() && at < by.At && !slices.Contains(rivals, rival{j, by}) {
				if _, stood := s.lastWord(j, victim.At, by.To); stood {
					rivals = append(rivals, rival{j, by})
				}
			}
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
