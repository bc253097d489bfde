package check

import (
	"fmt"
	"maps"
	"slices"
)

// checkReads compares each answer with the model at the timestamp that it reports.
func (j *judge) checkReads() error {
	for _, r := range j.Reads {
		if r.Outcome != OK {
			continue
		}
		if r.At <= 0 || r.AsOf != 0 && r.At != r.AsOf {
			return violation("read timestamp", "%v asked for %d and was answered at %d", r, r.AsOf, r.At)
		}
		keys := j.keysIn(r.Spans...)
		if r.Reverse {
			slices.Reverse(keys)
		}
		var mismatch string
		switch r.Query {
		case Get, Scan, Count:
			keys, mismatch = j.compareRows(r, keys)
		case History:
			mismatch = j.compareHistory(r, keys[0])
		case Diff:
			mismatch = j.compareChanges(r, keys)
		case Activity:
			mismatch = j.compareActivity(r, keys)
		case Transactions:
			if err := j.store.VerifyListing(r.Report.Txns, r.Spans, r.Since, r.At, r.Filter); err != nil {
				mismatch = err.Error()
			}
		case Plan: // the replay has checked it
		}
		if mismatch != "" {
			return violation("wrong answer", "%v: %v of %q at %d: %s", r, r.Query, r.Spans, r.At, mismatch)
		}
		if r.AsOf == 0 {
			j.serialize(&r.Call, r.At, keys)
		}
	}
	return nil
}

// same reports whether a reader may be shown got where the model has want. A deletion that has left
// the window may have been collected, and then reads as never written.
func (j *judge) same(r *Read, got, want Version) bool {
	return got == want || got == Version{} && !want.Exists && want.At <= j.horizon(&r.Call)
}

// firstDifference describes the first place where two lists differ, or returns "".
func firstDifference[T any](got, want []T, same func(got, want T) bool) string {
	for i := range max(len(got), len(want)) {
		switch {
		case i == len(got):
			return fmt.Sprintf("%+v is missing", want[i])
		case i == len(want):
			return fmt.Sprintf("%+v should not be there", got[i])
		case !same(got[i], want[i]):
			return fmt.Sprintf("got %+v, want %+v", got[i], want[i])
		}
	}
	return ""
}

func (r Row) String() string { return r.Key + "=" + r.Version.String() }

// compareRows also returns the keys that the answer depends on, which a limit cuts short.
func (j *judge) compareRows(r *Read, keys []string) (read []string, mismatch string) {
	var want []Row
	for i, key := range keys {
		if v := j.model.get(key, r.At); v.Exists || r.Query == Get {
			if r.Query != Get { // a scan's rows have no more than this
				v = Version{At: v.At, Exists: true, Value: v.Value, Tag: v.Tag}
			}
			if want = append(want, Row{key, v}); len(want) == r.Limit {
				keys = keys[:i+1]
				break
			}
		}
	}
	if r.Query == Count {
		return keys, firstDifference([]int{r.Count}, []int{len(want)}, func(a, b int) bool { return a == b })
	}
	return keys, firstDifference(r.Rows, want, func(a, b Row) bool { return a.Key == b.Key && j.same(r, a.Version, b.Version) })
}

// compareHistory demands every version that was in force inside the window, and allows older ones.
func (j *judge) compareHistory(r *Read, key string) string {
	var want []Row
	horizon, enough := j.horizon(&r.Call), false
	for _, e := range slices.Backward(j.model.upTo(key, r.At)) {
		if (enough || !e.Exists && e.At <= horizon) && len(want) >= len(r.Rows) {
			break
		}
		want, enough = append(want, Row{key, e.Version}), e.At <= horizon
	}
	return firstDifference(r.Rows, want, func(a, b Row) bool { return a == b })
}

func (j *judge) compareChanges(r *Read, keys []string) string {
	var want []Change
	for _, key := range keys {
		if now, then := j.model.get(key, r.At), j.model.get(key, r.Since); then.Exists != now.Exists || then.Value != now.Value {
			want = append(want, Change{Key: key, Before: then, After: now})
		}
	}
	return firstDifference(r.Changes, want, func(a, b Change) bool {
		return a.Key == b.Key && j.same(r, a.Before, b.Before) && j.same(r, a.After, b.After)
	})
}

func (j *judge) compareActivity(r *Read, keys []string) string {
	want := map[string]int{}
	for _, key := range keys {
		for _, e := range j.model.upTo(key, r.At) {
			if e.At > r.Since {
				want[e.Tag]++
			}
		}
	}
	return firstDifference([]map[string]int{r.Writes}, []map[string]int{want}, maps.Equal)
}

// checkInstants demands that "now" is at or above every write acknowledged before it was asked for.
func (j *judge) checkInstants() error {
	for _, now := range j.Instants {
		if now.Outcome != OK {
			continue
		}
		for _, key := range j.keysIn(now.Spans...) {
			for _, e := range j.model[key][len(j.model.upTo(key, now.At)):] {
				if e.writer.acknowledgedBefore(&now.Call) {
					return violation("stale now", "%v gave %d, but %v had written %q at %d", now, now.At, e.writer, key, e.At)
				}
			}
		}
	}
	return nil
}
