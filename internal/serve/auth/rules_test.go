package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

const (
	read    = pb.Grant_READ
	history = pb.Grant_HISTORY
	write   = pb.Grant_WRITE
	rewind  = pb.Grant_REWIND
	adminOf = pb.Grant_ADMIN

	past, present = 100, 200
)

func newCerts(t *testing.T) *Certs {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "certs")
	if err := Issue(dir, nil); err != nil {
		t.Fatal(err)
	}
	certs, err := LoadCerts(filepath.Join(dir, NodeDir))
	if err != nil {
		t.Fatal(err)
	}
	return certs
}

// record returns a user whose token is its name.
func record(name, prefix string, rights ...pb.Grant_Right) *pb.User {
	hash := sha256.Sum256([]byte(name))
	return &pb.User{Name: name, TokenHash: hash[:], Grants: []*pb.Grant{{Prefix: []byte(prefix), Rights: rights}}}
}

func prefixes(ps ...string) (spans []*pb.Span) {
	for _, p := range ps {
		spans = append(spans, keys.Prefix([]byte(p)))
	}
	return spans
}

// cluster is a node with a few jobs and pins, behind a guard.
type cluster struct {
	t       *testing.T
	guard   *Guard
	users   []*pb.User
	reached []*pb.Request
}

// Job 1 is within a/, job 2 is not, and job 3 leaves it only after the span that a listing shows.
var jobs = [][]*pb.Span{1: prefixes("a/1"), 2: prefixes("b/"), 3: prefixes("a/1", "b/"), 4: prefixes("b/"), 5: prefixes("b/")}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t}
	c.guard = NewGuard(newCerts(t), func() []*pb.User { return c.users })
	return c
}

func (c *cluster) handle(req *pb.Request, done func(*pb.Response)) {
	c.reached = append(c.reached, req)
	resp := &pb.Response{Id: req.Id}
	switch op := req.Op.(type) {
	case *pb.Request_Instant:
		resp.At = present
	case *pb.Request_GetPolicy:
		resp.Result = &pb.Response_Policy{Policy: &pb.Policy{Pins: []*pb.Pin{
			{Name: "theirs", Owner: "other", Spans: prefixes("a/")},
			{Name: "secret", Owner: "other", Spans: prefixes("b/")},
			{Name: "mine", Owner: "u", Spans: prefixes("a/")},
		}}}
	case *pb.Request_GetRewind:
		resp.Result = &pb.Response_Job{Job: &pb.Job{Spans: jobs[op.GetRewind.GetId()], Account: &pb.Account{
			OutsidePrefixes: []*pb.PrefixCount{{Prefix: []byte("a/9")}, {Prefix: []byte("b/")}},
		}}}
	case *pb.Request_PreviewRewind: // as if b/ were always left
		resp.Result = &pb.Response_Preview{Preview: &pb.PreviewResult{Transactions: []*pb.Transaction{{Writes: []*pb.ListedWrite{
			{Key: []byte("a/1")}, {Key: []byte("a/2"), End: []byte("b0"), Span: true}, {Key: []byte("b/1")},
		}}}}}
	case *pb.Request_ListRewinds:
		list := new(pb.JobList)
		for id, spans := range slices.Backward(jobs) {
			if before := op.ListRewinds.GetBefore(); id > 0 && (before == 0 || uint64(id) < before) && len(list.Jobs) < 2 {
				list.Jobs = append(list.Jobs, &pb.Job{Id: uint64(id), Spans: spans[:1], SpanCount: uint64(len(spans))})
			}
		}
		resp.Result = &pb.Response_Jobs{Jobs: list}
	}
	done(resp)
}

// as makes u the only user, and returns its way to the node.
func (c *cluster) as(u *pb.User) func(*pb.Request) *pb.Response {
	c.users = []*pb.User{u}
	session, err := c.guard.Login(new(tls.ConnectionState), u.Name)
	if err != nil {
		c.t.Fatal(err)
	}
	return func(req *pb.Request) *pb.Response {
		req.Id, c.reached = 7, nil
		answer := make(chan *pb.Response, 1)
		session.Restrict(c.handle)(req, func(resp *pb.Response) { answer <- resp })
		resp := <-answer
		if resp.Id != req.Id {
			c.t.Errorf("the response to %v lost its id", req)
		}
		if resp.Error != nil && slices.Contains(c.reached, req) {
			c.t.Errorf("%v was refused and yet reached the node", req)
		}
		return resp
	}
}

// request wraps an operation's message.
func request(m interface{ ProtoReflect() protoreflect.Message }) *pb.Request {
	req := new(pb.Request)
	for _, field := range opFields() {
		if field.Message() == m.ProtoReflect().Descriptor() {
			req.ProtoReflect().Set(field, protoreflect.ValueOfMessage(m.ProtoReflect()))
		}
	}
	return req
}

func opFields() (fields []protoreflect.FieldDescriptor) {
	all := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range all.Len() {
		fields = append(fields, all.Get(i))
	}
	return fields
}

func emptyOp(field protoreflect.FieldDescriptor) *pb.Request {
	req := new(pb.Request)
	req.ProtoReflect().Mutable(field)
	return req
}

// keyed has, for each operation on keys, requests and the rights of which each needs one.
// Each is made for some spans, of which the last is the one in question.
func keyed(spans []*pb.Span) map[*pb.Request][]pb.Grant_Right {
	last := spans[len(spans)-1]
	key := append(slices.Clone(last.End[:len(last.End)-1]), last.End[len(last.End)-1]-1, 'z')
	ks, ok := [][]byte{[]byte("a/0"), key}, &pb.Write{Key: []byte("w/")}
	readers, historians, writers := []pb.Grant_Right{read, history}, []pb.Grant_Right{history}, []pb.Grant_Right{write}
	return map[*pb.Request][]pb.Grant_Right{
		request(&pb.Get{Keys: ks}):                                                                                   readers,
		request(&pb.Get{Keys: ks, At: past}):                                                                         historians,
		request(&pb.Get{Keys: ks, Claim: new(pb.Claim)}):                                                             nil, // needs two
		request(&pb.Instant{Spans: spans}):                                                                           {read, history, rewind},
		request(&pb.Page{Spans: spans, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}):                                 readers,
		request(&pb.Page{Spans: spans, At: past, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}):                       historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_History)}):                                                 historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_Diff)}):                                                    historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_Plan)}):                                                    historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_Activity)}):                                                historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_Versions)}):                                                historians,
		request(&pb.AddCheck{Check: &pb.Check{Spans: spans}}):                                                        historians,
		request(&pb.AddFeed{Spans: spans}):                                                                           historians,
		request(&pb.PutPin{Pin: &pb.Pin{Name: "new", Spans: spans}}):                                                 historians,
		request(&pb.PreviewRewind{Spans: spans}):                                                                     historians,
		request(&pb.PreviewRewind{Spans: spans[:1], Leave: spans[len(spans)-1:]}):                                    historians,
		request(&pb.Page{Spans: spans, Query: new(pb.Page_WritesIn)}):                                                historians,
		request(&pb.SavePreview{Question: &pb.PreviewRewind{Spans: spans}}):                                          historians,
		request(&pb.Page{Spans: spans, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{AfterRewind: new(pb.AfterRewind)}}}): historians,
		request(&pb.PutTransactionList{Spans: spans}):                                                                {history, rewind},
		request(&pb.PutDraft{Spans: spans}):                                                                          {history, rewind},
		request(&pb.StartRewind{Spans: spans}):                                                                       {rewind},
		request(&pb.Erase{Spans: spans}):                                                                             {pb.Grant_ERASE},
		request(&pb.AddFreeze{Spans: spans}):                                                                         {rewind},
		request(&pb.AddIndex{Index: &pb.SecondaryIndex{Spans: spans}}):                                               nil,
		request(&pb.Split{Key: key}):                                                                                 nil,

		request(&pb.Txn{Then: []*pb.Write{ok, {Key: key}}}):                                                                   writers,
		request(&pb.Txn{Otherwise: []*pb.Write{ok, {Kind: pb.Write_DELETE, Key: key}}}):                                       writers,
		request(&pb.Txn{Then: []*pb.Write{ok, {Kind: pb.Write_DELETE_SPAN, Key: last.Start, End: last.End}}}):                 writers,
		request(&pb.Txn{Then: []*pb.Write{ok}, Reads: spans}):                                                                 readers,
		request(&pb.Txn{Then: []*pb.Write{ok}, Conditions: []*pb.Condition{{Key: key}}}):                                      readers,
		request(&pb.Txn{Conditions: []*pb.Condition{{Target: pb.Condition_UNCHANGED_SINCE, Key: last.Start, End: last.End}}}): readers,
	}
}

// ofJob is keyed for the operations that name a job.
func ofJob(id uint64) map[*pb.Request][]pb.Grant_Right {
	return map[*pb.Request][]pb.Grant_Right{
		request(&pb.StartRewind{Undoes: id}): {rewind},
		request(&pb.CancelRewind{Id: id}):    {rewind},
	}
}

func TestAPreviewHidesWritesToKeysThatTheNodeLeavesUnasked(t *testing.T) {
	resp := newCluster(t).as(record("u", "a/", history))(request(&pb.PreviewRewind{Spans: prefixes("a/")}))
	if listed := resp.GetPreview().GetTransactions(); len(listed) != 1 || len(listed[0].Writes) != 1 || string(listed[0].Writes[0].Key) != "a/1" {
		t.Errorf("got %v, want only the write to a/1", resp)
	}
}

func TestRightsOverKeys(t *testing.T) {
	c := newCluster(t)
	for name, test := range map[string]struct {
		requests map[*pb.Request][]pb.Grant_Right
		within   bool
	}{
		"within":         {keyed(prefixes("a/0", "a/1")), true},
		"all of it":      {keyed(prefixes("a/")), true},
		"also outside":   {keyed(prefixes("a/0", "b/")), false},
		"runs over":      {keyed([]*pb.Span{{Start: []byte("a/5"), End: []byte("a1")}}), false},
		"job within":     {ofJob(1), true},
		"job outside":    {ofJob(2), false},
		"job partly out": {ofJob(3), false},
	} {
		for right := range pb.Grant_Right(len(pb.Grant_Right_name)) {
			u := record("u", "a/", right)
			u.Grants = append(u.Grants, &pb.Grant{Prefix: []byte("w/"), Rights: []pb.Grant_Right{write}})
			do := c.as(u)
			for req, enough := range test.requests {
				want := test.within && (right == adminOf || slices.Contains(enough, right))
				if err := do(req).Error; (err == nil) != want || !want && err.Code != pb.Code_DENIED {
					t.Errorf("%s, with %v over a/: %v got %v, want allowed=%v", name, right, req, err, want)
				}
			}
		}
	}
}

func TestUnboundedAndMalformedSpansAreNotWithinAPrefix(t *testing.T) {
	do := newCluster(t).as(record("u", "a/", adminOf))
	for _, span := range []*pb.Span{nil, {}, {Start: []byte("a/")}, {End: []byte("a/5")}, {Start: []byte("z"), End: []byte("a/5")}} {
		if do(&pb.Request{Op: &pb.Request_Page{Page: &pb.Page{Spans: []*pb.Span{span}}}}).Error.GetCode() != pb.Code_DENIED {
			t.Errorf("%v was let through", span)
		}
	}
}

// This fails when an operation is added, until it has both a rule and a place here.
func TestEveryOperationHasARule(t *testing.T) {
	forAnyUser := []string{"hello", "lookup", "now", "get_policy", "get_preview", "drop_pin", "list_rewinds", "list_freezes", "release_freeze", "get_clocks", "find_leader", "renew", "cancel_txn", "cancel_instant",
		"list_erasures", "list_feeds", "remove_feed", "claim_feed", "save_feed", "list_checks", "list_breaks", "clear_check", "remove_check", "list_indexes", "drop_index"}
	onKeys := map[reflect.Type]bool{reflect.TypeFor[*pb.Request_GetRewind](): true, reflect.TypeFor[*pb.Request_GetLeftKeys](): true}
	for _, requests := range []map[*pb.Request][]pb.Grant_Right{keyed(prefixes("a/")), ofJob(1)} {
		for req := range requests {
			onKeys[reflect.TypeOf(req.Op)] = true
		}
	}
	c := newCluster(t)
	for _, field := range opFields() {
		name, kind := string(field.Name()), reflect.TypeOf(emptyOp(field).Op)
		sender, ruled := kinds.Of(emptyOp(field)).Sender, rules.For(emptyOp(field)).check != nil
		if ruled == (sender == kinds.NodesOnly) {
			t.Errorf("%s must have a rule unless only nodes may send it", name)
		}
		FromClient(func(_ *pb.Request, done func(*pb.Response)) { done(new(pb.Response)) })(emptyOp(field), func(resp *pb.Response) {
			if (resp.Error == nil) != ruled {
				t.Errorf("%s from a client without a login: got %v", name, resp.Error)
			}
		})
		inMeta := emptyOp(field)
		inMeta.Meta = true
		if c.as(record("u", "", adminOf))(inMeta).Error.GetCode() != pb.Code_DENIED {
			t.Errorf("%s: a user reached the meta range", name)
		}
		anyone := slices.Contains(forAnyUser, name)
		for u, want := range map[*pb.User]bool{
			record("none", ""): anyone,
			record("all", "", read, history, write, rewind): anyone,
			record("local", "a/", adminOf):                  anyone,
			record("admin", "", adminOf):                    anyone || sender == kinds.Operators || name == "list_audit",
			record("auditor", "", pb.Grant_AUDIT):           anyone || name == "list_audit",
		} {
			if err := c.as(u)(emptyOp(field)).Error; !onKeys[kind] && (err == nil) != want {
				t.Errorf("%s by %s: got %v, want allowed=%v", name, u.Name, err, want)
			}
		}
	}
}

func TestRequestsCarryTheRealName(t *testing.T) {
	c := newCluster(t)
	req := request(&pb.PutPin{Pin: &pb.Pin{Name: "new", Owner: "boss", Spans: prefixes("a/")}})
	req.User = "boss"
	if err := c.as(record("u", "a/", history))(req).Error; err != nil || req.User != "u" || req.GetPutPin().Pin.Owner != "u" {
		t.Errorf("got %v for %v", err, req)
	}
	if c.as(record("u", "", adminOf))(request(&pb.PutUser{User: &pb.User{Name: Root}})).Error == nil {
		t.Error("a second root was made")
	}
	if c.as(record("u", "", adminOf))(request(&pb.ChangeUser{Name: Root, Add: true})).Error == nil {
		t.Error("a second root was added")
	}
}

func TestPinsBelongToTheirOwners(t *testing.T) {
	c := newCluster(t)
	do := c.as(record("u", "a/", history))
	forged := &pb.PinRights{User: "other", Administers: prefixes("")}
	drop, put := &pb.DropPin{Name: "theirs", Rights: forged}, &pb.PutPin{Pin: &pb.Pin{Name: "theirs", Spans: prefixes("a/")}, Rights: forged}
	do(request(drop))
	do(request(put))
	for _, rights := range []*pb.PinRights{drop.Rights, put.Rights} {
		if rights.GetUser() != "u" || len(rights.Administers) > 0 {
			t.Errorf("the node was given the rights %v", rights)
		}
	}
	if pins := do(request(new(pb.GetPolicy))).GetPolicy().Pins; len(pins) != 2 || pins[0].Name != "theirs" || pins[1].Name != "mine" {
		t.Errorf("the user sees the pins %v", pins)
	}
	if c.as(record("u", "a/", adminOf))(request(drop)); len(drop.Rights.Administers) != 1 {
		t.Errorf("an administrator has the rights %v", drop.Rights)
	}
}

func TestListingReadsPastHiddenJobs(t *testing.T) {
	seen := newCluster(t).as(record("u", "a/", rewind))(request(&pb.ListRewinds{Limit: 2})).GetJobs().GetJobs()
	if len(seen) != 2 || seen[0].Id != 3 || !seen[0].Partial || seen[0].SpanCount != 1 || seen[1].Id != 1 || seen[1].Partial {
		t.Errorf("the user sees %v, want part of job 3 and all of job 1", seen)
	}
}

func TestAJobIsShownAsFarAsTheRightsGo(t *testing.T) {
	for right := range adminOf + 1 {
		for id, want := range map[uint64]string{1: `[a/1] partial=false outside=[a/9]`, 2: "DENIED", 3: `[a/1] partial=true outside=[]`} {
			if right == read || right == write {
				want = "DENIED"
			}
			resp := newCluster(t).as(record("u", "a/", right))(request(&pb.GetRewind{Id: id}))
			var starts, outside []string
			for _, span := range resp.GetJob().GetSpans() {
				starts = append(starts, string(span.Start))
			}
			for _, p := range resp.GetJob().GetAccount().GetOutsidePrefixes() {
				outside = append(outside, string(p.Prefix))
			}
			got := fmt.Sprintf("%v partial=%t outside=%v", starts, resp.GetJob().GetPartial(), outside)
			if resp.Error != nil && resp.GetJob() == nil {
				got = resp.Error.Code.String()
			}
			if got != want {
				t.Errorf("with %v over a/, job %d is %s, want %s", right, id, got, want)
			}
		}
	}
}

func TestPermitOpensOneTimestampToOneUser(t *testing.T) {
	c := newCluster(t)
	reader := record("u", "a/", read)
	var permits transport.Permits
	permits.Learn(c.as(reader)(request(&pb.Instant{Spans: prefixes("a/")})))
	get := func(key string, at int64) *pb.Request {
		req := permits.Attach(request(&pb.Get{Keys: [][]byte{[]byte(key)}, At: present}))
		req.GetGet().At = at
		return req
	}
	pin := func(ttl int64) *pb.Request {
		return permits.Attach(request(&pb.PutPin{Pin: &pb.Pin{Name: "scan", Spans: prefixes("a/"), At: present}, Ttl: ttl}))
	}
	diff := permits.Attach(request(&pb.Page{Spans: prefixes("a/"), At: present, Query: new(pb.Page_Diff)}))
	for _, test := range []struct {
		what string
		user *pb.User
		req  *pb.Request
		want bool
	}{
		{"the read that it is for", reader, get("a/1", present), true},
		{"that read's pin", reader, pin(1e6), true},
		{"a pin for ever", reader, pin(0), false},
		{"an earlier time", reader, get("a/1", present-1), false},
		{"other keys", reader, get("b/1", present), false},
		{"a diff", reader, diff, false},
		{"another user", record("v", "a/", read), get("a/1", present), false},
		{"keys granted since", record("u", "", read), get("b/1", present), false},
	} {
		if err := c.as(test.user)(test.req).Error; (err == nil) != test.want {
			t.Errorf("%s: got %v, want allowed=%v", test.what, err, test.want)
		}
	}
}

func TestChangesReachAnOpenSession(t *testing.T) {
	c := newCluster(t)
	if _, err := c.guard.Login(new(tls.ConnectionState), "u"); pb.Is(err, pb.Code_UNAUTHENTICATED) || err == nil {
		t.Errorf("before the node knows its users: got %v, want an error worth retrying", err)
	}
	do := c.as(record("u", "a/", read))
	for _, test := range []struct {
		users []*pb.User
		want  pb.Code
	}{{[]*pb.User{record("u", "b/", read)}, pb.Code_DENIED}, {[]*pb.User{}, pb.Code_UNAUTHENTICATED}} {
		c.users = test.users
		if err := do(request(&pb.Get{Keys: [][]byte{[]byte("a/1")}})).Error; err.GetCode() != test.want {
			t.Errorf("got %v, want %v", err, test.want)
		}
	}
}
