package auth

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestNoAnswerAboutAJobNamesKeysOutsideTheRights(t *testing.T) {
	c := newCluster(t)
	c.users = []*pb.User{record("u", "a/", rewind)}
	session, err := c.guard.Login(new(tls.ConnectionState), "u")
	if err != nil {
		t.Fatal(err)
	}
	// The job was refused, since its transactions also wrote elsewhere.
	node := session.Restrict(func(_ *pb.Request, done func(*pb.Response)) {
		done(&pb.Response{Result: &pb.Response_Job{Job: &pb.Job{Spans: prefixes("a/1"), Phase: pb.Job_FAILED, Account: &pb.Account{
			OutsidePrefixes: []*pb.PrefixCount{{Prefix: []byte("a/9")}, {Prefix: []byte("b/secret")}},
			OutsideSpans:    []*pb.Span{{Start: []byte("a/8"), End: []byte("b/secret")}},
		}}}})
	})
	for _, req := range []*pb.Request{request(&pb.StartRewind{Spans: prefixes("a/1")}), request(&pb.GetRewind{Id: 1}), request(&pb.CancelRewind{Id: 1})} {
		answer := make(chan *pb.Response, 1)
		node(req, func(resp *pb.Response) { answer <- resp })
		account := (<-answer).GetJob().GetAccount()
		if spans := account.GetOutsideSpans(); len(spans) != 1 || string(spans[0].End) != "a0" {
			t.Errorf("%v names %v, want only a/8..a0", req, spans)
		}
		if outside := account.GetOutsidePrefixes(); len(outside) != 1 || string(outside[0].Prefix) != "a/9" {
			t.Errorf("%v names %v, want only a/9", req, outside)
		}
	}
}

// Whether a rewind is refused shows if its transactions wrote in the keys that it leaves. Halving those would spell a key out.
func TestLeavingKeysNeedsARightOverThem(t *testing.T) {
	for right := range adminOf + 1 {
		u := record("u", "a/", rewind)
		u.Grants = append(u.Grants, &pb.Grant{Prefix: []byte("b/"), Rights: []pb.Grant_Right{right}})
		err := newCluster(t).as(u)(request(&pb.StartRewind{Spans: prefixes("a/"), Leave: prefixes("a/1", "b/")})).Error
		if want := right != read && right != write; (err == nil) != want {
			t.Errorf("with %v over the left keys: %v, want allowed=%t", right, err, want)
		}
	}
}

func TestNoAnswerAboutAJobNamesLeftKeysOutsideTheRights(t *testing.T) {
	c := newCluster(t)
	c.users = []*pb.User{record("u", "a/", rewind)}
	session, err := c.guard.Login(new(tls.ConnectionState), "u")
	if err != nil {
		t.Fatal(err)
	}
	node := session.Restrict(func(_ *pb.Request, done func(*pb.Response)) {
		job := &pb.Job{Spans: prefixes("a/1"), SpanCount: 1, Leave: prefixes("a/2", "b/secret"), Detail: "b/secret is locked"}
		done(&pb.Response{Result: &pb.Response_Job{Job: job}})
	})
	for _, req := range []*pb.Request{request(&pb.StartRewind{Undoes: 1}), request(&pb.GetRewind{Id: 1}), request(&pb.CancelRewind{Id: 1})} {
		answer := make(chan *pb.Response, 1)
		node(req, func(resp *pb.Response) { answer <- resp })
		if job := (<-answer).GetJob(); !job.GetPartialLeave() || len(job.Leave) != 1 || strings.Contains(job.String(), "secret") {
			t.Errorf("%v is answered with %v", req, job)
		}
	}
}

// Support's rewind by tag starts at the earliest pin that support knows of, and root pins all keys.
func TestAWiderPinIsShownAsFarAsTheRightsGo(t *testing.T) {
	pins := newCluster(t).as(record("support", "a/1", history))(request(new(pb.GetPolicy))).GetPolicy().GetPins()
	if len(pins) != 2 || pins[0].Name != "theirs" || !pins[0].Partial || len(pins[0].Spans) != 1 || string(pins[0].Spans[0].End) != "a/2" {
		t.Errorf("the user sees the pins %v", pins)
	}
}

// Whoever may undo a rewind must be told what the undo has kept, or why it was refused.
func TestHiddenLeftKeysDoNotHideAnAccount(t *testing.T) {
	c := newCluster(t)
	c.users = []*pb.User{record("u", "a/", rewind)}
	session, err := c.guard.Login(new(tls.ConnectionState), "u")
	if err != nil {
		t.Fatal(err)
	}
	answer := make(chan *pb.Response, 1)
	session.Restrict(func(_ *pb.Request, done func(*pb.Response)) {
		job := &pb.Job{Spans: prefixes("a/1"), Leave: prefixes("b/"), Account: &pb.Account{Kept: 1}, Detail: "the reason"}
		done(&pb.Response{Result: &pb.Response_Job{Job: job}})
	})(request(&pb.GetRewind{Id: 1}), func(resp *pb.Response) { answer <- resp })
	if job := (<-answer).GetJob(); job.GetAccount().GetKept() != 1 || job.Detail == "" || len(job.Leave) > 0 {
		t.Errorf("the user is shown %v", job)
	}
}

func TestOnlyAnAdministratorIsToldWhereARestoreRead(t *testing.T) {
	job := &pb.Job{Id: 1, Spans: prefixes("a/"), SpanCount: 1, Detail: "s3://secret lacks a file",
		Fix: &pb.Fix{Source: &pb.Fix_Restore{Restore: &pb.FixRestore{Url: "s3://secret"}}}}
	node := func(req *pb.Request, done func(*pb.Response)) {
		if list := req.GetListRewinds(); list == nil {
			done(&pb.Response{Result: &pb.Response_Job{Job: job}})
		} else if list.Before == 0 {
			done(&pb.Response{Result: &pb.Response_Jobs{Jobs: &pb.JobList{Jobs: []*pb.Job{job}}}})
		} else {
			done(new(pb.Response))
		}
	}
	for _, prefix := range []string{"a/", ""} {
		for _, right := range []pb.Grant_Right{history, rewind, adminOf} {
			c := newCluster(t)
			c.users = []*pb.User{record("u", prefix, right)}
			session, err := c.guard.Login(new(tls.ConnectionState), "u")
			if err != nil {
				t.Fatal(err)
			}
			for _, req := range []*pb.Request{request(&pb.GetRewind{Id: 1}), request(new(pb.ListRewinds))} {
				answer := make(chan *pb.Response, 1)
				session.Restrict(node)(req, func(resp *pb.Response) { answer <- resp })
				got := (<-answer).String()
				if !strings.Contains(got, "restore") || strings.Contains(got, "secret") != (prefix == "" && right == adminOf) {
					t.Errorf("with %v over %q, %v is answered with %s", right, prefix, req, got)
				}
			}
		}
	}
}
