package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/audit"
)

// Handler serves a request. It never blocks, and calls done exactly once.
type Handler func(req *pb.Request, done func(*pb.Response))

type tokenHash = [sha256.Size]byte

// Guard knows the cluster's users.
type Guard struct {
	certs  *Certs // nil without logins
	source func() []*pb.User
	// Standing, if set, says whether those users are recent enough to grant by, and to deny by.
	Standing func() (grants, denies bool)
	// Log, if set, counts refusals.
	Log *audit.Log
	// remote is set at a gateway, which has no list of users.
	remote *remoteUsers

	refreshing sync.Mutex
	table      atomic.Pointer[table]
}

// table is the users as of one refresh.
type table struct {
	records []*pb.User // nil until the node has heard them
	root    tokenHash
	byToken map[tokenHash]*User
}

// NewGuard returns a guard for the users that source lists; it lists nil until it knows them, and
// never modifies a list that it has returned. Without certs there are no logins, and every caller may do anything.
func NewGuard(certs *Certs, source func() []*pb.User) *Guard {
	return &Guard{certs: certs, source: source}
}

// Secure reports whether callers must log in.
func (g *Guard) Secure() bool { return g.certs != nil }

// describes reports whether t was made from this very list, which takes no time however long that is.
func (t *table) describes(records []*pb.User, root tokenHash) bool {
	return t != nil && t.root == root && (t.records == nil) == (records == nil) &&
		len(t.records) == len(records) && (len(records) == 0 || &t.records[0] == &records[0])
}

// users returns the table as of now, so a change applies to the next request, even on an open stream.
func (g *Guard) users() *table {
	if t := g.table.Load(); t.describes(g.source(), g.certs.current.Load().root) {
		return t
	}
	g.refreshing.Lock()
	defer g.refreshing.Unlock()
	t := &table{records: g.source(), root: g.certs.current.Load().root}
	if old := g.table.Load(); old.describes(t.records, t.root) {
		return old
	}
	t.byToken = map[tokenHash]*User{}
	root := &pb.User{Name: Root, TokenHash: t.root[:], Grants: []*pb.Grant{{Rights: []pb.Grant_Right{pb.Grant_ADMIN}}}}
	for _, record := range append(slices.Clip(t.records), root) {
		if len(record.TokenHash) == sha256.Size {
			t.byToken[tokenHash(record.TokenHash)] = newUser(record, t.root[:])
		}
	}
	g.table.Store(t)
	return t
}

// Session is the credentials that a caller has shown. What they are worth is looked up anew for each request.
type Session struct {
	guard   *Guard
	trusted bool
	token   tokenHash
	source  *pb.Source
	// remote is set, in place of token, at a gateway.
	remote *remoteUser
}

// The ways that a login fails. All are UNAUTHENTICATED but ErrUsersUnknown, which is worth retrying.
var (
	ErrNoTLS        = pb.Errorf(pb.Code_UNAUTHENTICATED, "this cluster needs TLS: give its ca.crt (--ca or EBB_CA) and a token")
	ErrNoToken      = pb.Errorf(pb.Code_UNAUTHENTICATED, "this cluster needs a token (--token-file or EBB_TOKEN)")
	ErrBadToken     = pb.Errorf(pb.Code_UNAUTHENTICATED, "the token is not valid, or has been revoked")
	ErrUsersUnknown = pb.Errorf(pb.Code_UNREACHABLE, "this node has not heard from enough of the cluster lately to know its users, other than root, "+
		"or a recovery has suspended them until `ebb ranges confirm users`")
)

// Login checks a connection, whose state is nil without TLS, and a token, which a node does not need.
func (g *Guard) Login(state *tls.ConnectionState, token string) (Session, error) {
	switch {
	case !g.Secure():
		return Session{guard: g, trusted: true}, nil
	case state == nil:
		return Session{}, ErrNoTLS
	case g.remote == nil && len(state.VerifiedChains) > 0 && isNode(state.VerifiedChains[0][0]):
		return Session{guard: g, trusted: true}, nil
	case token == "":
		return Session{}, ErrNoToken
	case g.remote != nil:
		return g.loginRemotely(token)
	}
	s := Session{guard: g, token: sha256.Sum256([]byte(token))}
	_, err := s.User()
	return s, err
}

// Self returns the session of a node in its own process.
func (g *Guard) Self() Session { return Session{guard: g, trusted: true} }

// TLSOf returns the TLS state of a gRPC call's connection, or nil.
func TLSOf(ctx context.Context) *tls.ConnectionState {
	if from, ok := peer.FromContext(ctx); ok {
		if info, ok := from.AuthInfo.(credentials.TLSInfo); ok {
			return &info.State
		}
	}
	return nil
}

// LoginRPC is Login for a gRPC call, whose token is in the metadata "token" or is a bearer's.
func (g *Guard) LoginRPC(ctx context.Context) (Session, error) {
	if !g.Secure() {
		return g.Login(nil, "")
	}
	var token string
	for _, header := range []string{"authorization", "token"} {
		if values := metadata.ValueFromIncomingContext(ctx, header); len(values) > 0 {
			token = strings.TrimPrefix(values[0], "Bearer ")
		}
	}
	return g.Login(TLSOf(ctx), token)
}

// LoginPassword is Login for protocols that have a user name. The password is that user's token.
func (g *Guard) LoginPassword(state *tls.ConnectionState, name, password string) (Session, error) {
	s, err := g.Login(state, password)
	if err != nil || s.trusted {
		return s, err
	}
	if u, err := s.User(); err != nil || u.Name != name {
		return Session{}, cmp.Or[error](err, ErrBadToken)
	}
	return s, nil
}

// LoginHTTP is Login for an HTTP request, with a bearer token or with a user's name and its token as the password.
func (g *Guard) LoginHTTP(r *http.Request) (Session, error) {
	if name, password, ok := r.BasicAuth(); ok {
		return g.LoginPassword(r.TLS, name, password)
	}
	return g.Login(r.TLS, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
}

// IsNode reports whether the caller may act as a node. Without logins, every caller may.
func (s Session) IsNode() bool { return s.trusted }

// User returns who the caller is now, or an error if its token has been revoked.
func (s Session) User() (*User, error) {
	if s.trusted {
		return trusted, nil
	}
	if s.guard == nil {
		return nil, ErrNoToken
	}
	if s.remote != nil {
		return s.remote.lately()
	}
	// Whatever a check has brought is there by the time that it counts.
	grants, _ := s.guard.standing()
	t := s.guard.users()
	switch u := t.byToken[s.token]; {
	case u != nil && (grants || s.token == t.root):
		return u, nil
	case u != nil || t.records == nil:
		return nil, ErrUsersUnknown
	}
	return nil, s.guard.UnlessStale(ErrBadToken)
}

func (g *Guard) standing() (grants, denies bool) {
	if g.Standing == nil {
		return true, true
	}
	return g.Standing()
}

// UnlessStale returns err, but for a denial that the node may be too far behind to make. The caller should then ask another.
func (g *Guard) UnlessStale(err error) error {
	if g.Secure() && err != ErrNotANode && (pb.Is(err, pb.Code_DENIED) || err == ErrBadToken) { //nolint:errorlint // both are returned bare
		if _, denies := g.standing(); !denies {
			return ErrUsersUnknown
		}
	}
	return err
}

// Login returns what stands for the caller in a request that a node sends on its behalf, or nil if it may do anything.
func (s Session) Login() []byte {
	if s.trusted || s.remote != nil {
		return nil
	}
	return slices.Clone(s.token[:])
}

// Restrict returns a handler that passes to next only what the caller may do, under the caller's
// name, and shows it only what it may see. It modifies the requests that it is given.
//
// A node's request on a user's behalf is that user's own. The node may have been paused since it checked it.
// So is a request that brings a token. A gateway checks nothing, and only gives each request the caller's token.
func (s Session) Restrict(next Handler) Handler {
	if s.guard != nil && s.guard.remote != nil {
		return func(req *pb.Request, done func(*pb.Response)) {
			req.Token = s.Token()
			next(req, done)
		}
	}
	if s.trusted && !s.guard.Secure() {
		return next
	}
	return func(req *pb.Request, done func(*pb.Response)) {
		caller := s
		if req.Token != "" {
			if _, err := s.User(); err != nil { // no fault of the user's
				done(&pb.Response{Id: req.Id, Error: pb.Errorf(pb.Code_UNREACHABLE, "the gateway's own login is refused: %s", pb.AsError(err).Message)})
				return
			}
			caller, req.Token = Session{guard: s.guard, token: sha256.Sum256([]byte(req.Token))}, ""
		} else if s.trusted {
			if len(req.Login) == 0 {
				next(req, done)
				return
			}
			caller = Session{guard: s.guard}
			copy(caller.token[:], req.Login)
		}
		if req.Relay {
			req.Login = caller.Login()
		}
		u, err := caller.User()
		if err == nil {
			err = s.guard.UnlessStale(u.serve(req, next, s.guard.notingDenial(u, req, done)))
		}
		if err != nil {
			s.guard.Log.NoteRefusal(u.name(), req.Source, operationOf(req), err)
			done(&pb.Response{Id: req.Id, Error: pb.AsError(err)})
		}
	}
}

type sessionKey struct{}

// WithSession returns a context that carries s.
func WithSession(ctx context.Context, s Session) context.Context {
	return context.WithValue(ctx, sessionKey{}, s)
}

// SessionOf returns the session that the server put in a call's context. If there is none, it may do nothing.
func SessionOf(ctx context.Context) Session {
	s, _ := ctx.Value(sessionKey{}).(Session)
	return s
}
