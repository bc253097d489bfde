package keys

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// These keep the prefixes that every rewind leaves within a rewind's record. They hold for the counters too.
const (
	maxAlwaysLeft       = 100
	maxAlwaysLeftPrefix = 256
)

// AlwaysLeft returns the set of keys that Settings.always_leave stands for.
func AlwaysLeft(prefixes [][]byte) (spans []*pb.Span) {
	for _, prefix := range prefixes {
		spans = append(spans, Prefix(prefix))
	}
	return Normalize(spans)
}

// LeftByPlain narrows all that a rewind without a filter leaves to what its request must name: that which meets its spans.
func LeftByPlain(spans, asked, all []*pb.Span) []*pb.Span {
	var added []*pb.Span
	for _, s := range Subtract(all, asked) {
		if met := Overlapping(spans, s); len(met) > 0 {
			added = append(added, Intersect(s, Hull(met)))
		}
	}
	if len(added) == 0 {
		return asked
	}
	return Normalize(slices.Concat(asked, added))
}

// CheckGetLeftKeys refuses that request if it is malformed or past a limit.
func CheckGetLeftKeys(req *pb.GetLeftKeys) error {
	if err := CheckSpans(req.GetSpans()); err != nil {
		return err
	}
	return checkLeave(req.GetSpans(), req.GetLeave())
}

// These name a list of prefixes in the errors of ChangePrefixes.
const (
	AlwaysLeftPrefixes = "prefixes that are always left"
	CounterPrefixes    = "prefixes of counters"
)

// ChangePrefixes returns one of the settings' lists with some prefixes added and others removed.
func ChangePrefixes(prefixes, add, remove [][]byte, list string) (changed [][]byte, err error) {
	changed = slices.Clone(prefixes)
	for _, prefix := range remove {
		isIt := func(other []byte) bool { return bytes.Equal(prefix, other) }
		if changed = slices.DeleteFunc(changed, isIt); !slices.ContainsFunc(prefixes, isIt) {
			return nil, pb.Errorf(pb.Code_NOT_FOUND, "%.100q is not one of the %s", prefix, list)
		}
	}
	for _, prefix := range add {
		if len(prefix) == 0 {
			return nil, invalid("one of the %s is empty", list)
		}
		changed, err = append(changed, prefix), cmp.Or(err, within("one of the "+list, len(prefix), "bytes", maxAlwaysLeftPrefix))
	}
	slices.SortFunc(changed, bytes.Compare)
	changed = slices.CompactFunc(changed, bytes.Equal)
	return changed, cmp.Or(err, within("the list of "+list, len(changed), "prefixes", maxAlwaysLeft))
}
