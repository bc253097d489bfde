package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A stored draft belongs to nobody, and its id is no secret. What it would do shows the values and the writers of its keys,
// even of those that its fix leaves. So each request that uses one needs the history of them all, whatever spans it gives.

func init() {
	allow[pb.Request_PutDraft](rule{check: func(u *User, req *pb.Request) error { return mayStore(u, req.GetPutDraft().GetSpans()) }, vet: vetPutDraft})
}

// draftUsedBy returns the stored draft that a request would read or commit, or nil. To save a preview does neither.
func draftUsedBy(req *pb.Request) *pb.Draft {
	switch op := req.Op.(type) {
	case *pb.Request_StartRewind:
		return op.StartRewind.GetFix().GetDraft()
	case *pb.Request_PreviewRewind:
		return op.PreviewRewind.GetFix().GetDraft()
	case *pb.Request_Page:
		return keys.AfterRewindOf(op.Page).GetFix().GetDraft()
	}
	return nil
}

// needDraft blocks. Its refusal names none of the draft's keys.
func (u *User) needDraft(d *pb.Draft, node asker) error {
	within, err := node.draftLiesIn(d, u.spans[pb.Grant_HISTORY])
	if err == nil && !within {
		return u.denied(pb.Grant_HISTORY, "all the keys of that draft")
	}
	return err
}

// draftLiesIn asks this very node, even if the user's request is to be relayed, since the other may be of release 0.6.0.
func (a asker) draftLiesIn(d *pb.Draft, set []*pb.Span) (bool, error) {
	if keys.Covers(set, everything) {
		return true, nil
	}
	resp := a.call(&pb.Request{
		Cluster: a.req.Cluster, Clock: a.req.Clock, TimeoutMs: a.req.TimeoutMs, User: a.req.User, HiddenErasures: a.req.HiddenErasures,
		Op: &pb.Request_CheckDraft{CheckDraft: &pb.CheckDraft{Draft: d, Spans: set}},
	})
	if resp.Error != nil && resp.Error.Code != pb.Code_DENIED {
		return false, resp.Error
	}
	return resp.Error == nil, nil
}

// vetPutDraft tells u of the keys that it may fix, if they include all of the draft's, or else of those that it may preview.
// A client gives the fix a few spans around the draft's keys, and those may have other users' keys between them.
func vetPutDraft(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	d := req.GetPutDraft().GetDraft()
	if resp.GetDraft() == nil || resp.GetDraft().Bytes != d.GetBytes() {
		return resp, err
	}
	readable := u.spans[pb.Grant_HISTORY]
	for _, reach := range [][]*pb.Span{keys.Common(readable, keys.Common(u.spans[pb.Grant_WRITE], u.spans[pb.Grant_REWIND])), readable} {
		if within, err := node.draftLiesIn(d, reach); err != nil {
			return nil, err
		} else if within {
			resp = resp.CloneVT()
			resp.GetDraft().Reach = slices.Clone(reach)
			break
		}
	}
	return resp, nil
}
