package pb

import (
	"strconv"
	"strings"
)

// FixTagPrefix and a job's id make the tag of a fix's writes.
const FixTagPrefix = "fix:"

// FixTag returns the tag of a fix's writes.
func FixTag(job uint64) string { return FixTagPrefix + strconv.FormatUint(job, 10) }

// FixOfTag returns the fix whose writes have a tag, or 0 if no fix would use it.
func FixOfTag(tag string) uint64 {
	digits, found := strings.CutPrefix(tag, FixTagPrefix)
	if !found || strings.HasPrefix(digits, "0") {
		return 0
	}
	job, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0
	}
	return job
}

// Undoable reports whether a job has changed the data, and will change no more.
func (j *Job) Undoable() bool {
	if j.GetFix() != nil {
		return j.FixAccount.GetEnded() != 0 && j.FixAccount.First != 0
	}
	return j.GetAt() != 0
}

// UndoTo returns the time that an undo of the job goes back to.
func (j *Job) UndoTo() int64 {
	if j.Fix != nil {
		return j.FixAccount.GetFirst() - 1
	}
	return j.At - 1
}
