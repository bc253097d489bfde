package server

import (
	"context"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/etcdapi"
	"github.com/ebbkv/ebb/internal/transport"
)

// audience is who may reach an RPC or an HTTP route. What a user may then do is checked request by request.
type audience int

const (
	nodes audience = iota
	administrators
	users
	anyoneOverTLS // for logging in; anyone at all if the node has no certificates
	anyone
)

// admit returns an error unless the caller is in the audience. login is the outcome of its login.
func (a audience) admit(session auth.Session, login error) error {
	if a == anyone || a == anyoneOverTLS && login != auth.ErrNoTLS { //nolint:errorlint // Login returns it bare
		return nil
	}
	if login != nil {
		return login
	}
	switch user, err := session.User(); {
	case err != nil:
		return err
	case a == nodes && !session.IsNode():
		return auth.ErrNotANode
	case a == administrators:
		return user.Need(pb.Grant_ADMIN, keys.All())
	}
	return nil
}

// rpcRule guards one gRPC method.
type rpcRule struct {
	audience audience
	// refusal words a failed login in the protocol's own terms.
	refusal func(error) error
}

// rpcRules has every method that can be called, whatever else is registered.
var rpcRules = map[string]rpcRule{
	pb.Ebb_Pipe_FullMethodName:    {users, nativeRefusal},
	pb.Ebb_Call_FullMethodName:    {users, nativeRefusal},
	pb.Ebb_Packets_FullMethodName: {nodes, nativeRefusal},

	etcd.KV_Range_FullMethodName:           {users, etcdapi.Refusal},
	etcd.KV_Put_FullMethodName:             {users, etcdapi.Refusal},
	etcd.KV_DeleteRange_FullMethodName:     {users, etcdapi.Refusal},
	etcd.KV_Txn_FullMethodName:             {users, etcdapi.Refusal},
	etcd.KV_Compact_FullMethodName:         {administrators, etcdapi.Refusal},
	etcd.Cluster_MemberList_FullMethodName: {users, etcdapi.Refusal},
	etcd.Maintenance_Status_FullMethodName: {users, etcdapi.Refusal},
	etcd.Maintenance_Alarm_FullMethodName:  {users, etcdapi.Refusal},
	etcd.Auth_Authenticate_FullMethodName:  {anyoneOverTLS, etcdapi.Refusal},
}

func nativeRefusal(err error) error {
	switch pb.AsError(err).Code {
	case pb.Code_UNAUTHENTICATED:
		return status.Error(codes.Unauthenticated, err.Error())
	case pb.Code_DENIED:
		return status.Error(codes.PermissionDenied, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// streamWorkers is how many goroutines serve calls in turn, keeping the stacks that they have grown.
// Each of etcd's calls is a stream. More than this many at once get goroutines of their own.
const streamWorkers = 128

func (f *front) newRPCServer() *grpc.Server {
	f.native = transport.NewService(f.memory, func(ctx context.Context) (transport.Caller, error) {
		session := auth.SessionOf(ctx)
		caller := transport.Caller{Handle: session.Restrict(f.node.Handle), Refused: f.spend}
		if session.IsNode() {
			caller.Deliver, caller.DeliverLarge = f.node.Deliver, f.node.DeliverLarge
		}
		return caller, nil
	})
	server := f.native.NewServer(grpc.Creds(newSortedCredentials()), grpc.InTapHandle(f.admitRPC), grpc.NumStreamWorkers(streamWorkers))
	f.etcd = etcdapi.Register(server, f.node, f.guard, f.native, dateOfCall)
	return server
}

// spend uses up the number of a try that never reaches the node.
func (f *front) spend(req *pb.Request) {
	if router := f.node.Router(); router != nil {
		_ = router.Admit(req) // it is refused either way
	}
}

func dateOfCall(ctx context.Context) (int64, error) {
	from, _ := peer.FromContext(ctx)
	return dateOf(from.LocalAddr)
}

// admitRPC runs before any of a call's messages is read, and puts the caller's session in its context.
func (f *front) admitRPC(ctx context.Context, call *tap.Info) (context.Context, error) {
	rule, ok := rpcRules[call.FullMethodName]
	if !ok {
		return nil, status.Errorf(codes.Unimplemented, "Ebb does not offer %s", call.FullMethodName)
	}
	session, login := f.guard.LoginRPC(ctx)
	if err := rule.audience.admit(session, login); err != nil {
		return nil, rule.refusal(err)
	}
	return auth.WithSession(ctx, session), nil
}
