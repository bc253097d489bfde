package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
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
	req.Relay, req.HiddenErasures = a.req.Relay, a.req.HiddenErasures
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

// vetPolicy shows pins as far as u may read their history: a repair looks for damage in what they hold, and a renewal names their spans.
// An owner who may read none of a pin still sees it, so as to release it. The answer also tells u which keys it may change.
func vetPolicy(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.policy()
	if err != nil {
		return nil, err
	}
	resp = resp.CloneVT()
	policy := resp.GetPolicy()
	policy.Reach = &pb.Reach{Write: u.spans[pb.Grant_WRITE], Rewind: keys.Common(u.spans[pb.Grant_HISTORY], u.spans[pb.Grant_REWIND])}
	policy.Reach.PresentOnly = keys.Subtract(u.spans[pb.Grant_READ], u.spans[pb.Grant_HISTORY])
	foreign := u.foreignLeft(policy)
	if s := policy.Settings; s != nil {
		isForeign := func(prefix []byte) bool { return !u.hasRightIn(keys.Prefix(prefix)) }
		s.Indexes = nil // ListIndexes gives those that u may know of
		answered := keys.CountersAnswered(s)
		policy.Reach.OtherCounters = slices.ContainsFunc(s.Counters, isForeign)
		s.LostDraws = slices.DeleteFunc(s.LostDraws, func(lost *pb.LostDraws) bool { return isForeign(lost.Prefix) })
		s.AlwaysLeave, s.Counters = slices.DeleteFunc(s.AlwaysLeave, isForeign), slices.DeleteFunc(s.Counters, isForeign)
		s.NoCounters = s.NoCounters || answered && !keys.CountersAnswered(s) // none that concern u
	}
	for _, pin := range policy.Pins {
		if keys.PinKind(pin.Name) == keys.FeedPin && pin.Owner != u.Name && !u.Can(pb.Grant_ADMIN, pin.Spans...) {
			pin.Name, pin.Owner = keys.FeedPin+"/", "" // u may not list that feed
		}
		if u.Can(pb.Grant_HISTORY, pin.Spans...) {
			continue
		}
		if visible := keys.Common(pin.Spans, u.spans[pb.Grant_HISTORY]); len(visible) > 0 || pin.Owner != u.Name {
			pin.Spans, pin.Partial = visible, true
		} else if own := keys.Subtract(pin.Spans, foreign); len(own) > 0 {
			pin.Spans = own
		}
	}
	policy.Pins = slices.DeleteFunc(policy.Pins, func(pin *pb.Pin) bool { return len(pin.Spans) == 0 })
	return resp, nil
}

// hasRightIn reports whether u has any right over some of a span's keys.
func (u *User) hasRightIn(span *pb.Span) bool {
	for _, granted := range u.spans {
		if len(keys.Overlapping(granted, span)) > 0 {
			return true
		}
	}
	return false
}
