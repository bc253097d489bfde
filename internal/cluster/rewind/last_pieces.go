package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Release 0.4.0 stores a rewind's last few exceptions with its commit, and every outcome brings them along.
// This build stages them all, but may have to finish a job that the older one committed.

// lastPiecesPrefix + id has a pb.Resolve with nothing but pieces, if there are any, from the commit until every range has them.
const lastPiecesPrefix = "rewind/pieces/"

// resolution returns what becomes of the fences of an attempt that can no longer be decided, without spans.
// If the job has ended since its record was read, that may lack the pieces, but then no fence needs them.
func (j *Jobs) resolution(ctx context.Context, job *pb.Job, attempt uint64) (*pb.Resolve, error) {
	res := &pb.Resolve{Id: pb.FenceID(job.Id, attempt), Outcome: outcome(job, attempt)}
	if res.Outcome.At == 0 || !job.Rule.Selective() {
		return res, nil
	}
	e, err := j.cfg.Meta.Get(ctx, keyOf(lastPiecesPrefix, job.Id))
	if err != nil {
		return nil, err
	}
	stored, err := meta.Decode[pb.Resolve](e)
	res.Pieces = stored.GetPieces()
	return res, err
}

// resolving returns the requests for a resolution. The spans of each hold the whole part of every range that they meet.
func resolving(res *pb.Resolve) func([]*pb.Span) *pb.Request {
	return func(part []*pb.Span) *pb.Request {
		pieces := slices.DeleteFunc(slices.Clone(res.Pieces), func(piece *pb.Stage) bool { return len(keys.Overlapping(part, piece.Spans[0])) == 0 })
		return &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: res.Id, Spans: part, Outcome: res.Outcome, Pieces: pieces}}}
	}
}
