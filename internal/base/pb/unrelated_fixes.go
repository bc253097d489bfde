package pb

import "slices"

// An earlier fix holds all that lies beneath it in a key, since it may have reverted that already. Its record can show that it has not.

// MaxUnrelated bounds Fix.unrelated.
const MaxUnrelated = 32

// IsUnrelated reports whether a job is a revert that had committed by a later one's snapshot, and has taken out nothing that the later one would.
// They then have no writer, no time or no field in common.
func (j *Job) IsUnrelated(later *Fix, to int64, filter *Filter) bool {
	earlier, revert, chosen := j.GetFix().GetRevert(), later.GetRevert(), j.GetRule().GetFilter()
	if earlier == nil || revert == nil || j.At <= to || j.At > later.At {
		return false
	}
	endsBy := func(f *Filter, at int64) bool { return f.GetUntil() != 0 && f.Until <= at }
	return !chosen.SharesTagWith(filter) || apart(chosen.GetUsers(), filter.GetUsers()) || endsBy(chosen, to) || endsBy(filter, j.To) || apart(earlier.named(), revert.named())
}

// named returns the fields that a revert is limited to, if it is.
func (r *FixRevert) named() []string {
	if len(r.Fields) == 0 {
		return nil
	}
	return slices.Concat(r.Fields, r.Additive)
}

// apart reports whether two lists have no name in common. An empty one stands for all names.
func apart(these, those []string) bool {
	return len(these) > 0 && len(those) > 0 && !slices.ContainsFunc(these, func(name string) bool { return slices.Contains(those, name) })
}
