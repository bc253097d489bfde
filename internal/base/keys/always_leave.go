package keys

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// These keep the prefixes that every rewind leaves within a rewind's record.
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

// NotCounters adds, to the keys that a user says are no counters, those that the settings do.
func NotCounters(said []*pb.Span, s *pb.Settings) []*pb.Span {
	if !s.GetCountersNamed() {
		return said
	}
	return Normalize(slices.Concat(said, Subtract([]*pb.Span{All()}, AlwaysLeft(s.AlwaysLeave))))
}

// LeftByPlain narrows the result of WithAlwaysLeft for a rewind without a filter. That keeps no transaction whole, so it needs only what meets its spans.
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

// WithAlwaysLeft adds those keys to the ones that a rewind of spans was asked to leave.
func WithAlwaysLeft(spans, leave []*pb.Span, prefixes [][]byte) ([]*pb.Span, error) {
	if len(prefixes) == 0 {
		return leave, nil
	}
	all := Normalize(slices.Concat(leave, AlwaysLeft(prefixes)))
	if len(Subtract(spans, all)) == 0 {
		return nil, invalid("the cluster's settings have every rewind leave these keys; to change them all the same, add --ignore-always-leave")
	}
	return all, checkLeave(spans, all)
}

// CheckGetLeftKeys refuses that request if it is malformed or past a limit.
func CheckGetLeftKeys(req *pb.GetLeftKeys) error {
	if err := CheckSpans(req.GetSpans()); err != nil {
		return err
	}
	return checkLeave(req.GetSpans(), req.GetLeave())
}

// ChangeAlwaysLeft returns Settings.always_leave with some prefixes added and others removed.
func ChangeAlwaysLeft(prefixes, add, remove [][]byte) (changed [][]byte, err error) {
	changed = slices.Clone(prefixes)
	for _, prefix := range remove {
		isIt := func(other []byte) bool { return bytes.Equal(prefix, other) }
		if changed = slices.DeleteFunc(changed, isIt); !slices.ContainsFunc(prefixes, isIt) {
			return nil, pb.Errorf(pb.Code_NOT_FOUND, "%.100q is not one of the prefixes that are always left", prefix)
		}
	}
	for _, prefix := range add {
		if len(prefix) == 0 {
			return nil, invalid("a prefix to leave is empty")
		}
		changed, err = append(changed, prefix), cmp.Or(err, within("a prefix to leave", len(prefix), "bytes", maxAlwaysLeftPrefix))
	}
	slices.SortFunc(changed, bytes.Compare)
	changed = slices.CompactFunc(changed, bytes.Equal)
	return changed, cmp.Or(err, within("the list of what is always left", len(changed), "prefixes", maxAlwaysLeft))
}
