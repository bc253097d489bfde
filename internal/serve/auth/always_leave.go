package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every repair leaves the prefixes that the settings name, though its user may have no right in some, and must not learn of those.
// So they are taken out of each answer, and put back into each question that the user's client makes from one.

func init() {
	allow[pb.Request_GetLeftKeys](rule{check: checkGetLeftKeys, vet: vetLeftKeys})
}

// checkGetLeftKeys tells only those who may preview or start some rewind what it would leave.
func checkGetLeftKeys(u *User, _ *pb.Request) error {
	if len(u.seesJobsIn()) > 0 {
		return nil
	}
	return u.denied(pb.Grant_HISTORY, "any key")
}

func vetLeftKeys(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	if resp.GetLeftKeys() != nil {
		resp = resp.CloneVT()
		resp.GetLeftKeys().Leave, err = u.withoutForeign(resp.GetLeftKeys().Leave, req.GetGetLeftKeys().GetLeave(), node)
	}
	return resp, err
}

// foreign returns the keys of a set over which u has no right at all. It goes by keys, since one span may stand for several prefixes.
func (u *User) foreign(set []*pb.Span) []*pb.Span {
	for _, granted := range u.spans {
		set = keys.Subtract(set, granted)
	}
	return set
}

// foreignLeft returns the keys that a policy always leaves, and that u is not told of.
func (u *User) foreignLeft(policy *pb.Policy) []*pb.Span {
	return u.foreign(keys.LeftBySettings(policy.GetSettings(), false))
}

// withoutForeign takes those keys out of all that a rewind leaves, but for any that it was asked to leave.
func (u *User) withoutForeign(leave, asked []*pb.Span, node asker) ([]*pb.Span, error) {
	if canAny(u, toSeeJobs, leave...) {
		return leave, nil
	}
	resp, err := node.policy()
	if err != nil {
		return leave, err
	}
	return keys.Subtract(leave, keys.Subtract(u.foreignLeft(resp.GetPolicy()), keys.Normalize(slices.Clone(asked)))), nil
}

// putBackForeign completes what a question about a rewind leaves.
func (u *User) putBackForeign(q *pb.PreviewRewind, node asker) error {
	var foreign []*pb.Span
	switch onlyLists := q.GetSearch() != nil && !q.GetSearch().TakenBack; {
	case q == nil || onlyLists || canAny(u, toSeeJobs, everything):
	case q.LeavesAsRewind != 0:
		resp, err := node.ask(&pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: q.LeavesAsRewind}}})
		if err != nil {
			return err
		}
		foreign = u.foreign(resp.GetJob().GetAlwaysLeft())
	case q.GetRule().GetUndoes() == 0:
		resp, err := node.policy()
		if err != nil {
			return err
		}
		foreign = u.foreign(keys.LeftBySettings(resp.GetPolicy().GetSettings(), q.IgnoreAlwaysLeave))
	}
	if len(foreign) > 0 {
		q.Leave = keys.Normalize(slices.Concat(q.Leave, foreign))
	}
	return nil
}

// vetPin shows a pin without the keys that the node has added to it, unless u has a right in them.
func vetPin(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	if pin := resp.GetPin(); len(u.foreign(pin.GetSpans())) > 0 {
		resp = resp.CloneVT()
		resp.GetPin().Spans = keys.Subtract(pin.Spans, u.foreign(pin.Spans))
	}
	return resp, err
}
