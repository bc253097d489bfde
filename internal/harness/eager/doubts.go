package eager

import "slices"

// These are for a job that has just been applied, and say what its switches would have meant to earlier transactions.

// Before returns what a key would have held just before a timestamp, had its writes always been switched as they now are.
// switched says that the job has switched one of those writes.
func (j *Job) Before(key string, at int64) (v Version, switched bool) {
	for _, w := range j.store.chains[key] {
		if w.at() >= at || w.passes() {
			continue
		}
		if _, off := j.off[w]; off {
			switched = true
		} else if _, on := j.on[w]; on {
			switched = true
		}
		if w.on() {
			v, _ = w.apply(v)
		}
	}
	return v, switched
}

// LeavesGood reports whether the transaction of some name is not one that the job chose in its keys, and is in force: wholly, or in a key that is not left.
func (j *Job) LeavesGood(name string) bool {
	i := slices.IndexFunc(j.store.units, func(u *unit) bool { return u.Name == name })
	if i < 0 {
		return false
	}
	u := j.store.units[i]
	chosen := j.Undoes == nil && j.choosesWrite(u.Txn, "") && slices.ContainsFunc(u.writes, func(w *write) bool { return j.reaches(w.Key) })
	whole := !slices.ContainsFunc(u.writes, func(w *write) bool { return !w.on() })
	return !chosen && (whole || slices.ContainsFunc(u.writes, func(w *write) bool { return w.on() && !j.first().Leaves(w.Key) }))
}
