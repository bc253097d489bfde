package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// keptCommits is how many rewinds a range remembers.
const keptCommits = 16

// commitSet has the last rewinds to have committed in the range, as one record. If the meta range is rebuilt from a replica
// that missed a decision, these tell it to commit the fences that still stand. A marker would not do, since it soon settles.
type commitSet []*pb.RewindCommit

func commitOf(f *pb.Fence, at int64) *pb.RewindCommit {
	return &pb.RewindCommit{Job: f.Job, Attempt: f.Attempt, At: at, To: f.To, Fix: f.Plan != 0}
}

// noteCommit goes by the fence and not by the cluster version, since a node that starts applies its log before it knows that.
func (r *Replica) noteCommit(f *pb.Fence, at int64) {
	if f.Remembered {
		earlier := r.commits[max(0, len(r.commits)+1-keptCommits):]
		r.commits.set(r.records(), append(slices.Clip(earlier), commitOf(f, at)))
	}
}

func (s *commitSet) set(w recordWriter, commits []*pb.RewindCommit) {
	if *s = commits; len(commits) > 0 {
		w.set(commitsKey, &pb.RewindCommits{Commits: commits})
	}
}

func (s *commitSet) load(value []byte) error {
	stored := new(pb.RewindCommits)
	err := pb.DecodeStored(stored, value)
	*s = stored.Commits
	return err
}

func (s *commitSet) split(right *commitSet, _, toRight recordWriter) { right.set(toRight, *s) }
