package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLookupDoesNotBringBackAFavouriteThatIsCutOff(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.r = New(Config{Runtime: f.rt, Network: f, Seeds: []string{"n1"}, Timeout: 10 * time.Second, Client: true})
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		const cutOff = 1
		f.r.favourite.Store(&target{node: cutOff})
		timeIsUp := false // as it is once that node has waited for the meta range
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			switch {
			case req.GetLookup() != nil && node != cutOff: // a client that has a connection dials no other for a lookup
				return refuse(pb.Code_NOT_LEADER)
			case req.GetSetNode() == nil:
				return nil
			case node == cutOff || timeIsUp:
				timeIsUp = true
				return refuse(pb.Code_UNAVAILABLE)
			}
			return new(pb.Response)
		}
		for tries := 0; ; tries++ {
			timeIsUp = false
			if _, err = f.r.Any(f.within(time.Second), &pb.Request{Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: 2}}}); err == nil {
				break
			}
			f.require(tries < 30, "every call goes to the node that is cut off: %v", err)
		}
	})
}

func TestARewindStartsWhereItsPreviewWasMade(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.r = New(Config{Runtime: f.rt, Network: f, Seeds: []string{"n1"}, Timeout: 10 * time.Second, Client: true})
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		var asked, down uint32
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			if req.GetPreviewRewind() == nil && req.GetStartRewind() == nil {
				return nil
			} else if asked = node; node == down {
				return refuse(pb.Code_UNREACHABLE)
			}
			return new(pb.Response)
		}
		goesTo := func(want, favourite uint32, req *pb.Request) {
			f.r.favourite.Store(&target{node: favourite})
			_, err := f.r.Any(f.ctx, req)
			f.require(err == nil && asked == want, "%v went to node %d, want %d: %v", req, asked, want, err)
		}
		preview := &pb.Request{Op: &pb.Request_PreviewRewind{PreviewRewind: new(pb.PreviewRewind)}}
		start := &pb.Request{Op: &pb.Request_StartRewind{StartRewind: new(pb.StartRewind)}}
		goesTo(1, 1, preview)
		goesTo(1, 2, preview)
		goesTo(1, 2, start)
		down = 1
		goesTo(2, 2, start)
		down = 0
		goesTo(2, 2, start)
	})
}
