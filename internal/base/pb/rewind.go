package pb

import "strings"

// FenceID returns the lock id of an attempt at a rewind.
func FenceID(job, attempt uint64) *LockID {
	// It sets them apart from the random ones of transactions.
	const salt = 0xebb0_4e71_0000_0000
	return &LockID{High: salt ^ job, Low: attempt}
}

// UndoRule returns the rule of a rewind that undoes a committed job. The versions of a job of disk format 1 do not say
// what they switched, so they are taken back as writes.
func (j *Job) UndoRule(dependents Rule_Dependents) *Rule {
	if j.Fix != nil {
		return &Rule{Filter: &Filter{Tags: []string{FixTag(j.Id)}}, Dependents: dependents}
	}
	if j.Rule == nil {
		return &Rule{Filter: &Filter{Tags: []string{RewindTag(j.Id)}}, Dependents: dependents}
	}
	return &Rule{Undoes: j.At, Dependents: dependents}
}

// Selective reports whether a rewind switches some writes and not others, and so needs a planner.
func (r *Rule) Selective() bool { return r.GetUndoes() != 0 || !r.GetFilter().Empty() }

// UndoesFormat1 reports whether a rewind takes back the versions of one of disk format 1. Those count as one transaction,
// since they do not say whose writes they took back.
func (r *Rule) UndoesFormat1() bool {
	tags := r.GetFilter().GetTags()
	return len(tags) == 1 && strings.HasPrefix(tags[0], RewindTagPrefix)
}

// ByKey reports whether a rewind decides each key apart. An undo of format 1 does, and is refused if that cuts it unasked.
func (r *Rule) ByKey() bool {
	return r.Selective() && (r.Dependents == Rule_CUT || r.Dependents == Rule_KEEP && r.UndoesFormat1())
}
