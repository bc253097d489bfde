package etcdapi

import (
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// etcd's answers have no field for erased keys. So an erasure appears as their deletion, followed by a compaction of their history.

// erasedTrailer names each erased span that a call has left out.
const erasedTrailer = "ebb-erased-bin"

// passErased lets a scan pass over some erased keys, unless they may have existed at its revision.
func (c *call) passErased(q *query, erased []*pb.Span) error {
	if len(erased) == 0 {
		return nil
	} else if q.named {
		return keys.ErrErased(erased[0].Start)
	}
	if q.revision > 0 {
		if erasures, err := c.erasures(); err != nil {
			return err
		} else if len(keys.Subtract(erased, erasures.GoneBy(q.revision, erased))) > 0 {
			return pb.Errorf(pb.Code_TOO_OLD, "some of the keys have been erased since that revision")
		}
	}
	const most = 8 // or the trailer could be too long for the client
	for _, span := range erased {
		if c.erased.Add(1) <= most {
			_ = grpc.SetTrailer(c.ctx, metadata.Pairs(erasedTrailer, fmt.Sprintf("%.300s", keys.Format(span)))) // it fails only if the caller has gone
		}
	}
	return nil
}
