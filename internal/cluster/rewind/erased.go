package rewind

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// hideErased returns a job's record without what it says of the values of keys that have since been erased.
func (j *Jobs) hideErased(job *pb.Job) *pb.Job {
	erased := j.plans.Erased()
	if job.GetAccount() == nil || len(erased) == 0 {
		return job
	}
	without := func(count uint64, named [][]byte) (uint64, [][]byte) {
		rest := slices.DeleteFunc(named, func(key []byte) bool { return keys.Has(erased, key) })
		return count - uint64(len(named)-len(rest)), rest
	}
	job = job.CloneVT()
	a := job.Account
	a.Negative, a.NegativeKeys = without(a.Negative, a.NegativeKeys)
	a.AddsOnly, a.AddsOnlyKeys = without(a.AddsOnly, a.AddsOnlyKeys)
	return job
}
