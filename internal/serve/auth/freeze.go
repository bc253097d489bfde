package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func checkAddFreeze(u *User, req *pb.Request) error {
	return u.Need(pb.Grant_REWIND, req.GetAddFreeze().GetSpans()...)
}

// vetFreezes lists the freezes as far as they lie in keys that u may write or rewind.
func vetFreezes(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.ask(&pb.Request{Op: &pb.Request_ListFreezes{ListFreezes: new(pb.ListFreezes)}})
	if err != nil {
		return nil, err
	}
	own := keys.Normalize(slices.Concat(u.spans[pb.Grant_WRITE], u.spans[pb.Grant_REWIND]))
	seen := new(pb.FreezeList)
	for _, f := range resp.GetFreezes().GetFreezes() {
		f.Partial = len(keys.Subtract(f.Spans, own)) > 0
		if f.Spans = keys.Common(f.Spans, own); len(f.Spans) > 0 {
			seen.Freezes = append(seen.Freezes, f)
		}
	}
	return &pb.Response{Clock: resp.Clock, Date: resp.Date, Result: &pb.Response_Freezes{Freezes: seen}}, nil
}

// vetReleaseFreeze needs the right to rewind all of a freeze's keys. It ties the request to the freeze
// that it checked, since another with wider spans could take the name meanwhile.
func vetReleaseFreeze(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if u.Can(pb.Grant_REWIND, everything) {
		return node.pass()
	}
	resp, err := node.ask(&pb.Request{Ticket: req.Ticket, Op: &pb.Request_ListFreezes{ListFreezes: new(pb.ListFreezes)}})
	if err != nil {
		return nil, err
	}
	release := &pb.ReleaseFreeze{Name: req.GetReleaseFreeze().GetName(), Added: -1} // which no freeze was
	for _, f := range resp.GetFreezes().GetFreezes() {
		if f.Name != release.Name {
			continue
		}
		if !u.Can(pb.Grant_REWIND, f.Spans...) {
			return nil, u.denied(pb.Grant_REWIND, "all the keys of that freeze")
		}
		if meant := req.GetReleaseFreeze().GetAdded(); meant == 0 || meant == f.Added {
			release.Added = f.Added
		}
	}
	req.Op = &pb.Request_ReleaseFreeze{ReleaseFreeze: release}
	return node.pass()
}
