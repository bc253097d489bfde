package server

import "github.com/ebbkv/ebb/internal/base/pb"

// withoutFixes serves a client of a release that has no fixes. It would take a fix's record for a rewind's, and so give wrong
// answers about what the fix and its undo change. Each such question begins by asking for the record, so that is refused.
func withoutFixes(handle func(*pb.Request, func(*pb.Response))) func(*pb.Request, func(*pb.Response)) {
	return func(req *pb.Request, done func(*pb.Response)) {
		if req.GetGetRewind() == nil {
			handle(req, done)
			return
		}
		handle(req, func(resp *pb.Response) {
			if job := resp.GetJob(); job.GetFix() != nil {
				resp.Result, resp.Error = nil, pb.Errorf(pb.Code_REFUSED,
					"%d is a fix, which this program would take for a rewind: upgrade the command or the Go client to release 0.6.0 or later", job.Id)
			}
			done(resp)
		})
	}
}
