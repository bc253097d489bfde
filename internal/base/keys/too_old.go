package keys

import (
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// TooOld returns the refusal of a time that lies before the edge of the history kept. In a cluster that is younger than its
// retention, that edge is itself from before the cluster began. It must not be advised: a rewind to it would delete every key.
func TooOld(at, edge, began int64) *pb.Error {
	why, earliest := "older than the history kept", max(edge, began)
	if edge < began {
		why = "before this cluster existed"
	}
	err := pb.Errorf(pb.Code_TOO_OLD, "%s is %s: the earliest readable time is %s", hlc.Format(at), why, hlc.Format(earliest))
	err.Earliest, err.BeforeCluster = earliest, edge < began
	return err
}
