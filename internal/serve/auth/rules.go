package auth

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// rule says when a user may ask for an operation. Nodes may ask for any.
type rule struct {
	// check decides from the request alone.
	check func(u *User, req *pb.Request) error
	// vet, if set, then answers in the node's place. It may ask the node first, and blocks.
	vet func(u *User, req *pb.Request, node asker) (*pb.Response, error)
}

var rules kinds.Table[rule]

// allow gives a kind that users or operators may send its rule. A feature calls it from an init function in its own file.
func allow[Op any](r rule) { kinds.Set[Op](&rules, r) }

func init() {
	allow[pb.Request_Get](rule{check: checkGet})
	allow[pb.Request_Page](rule{check: checkPage})
	allow[pb.Request_Txn](rule{check: checkTxn})
	allow[pb.Request_Instant](rule{check: checkInstant})
	allow[pb.Request_Renew](rule{check: anyUser})     // it finds only the user's own transactions
	allow[pb.Request_CancelTxn](rule{check: anyUser}) // likewise
	allow[pb.Request_CancelInstant](rule{check: anyUser})

	allow[pb.Request_Hello](rule{check: anyUser})
	allow[pb.Request_Lookup](rule{check: anyUser})
	allow[pb.Request_Now](rule{check: anyUser})

	allow[pb.Request_GetClocks](rule{check: anyUser})
	allow[pb.Request_FindLeader](rule{check: anyUser})

	allow[pb.Request_GetPolicy](rule{check: anyUser, vet: vetPolicy})
	allow[pb.Request_PutPin](rule{check: checkPin, vet: vetPin})
	allow[pb.Request_DropPin](rule{check: checkDropPin})

	allow[pb.Request_StartRewind](rule{check: checkRewind, vet: vetStart})
	allow[pb.Request_GetRewind](rule{check: anyUser, vet: vetGetRewind})
	allow[pb.Request_CancelRewind](rule{check: anyUser, vet: vetCancel})
	allow[pb.Request_PreviewRewind](rule{check: checkPreview, vet: vetPreview})
	allow[pb.Request_ListRewinds](rule{check: anyUser, vet: vetRewinds})

	allow[pb.Request_AddFreeze](rule{check: checkAddFreeze})
	allow[pb.Request_ReleaseFreeze](rule{check: anyUser, vet: vetReleaseFreeze})
	allow[pb.Request_ListFreezes](rule{check: anyUser, vet: vetFreezes})

	allow[pb.Request_Split](rule{check: checkSplit})
	allow[pb.Request_StepClock](rule{check: admin})
	allow[pb.Request_ReplaceKeepers](rule{check: admin})
	allow[pb.Request_AttestDates](rule{check: admin})
	allow[pb.Request_Init](rule{check: admin})
	allow[pb.Request_Configure](rule{check: admin})
	allow[pb.Request_Trust](rule{check: admin})
	allow[pb.Request_SetNode](rule{check: admin})
	allow[pb.Request_GetStatus](rule{check: admin})
	allow[pb.Request_GetNodeStatus](rule{check: admin})
	allow[pb.Request_ListRanges](rule{check: admin})
	allow[pb.Request_PutUser](rule{check: checkPutUser})
	allow[pb.Request_ChangeUser](rule{check: checkChangeUser})
	allow[pb.Request_DropUser](rule{check: admin})
	allow[pb.Request_ListUsers](rule{check: admin})
}

// ruleFor returns the rule for a request, unless only a node may send it. That includes a page for a planner or a check,
// and one that passes a fix's fence.
func ruleFor(req *pb.Request) (r rule, ok bool) {
	r = rules.For(req)
	return r, r.check != nil && kinds.Of(req).Sender != kinds.NodesOnly && !req.Meta && !req.GetPage().SeesErased() && req.GetPage().Check() == nil &&
		!req.GetPage().GetFix().GetFenced()
}

// onlyForNodes is the refusal of a request that has no rule.
func onlyForNodes(req *pb.Request) *pb.Error {
	if err := keys.CheckTag(req.GetTxn().GetTag()); err != nil {
		return pb.AsError(err)
	}
	return ErrNotANode
}

// FromClient returns a handler that refuses what only peers may send, whatever the sender's rights.
func FromClient(next Handler) Handler {
	return func(req *pb.Request, done func(*pb.Response)) {
		if _, ok := ruleFor(req); ok {
			next(req, done)
		} else {
			done(&pb.Response{Id: req.Id, Error: onlyForNodes(req)})
		}
	}
}

// serve passes a request to next, unless it returns an error.
func (u *User) serve(req *pb.Request, next Handler, done func(*pb.Response)) error {
	rule, ok := ruleFor(req)
	if !ok {
		return onlyForNodes(req)
	}
	if err := rule.check(u, req); err != nil {
		return err
	}
	req.User = u.Name
	d := draftUsedBy(req)
	if d == nil {
		u.answer(rule, req, next, done)
		return nil
	}
	go func() {
		if err := u.needDraft(d, asker{next, req}); err != nil {
			done(&pb.Response{Id: req.Id, Error: pb.AsError(err)})
		} else {
			u.answer(rule, req, next, done)
		}
	}()
	return nil
}

// answer serves a request that u may make.
func (u *User) answer(rule rule, req *pb.Request, next Handler, done func(*pb.Response)) {
	switch {
	case rule.vet != nil:
		go func() {
			resp, err := rule.vet(u, req, asker{next, req})
			if err != nil {
				resp = pb.Failure(err)
			}
			// A preview also tells of the keys that the cluster always leaves, over which u may have no right.
			erased := keys.Common(resp.Erased, u.seesJobsIn())
			done(&pb.Response{Id: req.Id, Clock: resp.Clock, Date: resp.Date, Error: resp.Error, Result: resp.Result, Erased: erased, HiddenErasures: resp.HiddenErasures})
		}()
	case req.GetHello().GetWho():
		next(req, func(resp *pb.Response) {
			if hello := resp.GetHello(); hello != nil {
				hello.Caller = &pb.User{Name: u.Name, Grants: u.permits.grants}
			}
			done(resp)
		})
	case u.needsPermit(req):
		next(req, func(resp *pb.Response) { done(u.withPermit(resp)) })
	default:
		next(req, done)
	}
}

func anyUser(*User, *pb.Request) error { return nil }

func admin(u *User, _ *pb.Request) error { return u.Need(pb.Grant_ADMIN, everything) }

var everything = keys.All()

// ErrNotANode refuses a user what only nodes may do.
var ErrNotANode = pb.Errorf(pb.Code_DENIED, "only a node may make this request")

// needsPermit reports whether a request picks a timestamp at which u could not otherwise go on reading.
func (u *User) needsPermit(req *pb.Request) bool {
	switch op := req.Op.(type) {
	case *pb.Request_Page:
		return op.Page.GetAt() == 0 && !u.Can(pb.Grant_HISTORY, everything)
	case *pb.Request_Txn:
		return !u.Can(pb.Grant_HISTORY, op.Txn.GetReads()...)
	case *pb.Request_Instant, *pb.Request_Now:
		return !u.Can(pb.Grant_HISTORY, everything)
	}
	return false
}

func (u *User) withPermit(resp *pb.Response) *pb.Response {
	at := cmp.Or(resp.GetTxn().GetReadAt(), resp.GetPage().GetAt(), resp.At)
	if resp.Error != nil || at == 0 {
		return resp
	}
	permit := &pb.Permit{At: at, Signature: u.permit(at)}
	return &pb.Response{Id: resp.Id, Clock: resp.Clock, Date: resp.Date, At: resp.At, Result: resp.Result, Erased: resp.Erased, HiddenErasures: resp.HiddenErasures, Silent: resp.Silent, Permit: permit}
}

func checkGet(u *User, req *pb.Request) error {
	get := req.GetGet()
	u, right := u.asOf(get.GetAt(), req)
	for _, key := range get.GetKeys() {
		if err := u.NeedKey(right, key); err != nil {
			return err
		}
		// A claim holds up other writers.
		if get.Claim != nil {
			if err := u.NeedKey(pb.Grant_WRITE, key); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkPage(u *User, req *pb.Request) error {
	page, right := req.GetPage(), pb.Grant_HISTORY
	if page.GetRows() != nil && page.GetRows().AfterRewind == nil {
		u, right = u.asOf(page.At, req)
	}
	if page.GetRows().GetDeletedCounters() { // it tells no more than an add to each would
		return cmp.Or(u.Need(right, page.Spans...), u.Need(pb.Grant_WRITE, page.Spans...))
	}
	if page.GetVersions().GetCopy() { // versions are copied with their premises, which may name any key
		return u.Need(right, everything)
	}
	return cmp.Or(u.Need(right, page.GetSpans()...), u.Need(right, page.GetPlan().GetPremises().GetAbout()...))
}

// checkInstant also lets whoever may rewind the keys ask for a timestamp, since a revert begins with one.
func checkInstant(u *User, req *pb.Request) error {
	if u.Can(pb.Grant_REWIND, req.GetInstant().GetSpans()...) {
		return nil
	}
	return u.Need(pb.Grant_READ, req.GetInstant().GetSpans()...)
}

func checkSplit(u *User, req *pb.Request) error {
	return u.NeedKey(pb.Grant_ADMIN, req.GetSplit().GetKey())
}

func checkTxn(u *User, req *pb.Request) error {
	t := req.GetTxn()
	if t != nil {
		t.User, t.AtReceiptKey = u.Name, false
	}
	if i := t.GetIdempotency(); i != nil && len(u.Keys(pb.Grant_WRITE)) == 0 {
		t.Idempotency = nil // a user who may only read may not store receipts either, and has nothing to apply twice
	} else if i != nil && i.UserAdded != u.added {
		t.Idempotency = i.CloneVT() // the call's other tries share it
		t.Idempotency.UserAdded = u.added
	}
	return u.NeedTxn(t)
}

// NeedTxn returns a DENIED error unless u may read a transaction's conditions and reads, and write both its branches.
// An add needs both rights, since it returns its result. A forced write needs the admin right too.
func (u *User) NeedTxn(t *pb.Txn) error {
	for _, c := range t.GetConditions() {
		if err := u.needKeys(pb.Grant_READ, c.GetKey(), c.GetEnd(), c.GetTarget() == pb.Condition_UNCHANGED_SINCE); err != nil {
			return err
		}
	}
	for _, branch := range [][]*pb.Write{t.GetThen(), t.GetOtherwise()} {
		for _, w := range branch {
			if err := u.needKeys(pb.Grant_WRITE, w.GetKey(), w.GetEnd(), w.GetKind() == pb.Write_DELETE_SPAN); err != nil {
				return err
			}
			if t.GetForce() {
				if err := u.needKeys(pb.Grant_ADMIN, w.GetKey(), w.GetEnd(), w.GetKind() == pb.Write_DELETE_SPAN); err != nil {
					return err
				}
			}
			if w.GetKind() == pb.Write_ADD {
				if err := u.NeedKey(pb.Grant_READ, w.GetKey()); err != nil {
					return err
				}
			}
		}
	}
	return u.Need(pb.Grant_READ, t.GetReads()...)
}

func (u *User) needKeys(right pb.Grant_Right, key, end []byte, isSpan bool) error {
	if isSpan {
		return u.Need(right, &pb.Span{Start: key, End: end})
	}
	return u.NeedKey(right, key)
}

// maxScanPin is the longest that a user without HISTORY may pin for at a time, as a long scan does.
const maxScanPin = time.Hour

func checkPin(u *User, req *pb.Request) error {
	put, right := req.GetPutPin(), pb.Grant_HISTORY
	if put.GetPin().GetAt() > 0 && put.Ttl > 0 && put.Ttl <= maxScanPin.Microseconds() {
		u, right = u.asOf(put.Pin.At, req)
	}
	if put.GetPin() != nil {
		put.Pin.Owner, put.Rights = u.Name, u.pinRights()
	}
	return u.Need(right, put.GetPin().GetSpans()...)
}

func checkDropPin(u *User, req *pb.Request) error {
	if drop := req.GetDropPin(); drop != nil {
		drop.Rights = u.pinRights()
	}
	return nil
}

// pinRights goes with a change to a pin, whose owner is known for sure only as the change commits.
func (u *User) pinRights() *pb.PinRights {
	return &pb.PinRights{User: u.Name, Administers: u.spans[pb.Grant_ADMIN], History: u.spans[pb.Grant_HISTORY]}
}

func checkPutUser(u *User, req *pb.Request) error {
	return u.needToChange(req.GetPutUser().GetUser().GetName())
}

func checkChangeUser(u *User, req *pb.Request) error {
	return u.needToChange(req.GetChangeUser().GetName())
}

func (u *User) needToChange(user string) error {
	if err := u.Need(pb.Grant_ADMIN, everything); err != nil || user != Root {
		return err
	}
	return pb.Errorf(pb.Code_INVALID, "the user %q comes with the certificates; `ebb certs --new-token` replaces its token", Root)
}
