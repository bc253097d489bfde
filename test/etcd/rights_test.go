package etcd_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ebbkv/ebb/client"
)

// login adds a user with rights over a/, and returns a client once every node knows the user.
func (c *cluster) login(t *testing.T, name string, rights ...client.Right) *clientv3.Client {
	return c.loginWith(t, name, client.NewToken(), rights...)
}

func (c *cluster) loginWith(t testing.TB, name, token string, rights ...client.Right) *clientv3.Client {
	ctx := patient(t)
	check(t, c.native(t).PutUser(ctx, client.User{Name: name, Grants: []client.Grant{{Prefix: []byte("a/"), Rights: rights}}}, token))
	for _, address := range c.Endpoints() {
		node := etcd.NewAuthClient(dial(t, address, grpc.WithTransportCredentials(credentials.NewTLS(c.trust))))
		for errorOf(node.Authenticate(ctx, &etcd.AuthenticateRequest{Name: name, Password: token})) != nil {
			check(t, ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}
	return c.connect(t, clientv3.Config{Username: name, Password: token, RejectOldCluster: true, DialTimeout: time.Minute})
}

func TestRights(t *testing.T) {
	c := startSecure(t)
	t.Run("strangers", func(t *testing.T) { testStrangers(t, c) })
	t.Run("each operation", func(t *testing.T) { testOperations(t, c) })
	t.Run("logging in", func(t *testing.T) { testLogin(t, c) })
	t.Run("STM needs history only to read at a revision", func(t *testing.T) {
		kv := c.login(t, "teller", client.CanRead, client.CanWrite)
		check(t, errorOf(concurrency.NewSTM(kv, transfer("a/tally"), concurrency.WithIsolation(concurrency.RepeatableReads))))
		wantError(t, errorOf(concurrency.NewSTM(kv, transfer("a/tally"))), rpctypes.ErrPermissionDenied)
		check(t, errorOf(concurrency.NewSTM(c.login(t, "bank", client.CanReadHistory, client.CanWrite), transfer("a/tally"))))
	})
	t.Run("a write records its user", func(t *testing.T) {
		must(c.login(t, "clerk", client.CanWrite).Put(patient(t), "a/signed", "v"))
		if v, err := c.native(t).Get(patient(t), []byte("a/signed")); v.User != "clerk" {
			t.Errorf("got %+v, %v", v, err)
		}
	})
	t.Run("revoking", func(t *testing.T) {
		ctx, kv := patient(t), c.login(t, "leaver", client.CanRead)
		must(kv.Get(ctx, "a/1"))
		check(t, c.native(t).DropUser(ctx, "leaver"))
		for !errors.Is(errorOf(kv.Get(ctx, "a/1")), rpctypes.ErrAuthFailed) {
			check(t, ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	})
}

// testStrangers tries every method that etcd has, so one that is offered later is covered too.
func testStrangers(t *testing.T, c *cluster) {
	theirs, _ := issue(t)
	secure, plain := dial(t, c.Endpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.trust))), dial(t, c.Endpoints()[0])
	try := func(conn *grpc.ClientConn, method, token string) error {
		return conn.Invoke(metadata.AppendToOutgoingContext(patient(t), "token", token), method, new(emptypb.Empty), new(emptypb.Empty))
	}
	offered := 0
	for _, method := range everyMethod(etcd.File_rpc_proto.Services()) {
		if status.Code(try(secure, method, c.rootToken)) == codes.Unimplemented {
			wantStatus(t, try(secure, method, ""), codes.Unimplemented, method)
			continue
		}
		offered++
		wantStatus(t, try(plain, method, c.rootToken), codes.Unauthenticated, "needs TLS")
		if method != etcd.Auth_Authenticate_FullMethodName {
			wantError(t, try(secure, method, ""), rpctypes.ErrUserEmpty)
			wantError(t, try(secure, method, theirs.rootToken), rpctypes.ErrInvalidAuthToken)
		}
	}
	if offered != 10 { // the rights of Watch have a test of their own
		t.Errorf("%d methods are offered: give a new one its lines in testOperations, and count it here", offered)
	}
}

func everyMethod(services protoreflect.ServiceDescriptors) (names []string) {
	for s := range services.Len() {
		service := services.Get(s)
		for m := range service.Methods().Len() {
			names = append(names, "/"+string(service.FullName())+"/"+string(service.Methods().Get(m).Name()))
		}
	}
	return names
}

func testOperations(t *testing.T, c *cluster) {
	ctx := patient(t)
	users := map[string]*clientv3.Client{
		"reader":    c.login(t, "reader", client.CanRead),
		"historian": c.login(t, "historian", client.CanReadHistory),
		"writer":    c.login(t, "writer", client.CanWrite),
		"service":   c.login(t, "service", client.CanRead, client.CanWrite),
		"root":      c.connect(t, clientv3.Config{Username: "root", Password: c.rootToken}),
	}
	past := must(users["root"].Put(ctx, "a/1", "")).Header.Revision
	allows := func(what, allowed string, try func(*clientv3.Client) error) {
		for name, kv := range users {
			err := try(kv)
			if want := name == "root" || strings.Contains(allowed, name); want && err != nil || !want && !errors.Is(err, rpctypes.ErrPermissionDenied) {
				t.Errorf("%s by %s: %v", what, name, err)
			}
		}
	}
	const readers, everyone = "reader historian service", "reader historian service writer"
	for what, test := range map[string]struct {
		allowed string
		op      clientv3.Op
	}{
		"a get":                       {readers, clientv3.OpGet("a/1")},
		"a get outside":               {"", clientv3.OpGet("b")},
		"a scan of several ranges":    {readers, clientv3.OpGet("a/", clientv3.WithPrefix())},
		"a scan partly outside":       {"", clientv3.OpGet("a/5", clientv3.WithRange("a0\x00"))},
		"a count to the last key":     {"", clientv3.OpGet("a/", clientv3.WithFromKey(), clientv3.WithCountOnly())},
		"a get of the past":           {"historian", clientv3.OpGet("a/1", clientv3.WithRev(past))},
		"a scan of the past":          {"historian", clientv3.OpGet("a/", clientv3.WithPrefix(), clientv3.WithRev(past))},
		"a put":                       {"writer service", clientv3.OpPut("a/1", "")},
		"a put outside":               {"", clientv3.OpPut("b", "")},
		"a put that returns the past": {"service", clientv3.OpPut("a/1", "", clientv3.WithPrevKV())},
		"a delete":                    {"service", clientv3.OpDelete("a/", clientv3.WithPrefix(), clientv3.WithPrevKV())},
		"a delete of one key":         {"service", clientv3.OpDelete("a/1")},
		"a delete partly outside":     {"", clientv3.OpDelete("a", clientv3.WithRange("a/5"))},
	} {
		allows(what, test.allowed, func(kv *clientv3.Client) error { return errorOf(kv.Do(ctx, test.op)) })
		allows(what+" in a transaction", test.allowed, func(kv *clientv3.Client) error { return errorOf(kv.Txn(ctx).Then(test.op).Commit()) })
		allows(what+" in the branch that a compare rules out", strings.ReplaceAll(test.allowed, "writer", ""), func(kv *clientv3.Client) error {
			return errorOf(kv.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision("a/never"), "=", 0)).Else(test.op).Commit())
		})
		if c.gateway == nil { // without compares that branch can never run, so a gateway does not send it to be checked
			allows(what+" in the branch not taken", test.allowed, func(kv *clientv3.Client) error { return errorOf(kv.Txn(ctx).Else(test.op).Commit()) })
		}
	}
	for key, allowed := range map[string]string{"a/1": readers, "b": ""} {
		allows("a compare of "+key, allowed, func(kv *clientv3.Client) error {
			return errorOf(kv.Txn(ctx).If(clientv3.Compare(clientv3.Value(key), "=", "")).Commit())
		})
	}
	allows("Compact", "", func(kv *clientv3.Client) error { return errorOf(kv.Compact(ctx, past)) })
	allows("MemberList", everyone, func(kv *clientv3.Client) error { return errorOf(kv.MemberList(ctx)) })
	allows("Status", everyone, func(kv *clientv3.Client) error { return errorOf(kv.Status(ctx, c.Endpoints()[0])) })
	allows("Alarm", everyone, func(kv *clientv3.Client) error { return errorOf(kv.AlarmList(ctx)) })
}

func testLogin(t *testing.T, c *cluster) {
	theirs, _ := issue(t)
	authenticate := func(name, password string) error {
		conn := dial(t, c.Endpoints()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.trust)))
		return errorOf(etcd.NewAuthClient(conn).Authenticate(patient(t), &etcd.AuthenticateRequest{Name: name, Password: password}))
	}
	check(t, authenticate("root", c.rootToken))
	wantError(t, authenticate("root", ""), rpctypes.ErrAuthFailed)
	wantError(t, authenticate("root", theirs.rootToken), rpctypes.ErrAuthFailed)
	wantError(t, authenticate("ann", c.rootToken), rpctypes.ErrAuthFailed)
	wantStatus(t, authenticate("root", strings.Repeat("x", 18<<20)), codes.InvalidArgument, "at most 1024 bytes")
}
