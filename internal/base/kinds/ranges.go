package kinds

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// MostOthers bounds FindLeader.others, which a node's loop looks through in one turn.
const MostOthers = 8192

// Finding, splitting and copying ranges.
func init() {
	define[pb.Request_Lookup](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ListRanges](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_FindLeader](Kind{
		Sender: Users, Service: Range, Effect: noEffect,
		Check: func(req *pb.Request) error {
			if len(req.GetFindLeader().GetOthers()) > MostOthers {
				return pb.Errorf(pb.Code_LIMIT, "a search for a leader may name at most %d other ranges", MostOthers)
			}
			return keys.CheckBound(req.GetFindLeader().GetKey())
		},
		Key: func(req *pb.Request) []byte { return req.GetFindLeader().GetKey() },
	})
	define[pb.Request_Split](Kind{
		Sender: Operators, Service: Range, Effect: change,
		Check: func(req *pb.Request) error { return keys.CheckKey(req.GetSplit().GetKey()) },
		Key:   func(req *pb.Request) []byte { return req.GetSplit().GetKey() },
	})
	define[pb.Request_SnapshotChunk](Kind{
		Sender: NodesOnly, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			chunk := req.GetSnapshotChunk()
			return require(req, chunk.GetSequence() > 0 && chunk.GetBackfill() == nil || chunk.GetRange() != nil)
		},
	})
}
