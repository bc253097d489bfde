package pb

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// FixTagPrefix and a job's id make the tag of a fix's writes.
const FixTagPrefix = "fix:"

// FixClient and the job's id stand for the request that made a fix's versions.
const FixClient = 0xebb0_f1c5_0000_0000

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

// Passes reports whether a page is not held up by a fence. Either may be nil.
func (q *FixQuery) Passes(f *Fence) bool { return q.GetFenced() && f != nil && f.Job == q.Fix.GetJob() }

// maxLaterWriters bounds those that a person is asked to check.
const maxLaterWriters = 1000

// CheckLaterWriters refuses a fix whose account cannot name them all.
func (a *FixAccount) CheckLaterWriters() error {
	if len(a.GetLaterWriters()) <= maxLaterWriters {
		return nil
	}
	return Errorf(Code_REFUSED, "over %d tags and users have put the additive amounts since, which is too many to name; "+
		"if one set an amount outright, the fix would subtract too much: fix fewer keys at a time", maxLaterWriters)
}

// AddLaterWriter adds a writer's writes to a list, which it keeps in order. It keeps one too many at most. It does not modify w.
func AddLaterWriter(list []*LaterWriter, w *LaterWriter) []*LaterWriter {
	i, found := slices.BinarySearchFunc(list, w, func(a, b *LaterWriter) int {
		return cmp.Or(strings.Compare(a.Tag, b.Tag), strings.Compare(a.User, b.User))
	})
	if found {
		list[i].Writes, list[i].First = list[i].Writes+w.Writes, min(list[i].First, w.First)
		return list
	}
	list = slices.Insert(list, i, w.CloneVT())
	return list[:min(len(list), maxLaterWriters+1)]
}

// FormatLaterWriters shows in a message whose writes some are.
func FormatLaterWriters(writers []*LaterWriter) string {
	phrases := make([]string, len(writers))
	for i, w := range writers {
		if phrases[i] = "tagged " + strconv.Quote(w.Tag); w.Tag == "" {
			phrases[i] = "without a tag"
		}
		if w.User != "" {
			phrases[i] += " by " + strconv.Quote(w.User)
		}
	}
	return strings.Join(phrases, " or ")
}

// MostEarlier bounds KeyChange.earlier.
const MostEarlier = 15
