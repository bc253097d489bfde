package rewind

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Telling the ranges a round of exceptions takes two writes, one after the other: the count in the job's record, and the
// pieces. Inside the fence, traffic would wait for both. So a few last pieces are stored with the commit itself, and
// every outcome brings them along, whoever sends it. A plan with few exceptions has no other round.
//
// They need no count. Those of a coordinator that has been reverted reach a range only if it committed with them.

// lastPiecesPrefix + id has a pb.Resolve with nothing but pieces, if there are any, from the commit until every range has them.
const lastPiecesPrefix = "rewind/pieces/"

// maxLastBytes keeps that record within keys.MaxValue, since the plan only estimates its size.
const maxLastBytes = 1 << 20

// defers reports whether what the ranges have yet to be told can wait for the commit, and take no more than a share of the room there.
func (c *coordinator) defers(share float64) bool {
	return c.cfg.Policy().ClusterVersion() >= pb.Version4 && c.plan.Defers(int(share*float64(c.plans.LastBytes)))
}

// stageLast tells the ranges the last round, or returns it for the commit.
func (c *coordinator) stageLast(ctx context.Context) ([]*pb.Stage, error) {
	if c.defers(1) {
		pieces, err := c.plan.LastPieces(ctx, c.staged)
		if err != nil || (&pb.Resolve{Pieces: pieces}).SizeVT() <= maxLastBytes {
			return pieces, err
		}
	}
	return nil, c.plan.Stage(ctx, c.staged)
}

func putLastPieces(tx *meta.Tx, id uint64, pieces []*pb.Stage) {
	if len(pieces) > 0 {
		tx.PutMessage(keyOf(lastPiecesPrefix, id), &pb.Resolve{Pieces: pieces})
	}
}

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
