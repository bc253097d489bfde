package auth

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// asker puts questions to the node on behalf of a user's request.
type asker struct {
	next Handler
	req  *pb.Request
}

// ask sends another request with the header of the user's.
func (a asker) ask(req *pb.Request) (*pb.Response, error) {
	req.Node, req.Cluster, req.Clock, req.TimeoutMs, req.User = a.req.Node, a.req.Cluster, a.req.Clock, a.req.TimeoutMs, a.req.User
	req.Relay = a.req.Relay
	resp := a.call(req)
	if resp.Error != nil {
		return nil, resp.Error
	}
	return resp, nil
}

// pass sends the user's own request.
func (a asker) pass() (*pb.Response, error) { return a.call(a.req), nil }

func (a asker) call(req *pb.Request) *pb.Response {
	answer := make(chan *pb.Response, 1)
	a.next(req, func(resp *pb.Response) { answer <- resp })
	return <-answer
}

func (a asker) policy() (*pb.Response, error) {
	return a.ask(&pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: new(pb.GetPolicy)}})
}

// vetPolicy hides other users' pins over keys whose history u may not read.
func vetPolicy(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.policy()
	if err != nil {
		return nil, err
	}
	resp = resp.CloneVT()
	resp.GetPolicy().Pins = slices.DeleteFunc(resp.GetPolicy().Pins, func(pin *pb.Pin) bool {
		return pin.Owner != u.Name && !u.Can(pb.Grant_HISTORY, pin.Spans...)
	})
	return resp, nil
}

// mayTouch reports whether u has one of rights over all the spans of a job. They never change, so
// the answer holds for whatever is then done to the job.
func mayTouch(u *User, id uint64, node asker, rights ...pb.Grant_Right) (bool, error) {
	if canAny(u, rights, everything) {
		return true, nil
	}
	resp, err := node.ask(&pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, AllSpans: true}}})
	return err == nil && canAny(u, rights, resp.GetJob().GetSpans()...), err
}

func canAny(u *User, rights []pb.Grant_Right, spans ...*pb.Span) bool {
	return slices.ContainsFunc(rights, func(right pb.Grant_Right) bool { return u.Can(right, spans...) })
}

// passIfMayTouch does not name the job's keys in its refusal.
func passIfMayTouch(u *User, id uint64, node asker, rights ...pb.Grant_Right) (*pb.Response, error) {
	switch ok, err := mayTouch(u, id, node, rights...); {
	case err != nil:
		return nil, err
	case !ok:
		return nil, u.denied(rights[0], "all the keys of that rewind")
	}
	return node.pass()
}

// toSeeJobs are the rights of which one is needed to see a job.
var toSeeJobs = []pb.Grant_Right{pb.Grant_HISTORY, pb.Grant_REWIND}

func vetUndo(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if id := req.GetStartRewind().GetUndoes(); id != 0 {
		return passIfMayTouch(u, id, node, pb.Grant_REWIND)
	}
	return node.pass()
}

func vetCancel(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	return passIfMayTouch(u, req.GetCancelRewind().GetId(), node, pb.Grant_REWIND)
}

func vetGetRewind(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	return passIfMayTouch(u, req.GetGetRewind().GetId(), node, toSeeJobs...)
}

// vetRewinds lists only the jobs that u may see. A short page means the end, so it reads on until it has a full one.
func vetRewinds(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if canAny(u, toSeeJobs, everything) {
		return node.pass()
	}
	const maxPage = 1000
	limit := int(min(cmp.Or(req.GetListRewinds().GetLimit(), maxPage), maxPage))
	seen := new(pb.JobList)
	for before := req.GetListRewinds().GetBefore(); len(seen.Jobs) < limit; {
		resp, err := node.ask(&pb.Request{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{Before: before, Limit: uint32(limit)}}})
		if err != nil {
			return nil, err
		}
		if len(resp.GetJobs().GetJobs()) == 0 {
			break
		}
		for _, job := range resp.GetJobs().Jobs {
			before = job.Id
			ok := len(seen.Jobs) < limit && canAny(u, toSeeJobs, job.Spans...)
			if ok && job.SpanCount > uint64(len(job.Spans)) {
				if ok, err = mayTouch(u, job.Id, node, toSeeJobs...); err != nil {
					return nil, err
				}
			}
			if ok {
				seen.Jobs = append(seen.Jobs, job)
			}
		}
	}
	return &pb.Response{Result: &pb.Response_Jobs{Jobs: seen}}, nil
}
