package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A node works out a preview with its own rights, and also reads keys that the user did not name, such as those that are always left.
// This file alone decides what the user sees of the answer. It goes by the keys in the answer, whatever the question was.

// vetPreview passes on a preview if u may read the history of the keys that it leaves. Those that the cluster always leaves
// are not u's choice, so u needs no right over them.
func vetPreview(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	p := req.GetPreviewRewind()
	if hidden := keys.Subtract(keys.Normalize(p.GetLeave()), u.spans[pb.Grant_HISTORY]); len(hidden) > 0 {
		policy, err := node.policy()
		if err == nil {
			err = u.Need(pb.Grant_HISTORY, keys.Subtract(hidden, keys.LeftBySettings(policy.GetPolicy().GetSettings(), false))...)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := u.putBackForeign(p, node); err != nil {
		return nil, err
	}
	resp, err := node.pass()
	if resp.GetPreview() != nil && !u.Can(pb.Grant_HISTORY, everything) {
		resp = resp.CloneVT()
		u.hideInPreview(resp.GetPreview())
	}
	return resp, err
}

// hideInPreview drops all that names a key whose history u may not read.
func (u *User) hideInPreview(p *pb.PreviewResult) {
	readable := u.spans[pb.Grant_HISTORY]
	isHidden := func(key []byte) bool { return len(key) > 0 && !keys.Has(readable, key) } // a search for ids gives no keys
	isHiddenChange := func(c *pb.Change) bool { return isHidden(c.Key) || isHidden(c.Why.GetKey()) }
	isHiddenPrefix := func(c *pb.PrefixCount) bool { return len(keys.Overlapping(readable, keys.Prefix(c.Prefix))) == 0 }

	p.LoweredNumbers = slices.DeleteFunc(p.LoweredNumbers, func(n *pb.LoweredNumber) bool { return isHidden(n.Key) })
	for _, t := range p.Transactions {
		t.Writes = slices.DeleteFunc(t.Writes, func(w *pb.ListedWrite) bool {
			return isHidden(w.Key) || w.Span && !keys.Covers(readable, &pb.Span{Start: w.Key, End: w.End})
		})
	}
	if a := p.Account; a != nil {
		u.hideOutside(a)
		a.Holding = slices.DeleteFunc(a.Holding, isHiddenPrefix)
		a.NegativeKeys, a.AddsOnlyKeys = slices.DeleteFunc(a.NegativeKeys, isHidden), slices.DeleteFunc(a.AddsOnlyKeys, isHidden)
	}
	if a := p.Fix; a != nil {
		a.Conflicts = slices.DeleteFunc(a.Conflicts, func(c *pb.FixConflict) bool { return isHidden(c.Key) })
	}
	if isHidden(p.Unjudged.GetKey()) {
		p.Unjudged.Key, p.Unjudged.Reason = nil, ""
	}
	if page := p.Page; page != nil {
		page.Changes = slices.DeleteFunc(page.Changes, isHiddenChange)
		if s := page.Summary; s != nil {
			s.Samples, s.Data = slices.DeleteFunc(s.Samples, isHiddenChange), slices.DeleteFunc(s.Data, isHiddenPrefix)
		}
	}
}
