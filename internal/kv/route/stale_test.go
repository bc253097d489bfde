package route

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A node refuses the date of the first change that it sees. The call meets five such, each of which then asks for patience.
func TestFreshNodesDoNotEndACallThatIsInDoubt(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		tries := 0
		f.before = func(_ uint32, req *pb.Request) *pb.Response {
			if req.GetDropUser() == nil {
				return nil
			}
			switch tries++; {
			case tries > 10:
				return &pb.Response{}
			case tries%2 == 1:
				return refuse(pb.Code_STALE)
			}
			return refuse(pb.Code_UNKNOWN_OUTCOME)
		}
		_, err := f.r.Any(f.ctx, &pb.Request{Op: &pb.Request_DropUser{DropUser: &pb.DropUser{Name: "eve"}}})
		f.succeeds(err)
	})
}
