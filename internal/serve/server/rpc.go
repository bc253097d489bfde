package server

import (
	"cmp"
	"context"
	"path"
	"strings"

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

// rpcRules has every method that can be called, whatever else is registered.
var rpcRules = map[string]audience{
	etcd.KV_Range_FullMethodName:           users,
	etcd.KV_Put_FullMethodName:             users,
	etcd.KV_DeleteRange_FullMethodName:     users,
	etcd.KV_Txn_FullMethodName:             users,
	etcd.KV_Compact_FullMethodName:         administrators,
	etcd.Watch_Watch_FullMethodName:        users,
	etcd.Cluster_MemberList_FullMethodName: users,
	etcd.Maintenance_Status_FullMethodName: users,
	etcd.Maintenance_Alarm_FullMethodName:  users,
	etcd.Auth_Authenticate_FullMethodName:  anyoneOverTLS,
}

// streamWorkers is how many goroutines serve calls in turn, keeping the stacks that they have grown.
// Each of etcd's calls is a stream. More than this many at once get goroutines of their own.
const streamWorkers = 128

func (f *front) newRPCServer() *grpc.Server {
	security := newSortedCredentials(f.port.welcome)
	server := etcdapi.NewServer(grpc.Creds(security), grpc.ConnectionTimeout(greetTimeout), grpc.InTapHandle(f.admitRPC), grpc.NumStreamWorkers(streamWorkers))
	f.etcd = etcdapi.Register(server, f.node, f.guard, f.native.Memory, calls{f.port})
	return server
}

// calls implements etcdapi.Port.
type calls struct{ port *port }

func (calls) DateOf(ctx context.Context) (int64, error) {
	from, _ := peer.FromContext(ctx)
	return dateOf(from.LocalAddr)
}

func (c calls) LoggedIn(ctx context.Context) error { return c.port.logInRPC(slotOfCall(ctx)) }

func slotOfCall(ctx context.Context) *slot {
	from, _ := peer.FromContext(ctx)
	return slotOf(from.LocalAddr)
}

// admitRPC runs before any of a call's messages is read, and puts the caller's session in its context.
func (f *front) admitRPC(ctx context.Context, call *tap.Info) (context.Context, error) {
	audience, ok := rpcRules[call.FullMethodName]
	switch {
	case strings.HasPrefix(call.FullMethodName, "/ebb.v1.Ebb/"):
		// Release 0.1.0 takes this code as final, and shows the message.
		return nil, status.Error(codes.Unauthenticated, "the two builds of Ebb cannot work together: the caller has release 0.1.0; "+transport.UpgradeAdvice)
	case !ok:
		return nil, status.Errorf(codes.Unimplemented, "Ebb does not offer %s", call.FullMethodName)
	}
	session, login := f.guard.LoginRPC(ctx)
	from, _ := peer.FromContext(ctx)
	session = session.From(sourceOf(from.Addr.String(), "etcd"))
	if err := cmp.Or(f.node.Left(), audience.admit(session, login)); err != nil {
		f.guard.NoteRefusal(session, path.Base(call.FullMethodName), err)
		return nil, etcdapi.RefusalOf(call.FullMethodName, err)
	}
	slot := slotOfCall(ctx)
	if login == nil && f.port.logInRPC(slot) != nil || !slot.mayTryLogin() {
		if slot.hope != nil && slot.hope.Err() != nil {
			etcdapi.TurnAway(from.Addr) // before the refusal, which would end the call
		} else {
			_ = slot.conn.Close()
		}
		return nil, etcdapi.RefusalOf(call.FullMethodName, errPortFull)
	}
	return etcdapi.Begin(auth.WithSession(ctx, session)), nil
}
