package kinds

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// longestMaintenance keeps a slip of the unit from leaving ranges short of a replica for months.
const longestMaintenance = 24 * time.Hour

func init() {
	define[pb.Request_Maintain](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: func(req *pb.Request) error {
		switch m := req.GetMaintain(); {
		case len(m.GetNodes()) == 0:
			return pb.Errorf(pb.Code_INVALID, "no node is named")
		case m.Duration < 0 || m.Duration > longestMaintenance.Microseconds():
			return pb.Errorf(pb.Code_INVALID, "maintenance lasts for up to 24 hours; renew it if it takes longer")
		case m.Duration > 0 && m.Rebuild:
			return pb.Errorf(pb.Code_INVALID, "a node cannot be both in maintenance and rebuilt")
		}
		return nil
	}})
}
