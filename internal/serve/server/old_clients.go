package server

import "github.com/ebbkv/ebb/internal/base/pb"

// withoutFixes serves a client of a release that has no fixes. It would take a fix's record or saved preview for a rewind's, and so
// give wrong answers about what the fix and its undo change. Each such question begins by asking for one of those, so that is refused.
func withoutFixes(handle func(*pb.Request, func(*pb.Response))) func(*pb.Request, func(*pb.Response)) {
	return func(req *pb.Request, done func(*pb.Response)) {
		if req.GetGetRewind() == nil && req.GetGetPreview() == nil {
			handle(req, done)
			return
		}
		handle(req, func(resp *pb.Response) {
			if resp.GetJob().GetFix() != nil || resp.GetSavedPreview().GetPlan().GetFix() != nil {
				resp.Result, resp.Error = nil, pb.Errorf(pb.Code_REFUSED,
					"that is a fix, which this program would take for a rewind: upgrade the command or the Go client to release 0.6.0 or later")
			}
			done(resp)
		})
	}
}
