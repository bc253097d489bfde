package rewind

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// asRelease4 returns a job in the form in which release 0.4.0 knows the request for it. For an undo, or a rewind without a filter,
// that release ignores IgnoreAlwaysLeave, and expects all that is left but AlwaysLeft to have been asked for.
func asRelease4(job *pb.Job, unasked []*pb.Span) *pb.Job {
	if job.Rule.Selective() && job.Undoes == 0 {
		return job
	}
	job = job.CloneVT()
	job.AlwaysLeft, job.IgnoreAlwaysLeave = keys.Common(job.AlwaysLeft, unasked), false
	return job
}
